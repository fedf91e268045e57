package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// SpaceChange is what an operation on one volume writes to a node, and what its retirement then frees there.
type SpaceChange struct {
	WrittenBytes, FreedBytes int64
}

// GetConversionUse returns the limit that applies to a conversion with this change.
func (change SpaceChange) GetConversionUse() shard.SpaceUse {
	if change.FreedBytes >= change.WrittenBytes {
		return shard.ReplacementUse
	}
	return shard.GrowthUse
}

// GetSpaceUse returns the limit that applies to the pending shards of operation on a node.
func GetSpaceUse(state *volumemeta.VolumeState, operation *volumemeta.Operation, node topology.NodeID) shard.SpaceUse {
	if operation.SpaceUse != nil {
		return *operation.SpaceUse
	}
	if operation.Class == qos.ClassRepair {
		return shard.RepairUse
	}
	var change SpaceChange
	for _, entry := range operation.Pending {
		if entry.Node == node {
			change.WrittenBytes += state.Usage.GetStoredBytes(entry.Role)
		}
	}
	for _, entry := range state.Shards {
		if entry.Node == node && !slices.Contains(operation.Kept, entry.Number) {
			change.FreedBytes += state.Usage.GetStoredBytes(entry.Role)
		}
	}
	return change.GetConversionUse()
}

// ListSpaceChanges returns the change on each node if the volume is converted to target on its current slots. Parity
// slots that target adds have no node yet, and are listed under the ID 0.
func ListSpaceChanges(
	state *volumemeta.VolumeState, target erasure.Profile, isReencoded bool,
) map[topology.NodeID]SpaceChange {
	changes := map[topology.NodeID]SpaceChange{}
	nodes := make([]topology.NodeID, state.Code.DataSlots+max(state.Profile.ParityCount, target.ParityCount))
	copy(nodes, state.ListSlotNodes())
	currentRoles, targetRoles := state.Code.ListRoles(state.Profile), state.Code.ListRoles(target)
	isKept := func(role erasure.Role) bool {
		return role.IsData() || !isReencoded && slices.Contains(currentRoles, role) &&
			slices.Contains(targetRoles, role)
	}
	for index, role := range slices.Concat(currentRoles, targetRoles) {
		if isKept(role) {
			continue
		}
		node := nodes[state.Code.GetSlot(role)]
		change := changes[node]
		if index < len(currentRoles) {
			change.FreedBytes += state.Usage.GetStoredBytes(role)
		} else {
			change.WrittenBytes += state.Usage.GetStoredBytes(role)
		}
		changes[node] = change
	}
	return changes
}
