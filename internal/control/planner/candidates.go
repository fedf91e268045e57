package planner

import (
	"cmp"
	"math/rand/v2"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// newCandidateFilter returns whether newPlacementRequest offers a node.
func (d *decision) newCandidateFilter(class qos.Class, profile erasure.Profile) func(id uint64) bool {
	slotBytes := cmp.Or(d.placedSlotBytes, d.getSlotBytes(d.Code.DataSlots, profile))
	return func(candidateID uint64) bool {
		id := topology.NodeID(candidateID)
		switch node := d.Map.Nodes[id]; {
		case !d.IsSealed && !d.Map.HasCapacityForRow(node, profile, shard.ClientUse),
			d.requiredCohort != "" && node.Cohort != d.requiredCohort,
			d.isPlacingConversion && d.overridesConversion(id, profile):
			return false
		default:
			return d.getFreeBytes(id, class) >= slotBytes && (node.IsInService() || d.mayUseAnyNode)
		}
	}
}

// drawVacatedSlots is placeVacatedSlots without a visit to all nodes. It fails unless the volume's cohort has nodes in
// service that violate no placement rule, and that have room for any slot.
func (d *decision) drawVacatedSlots(class qos.Class, profile erasure.Profile, vacated []int) ([]placement.Node, bool) {
	if d.placedSlotBytes != 0 {
		return nil, false
	}
	slots, isVacated := d.resizeSlots(d.listSlots(), profile), map[uint64]bool{}
	for _, slot := range vacated {
		isVacated[slots[slot].ID] = true
		slots[slot] = placement.Node{}
	}
	use := shard.ClientUse
	if class == qos.ClassRepair {
		use = shard.RepairUse
	}
	cohort, _ := placement.GetMostCommonCohort(slots)
	isCandidate := d.newCandidateFilter(class, profile)
	return d.Map.GetPlacementPool(use).FillSlots(placement.Draw{
		DataSlots: d.Code.DataSlots, Profile: profile, Cohort: cohort, Random: rand.New(rand.NewPCG(uint64(d.ID), d.Version)),
		IsCandidate: func(id uint64) bool { return !isVacated[id] && isCandidate(id) },
	}, slots)
}
