package statemachine

import (
	"maps"
	"math/rand/v2"

	"restripe/internal/base/topology"
	"restripe/internal/metadata"
)

// ReplaceRepairTarget returns a record whose repair begins again without the target node, or nil if no such repair is possible.
// If node is 0, it omits any one of the targets, because a builder does not report which link is broken.
func ReplaceRepairTarget(state metadata.VolumeState, environment Environment, node topology.NodeID) *metadata.Volume {
	if !state.Operation.IsRepair() {
		return nil
	}
	targets := filterShards(state.Operation.Pending, func(entry metadata.Shard) bool { return node == 0 || entry.Node == node })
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
