package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// A parity slot has one shard for each stripe, so it can be several times as large as a data slot. A placement first uses
// only the nodes with room for a parity slot, and then those with room for a data slot too.

// newDataSlotPlacer returns a decision whose placements require room for the largest data slot of profile, or nil if
// that is no smaller than a parity slot.
func (d *decision) newDataSlotPlacer(profile erasure.Profile) *decision {
	placer := *d
	if placer.placedSlotBytes = d.getSlotBytes(0, profile); placer.placedSlotBytes >= d.getSlotBytes(d.Code.DataSlots, profile) {
		return nil
	}
	return &placer
}

// retryForDataSlots returns the step of decide, or, if that is a Wait, its Begin step for newDataSlotPlacer. An operation begins
// only if each target has room for its actual shards.
func (d *decision) retryForDataSlots(profile erasure.Profile, decide func(placer *decision) Step) Step {
	step := decide(d)
	if placer := d.newDataSlotPlacer(profile); step.Action == Wait && placer != nil {
		if retried := decide(placer); retried.Action == Begin {
			return retried
		}
	}
	return step
}

// hasRoomForMovedSlots reports whether class has room on each node for all of slots that are new to it.
func (d *decision) hasRoomForMovedSlots(class qos.Class, profile erasure.Profile, slots []placement.Node) bool {
	current, requiredBytes := d.resizeSlots(d.listSlots(), profile), map[uint64]int64{}
	for slot, node := range slots {
		if node.ID == current[slot].ID {
			continue
		}
		if requiredBytes[node.ID] += d.getSlotBytes(slot, profile); requiredBytes[node.ID] > d.getFreeBytes(topology.NodeID(node.ID), class) {
			return false
		}
	}
	return true
}

// assignLargeParityNodes takes slots on distinct nodes that were placed for request. It gives each new parity slot whose node lacks
// room for it to a candidate that has it, so that isValid, which requires distinct nodes, still holds.
// If that candidate has a new data slot, both nodes swap.
func (d *decision) assignLargeParityNodes(request placement.Request, slots []placement.Node, isValid func([]placement.Node) bool) ([]placement.Node, bool) {
	parityBytes := d.getSlotBytes(d.Code.DataSlots, request.Profile)
	isNew := func(slot int) bool { return request.Current[slot] == placement.Node{} }
	for slot := d.Code.DataSlots; slot < len(slots); slot++ {
		isAssigned := !isNew(slot) || slots[slot].FreeBytes >= parityBytes
		for _, candidate := range request.Candidates {
			if isAssigned || candidate.FreeBytes < parityBytes {
				continue
			}
			trial := slices.Clone(slots)
			if other := slices.Index(slots, candidate); other >= 0 && other < d.Code.DataSlots && isNew(other) {
				trial[other] = slots[slot]
			}
			if trial[slot] = candidate; isValid(trial) {
				slots, isAssigned = trial, true
			}
		}
		if !isAssigned {
			return nil, false
		}
	}
	return slots, true
}
