package cluster

import (
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// IsExtentGone reports whether extent would be unreadable even if every node in the state NodeDown came back. mayRecover is
// true if volume has a shard on a node in the state NodeLost, which may return too, and its replaced nodes alone leave extent readable.
func (current *Map) IsExtentGone(volume *metadata.Volume, extent metadata.Extent) (isGone, mayRecover bool) {
	hasLostNode := volume.ContainsShard(func(entry metadata.Shard) bool { return current.Nodes[entry.Node].GetShardState() == NodeLost })
	return current.isExtentUndecodable(volume, extent, NodeLost), hasLostNode && !current.isExtentUndecodable(volume, extent, NodeReplaced)
}

// isExtentUndecodable omits the shards on nodes in minExcludedState or a later one.
func (current *Map) isExtentUndecodable(volume *metadata.Volume, extent metadata.Extent, minExcludedState NodeState) bool {
	committed := volume.ListCommittedShards()
	remaining := make([]erasure.Shard, 0, len(committed))
	for _, entry := range committed {
		if current.Nodes[entry.Node].GetShardState() < minExcludedState && entry.Damage != metadata.Inconsistent {
			remaining = append(remaining, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
		}
	}
	return len(remaining) < len(committed) &&
		erasure.GetFaultTolerance(remaining, extent.GetShape(volume.Code.DataSlots).UsedSlots) < 0 && !isMemberDecodable(remaining, extent)
}
