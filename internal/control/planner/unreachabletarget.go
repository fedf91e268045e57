package planner

import (
	"maps"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// ReplaceRepairTarget returns a record whose repair begins again without the target node, or nil if no such repair is possible.
// If node is 0, it omits any one of the targets, because a builder does not report which link is broken.
func ReplaceRepairTarget(state volumemeta.VolumeState, environment Environment, node topology.NodeID) *volumemeta.Volume {
	if !state.Operation.IsRepair() {
		return nil
	}
	targets := filterShards(state.Operation.Pending, func(entry volumemeta.Shard) bool { return node == 0 || entry.Node == node })
	state.Operation = nil
	for _, index := range rand.New(rand.NewPCG(uint64(state.ID), state.Version)).Perm(len(targets)) {
		d := &decision{Environment: environment, VolumeState: state}
		d.WriteFailures = map[topology.NodeID]string{targets[index].Node: "it is unreachable"}
		maps.Copy(d.WriteFailures, environment.WriteFailures)
		if step := d.decideRepair(); step.Action == Begin {
			return step.Next
		}
	}
	return nil
}

// ReplaceSlowRepairTarget is ReplaceRepairTarget for a node that will finish. Unless the next loss would be fatal, it returns nil
// instead of a repair that tolerates a smaller domain, because a relocation may lack the space to undo that.
func ReplaceSlowRepairTarget(state volumemeta.VolumeState, environment Environment, node topology.NodeID) *volumemeta.Volume {
	d, replacement := &decision{Environment: environment, VolumeState: state}, ReplaceRepairTarget(state, environment, node)
	if replacement != nil && GetFaultTolerance(d.Map, state) >= 1 && d.getPlannedDomain(replacement.Operation) < d.getPlannedDomain(state.Operation) {
		return nil
	}
	return replacement
}

// getPlannedDomain returns the domain that the volume tolerates after the commit of operation.
func (d *decision) getPlannedDomain(operation *volumemeta.Operation) placement.Domain {
	slots := d.resizeSlots(nil, operation.Profile)
	kept := filterShards(d.ListCommittedShards(), func(entry volumemeta.Shard) bool { return slices.Contains(operation.Kept, entry.Number) })
	for _, entry := range slices.Concat(kept, operation.Pending) {
		if slot := d.Code.GetSlot(entry.Role); slot < len(slots) {
			slots[slot] = d.Map.Nodes[entry.Node].GetPlacementNode()
		}
	}
	return placement.GetToleratedDomain(d.Code.DataSlots, operation.Profile, slots)
}
