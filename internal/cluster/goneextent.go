package cluster

import (
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// IsExtentGone reports whether extent would be unreadable even if every node that is merely down came back.
func (current *Map) IsExtentGone(volume *metadata.Volume, extent metadata.Extent) bool {
	committed := volume.ListCommittedShards()
	remaining := make([]erasure.Shard, 0, len(committed))
	for _, entry := range committed {
		if !current.Nodes[entry.Node].GetShardState().IsGone() && entry.Damage != metadata.Inconsistent {
			remaining = append(remaining, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
		}
	}
	return len(remaining) < len(committed) &&
		erasure.GetFaultTolerance(remaining, extent.GetShape(volume.Code.DataSlots).UsedSlots) < 0 && !isMemberDecodable(remaining, extent)
}
