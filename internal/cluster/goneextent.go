package cluster

import (
	"slices"

	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// IsExtentGone reports whether extent would be unreadable even if every node in the state NodeDown came back. mayRecover is
// true if more of volume may become readable, and the replaced nodes that cannot return alone leave extent readable.
func (current *Map) IsExtentGone(volume *metadata.Volume, extent metadata.Extent) (isGone, mayRecover bool) {
	return current.isExtentUndecodable(volume, extent, NodeLost), current.mayDecodeMore(volume) && !current.isExtentUndecodable(volume, extent, NodeReplaced)
}

// getRecoveryState is GetShardState, except that a replaced node that may return with its disk counts as NodeLost.
func (node Node) getRecoveryState() NodeState {
	if node.State == NodeReplaced && node.MayReturnWithDisk() {
		return NodeLost
	}
	return node.GetShardState()
}

// mayDecodeMore holds through each stage of a recovery: while a node of volume is down or lost, until the shard of
// one that has returned is audited, and until the undecodable blocks have been tried again.
func (current *Map) mayDecodeMore(volume *metadata.Volume) bool {
	hasAbsentNode := volume.ContainsShard(func(entry metadata.Shard) bool {
		state := current.Nodes[entry.Node].getRecoveryState()
		return state == NodeDown || state == NodeLost
	})
	awaitsAudit := slices.ContainsFunc(volume.Shards, func(entry metadata.Shard) bool {
		return current.Nodes[entry.Node].State == NodeUp && entry.Damage == metadata.Intact && !current.IsShardHealthy(entry)
	})
	return hasAbsentNode || awaitsAudit || len(current.ListUntriedBlocks(volume)) > 0
}

// isExtentUndecodable omits the shards on nodes in minExcludedState or a later one.
func (current *Map) isExtentUndecodable(volume *metadata.Volume, extent metadata.Extent, minExcludedState NodeState) bool {
	committed := volume.ListCommittedShards()
	remaining := make([]erasure.Shard, 0, len(committed))
	for _, entry := range committed {
		if current.Nodes[entry.Node].getRecoveryState() < minExcludedState && entry.Damage != metadata.Inconsistent {
			remaining = append(remaining, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
		}
	}
	return len(remaining) < len(committed) &&
		erasure.GetFaultTolerance(remaining, extent.GetShape(volume.Code.DataSlots).UsedSlots) < 0 && !isMemberDecodable(remaining, extent)
}
