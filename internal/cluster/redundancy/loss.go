package redundancy

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// ComputeSourceDigest changes whenever another attempt may decode more: when a node of the volume returns or restarts,
// when a current shard becomes healthy, and, because a read error may have been transient, with each scrub.
func ComputeSourceDigest(current *cluster.Map, volume *volumemeta.Volume) uint64 {
	encoded := binary.AppendVarint(nil, volume.Verified.Time.UnixMilli())
	for _, entry := range volume.ListCommittedShards() {
		if node := current.Nodes[entry.Node]; node.IsUpStorage() {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(entry.Number)), node.GetGeneration())
		}
	}
	for _, entry := range volume.Shards {
		if current.IsShardHealthy(entry) {
			encoded = binary.AppendUvarint(encoded, uint64(entry.Number))
		}
	}
	return xxh3.Hash(encoded)
}

// ListUntriedBlocks returns the undecodable blocks of volume on which its present sources have not failed yet.
func ListUntriedBlocks(current *cluster.Map, volume *volumemeta.Volume) shard.Ranges {
	blocks := volume.UndecodableBlocks
	if len(blocks) > 0 && volume.Decoding.SourceDigest == ComputeSourceDigest(current, volume) {
		return blocks.SubtractRanges(shard.NewRanges(0, volume.Decoding.NextBlock))
	}
	return blocks
}

// IsExtentLost reports whether extent would be unreadable even if every node in the state NodeDown came back.
// mayRecover is true if more of volume may become readable, and the replaced nodes that cannot return alone leave
// extent readable.
func IsExtentLost(current *cluster.Map, volume *volumemeta.Volume, extent shard.Extent) (isLost, mayRecover bool) {
	return isExtentUndecodable(current, volume, extent, cluster.NodeLost), mayDecodeMore(current, volume) &&
		!isExtentUndecodable(current, volume, extent, cluster.NodeReplaced)
}

// getRecoveryState is GetShardState, except that a replaced node that may return with its disk counts as NodeLost.
func getRecoveryState(node cluster.Node) cluster.NodeState {
	if node.State == cluster.NodeReplaced && node.MayReturnWithDisk() {
		return cluster.NodeLost
	}
	return node.GetShardState()
}

// mayDecodeMore holds through each stage of a recovery: while a node of volume is down or lost, until the shard of
// one that has returned is audited, and until the undecodable blocks have been tried again.
func mayDecodeMore(current *cluster.Map, volume *volumemeta.Volume) bool {
	hasAbsentNode := volume.ContainsShard(func(entry volumemeta.Shard) bool {
		state := getRecoveryState(current.Nodes[entry.Node])
		return state == cluster.NodeDown || state == cluster.NodeLost
	})
	awaitsAudit := slices.ContainsFunc(volume.Shards, func(entry volumemeta.Shard) bool {
		return current.Nodes[entry.Node].State == cluster.NodeUp && entry.Damage == volumemeta.Intact &&
			!current.IsShardHealthy(entry)
	})
	return hasAbsentNode || awaitsAudit || len(ListUntriedBlocks(current, volume)) > 0
}

// isExtentUndecodable omits the shards on nodes in minExcludedState or a later one.
func isExtentUndecodable(
	current *cluster.Map, volume *volumemeta.Volume, extent shard.Extent, minExcludedState cluster.NodeState,
) bool {
	committed := volume.ListCommittedShards()
	remaining := make([]erasure.Shard, 0, len(committed))
	for _, entry := range committed {
		if getRecoveryState(current.Nodes[entry.Node]) < minExcludedState && entry.Damage != volumemeta.Inconsistent {
			remaining = append(remaining, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
		}
	}
	return len(remaining) < len(committed) &&
		erasure.GetFaultTolerance(remaining, extent.GetShape(volume.Code.DataSlots).UsedSlots) < 0 &&
		!isMemberDecodable(remaining, extent)
}
