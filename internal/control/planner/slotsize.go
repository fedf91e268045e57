package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// A parity slot has one shard for each stripe, so it can be several times as large as a data slot. A placement first
// uses only the nodes with room for a parity slot, and then those with room for a data slot too.

// newDataSlotPlacer returns a placer whose placements require room for the largest data slot of profile, or nil if
// that is no smaller than a parity slot.
func (p *placer) newDataSlotPlacer(profile erasure.Profile) *placer {
	nodes := *p
	nodes.placedSlotBytes = p.getSlotBytes(0, profile)
	if nodes.placedSlotBytes >= p.getSlotBytes(p.Code.DataSlots, profile) {
		return nil
	}
	return &nodes
}

// retryForDataSlots returns the step of decide, or, if that is a Wait, its Begin step for newDataSlotPlacer. An
// operation begins only if each target has room for its actual shards.
func (p *placer) retryForDataSlots(profile erasure.Profile, decide func(*placer) Step) Step {
	step := decide(p)
	if nodes := p.newDataSlotPlacer(profile); step.Action == Wait && nodes != nil {
		if retried := decide(nodes); retried.Action == Begin {
			return retried
		}
	}
	return step
}

// hasCapacityForMovedSlots reports whether class has room on each node for all of slots that are new to it.
func (p *placer) hasCapacityForMovedSlots(class qos.Class, profile erasure.Profile, slots []placement.Node) bool {
	current, requiredBytes := p.resizeSlots(p.listSlots(), profile), map[uint64]int64{}
	for slot, node := range slots {
		if node.ID == current[slot].ID {
			continue
		}
		requiredBytes[node.ID] += p.getSlotBytes(slot, profile)
		if requiredBytes[node.ID] > p.getOfferedBytes(topology.NodeID(node.ID), class) {
			return false
		}
	}
	return true
}

// assignLargeParityNodes takes slots on distinct nodes that were placed for request. It gives each new parity slot
// whose node lacks room for it to a candidate that has it, so that isValid, which requires distinct nodes, still holds.
// If that candidate has a new data slot, both nodes swap.
func (p *placer) assignLargeParityNodes(
	request placement.Request, slots []placement.Node, isValid func([]placement.Node) bool,
) ([]placement.Node, bool) {
	parityBytes := p.getSlotBytes(p.Code.DataSlots, request.Profile)
	isNew := func(slot int) bool { return request.Current[slot] == placement.Node{} }
	for slot := p.Code.DataSlots; slot < len(slots); slot++ {
		isAssigned := !isNew(slot) || slots[slot].FreeBytes >= parityBytes
		for _, candidate := range request.Candidates {
			if isAssigned || candidate.FreeBytes < parityBytes {
				continue
			}
			trial := slices.Clone(slots)
			if other := slices.Index(slots, candidate); other >= 0 && other < p.Code.DataSlots && isNew(other) {
				trial[other] = slots[slot]
			}
			trial[slot] = candidate
			if isValid(trial) {
				slots, isAssigned = trial, true
			}
		}
		if !isAssigned {
			return nil, false
		}
	}
	return slots, true
}
