package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// A shared volume has slots in several cohorts, and takes the most durable of their policies. Its primary cohort
// is the one with the most slots.

// GetPrimaryCohort also reports whether the volume is shared.
func GetPrimaryCohort(clusterMap *cluster.Map, volume *volumemeta.Volume) (cohort string, isShared bool) {
	slots := clusterMap.ListSlots(volume)
	cohort, _ = placement.GetMostCommonCohort(slots)
	return cohort, placement.SpansCohorts(slots)
}

// placeInOneCohort keeps the slots for which isKept holds, and gives the others to nodes for which isCandidate holds.
// It fails unless all slots end up on distinct nodes of one cohort, and are spread over racks as well as now.
func (p *placer) placeInOneCohort(
	isKept, isCandidate func(placement.Node) bool,
) (slots []placement.Node, isPlaced bool) {
	if slots, isPlaced = p.drawCohortSlots(isKept, isCandidate); !isPlaced {
		if nodes := p.newDataSlotPlacer(p.Profile); nodes != nil {
			return nodes.drawCohortSlots(isKept, isCandidate)
		}
	}
	return slots, isPlaced
}

func (p *placer) drawCohortSlots(
	isKept, isCandidate func(placement.Node) bool,
) (slots []placement.Node, isPlaced bool) {
	kept := p.listSlots()
	for slot, node := range kept {
		if !isKept(node) || slices.Contains(kept[:slot], node) {
			kept[slot] = placement.Node{}
		}
	}
	if placement.SpansCohorts(slices.DeleteFunc(slices.Clone(kept), func(node placement.Node) bool { return node.ID == 0 })) {
		return nil, false
	}
	slots, isPlaced = p.drawEmptySlots(qos.ClassConversion, p.Profile, kept, func(id uint64) bool {
		return isCandidate(p.Map.Nodes[topology.NodeID(id)].GetPlacementNode())
	})
	if isPlaced && p.isValidCohortPlacement(slots) {
		return slots, true
	}
	request := p.newPlacementRequest(qos.ClassConversion, p.Profile, kept)
	request.Candidates = slices.DeleteFunc(request.Candidates, func(node placement.Node) bool {
		return !isCandidate(node)
	})
	slots, err := placement.PlaceSlots(request)
	if err != nil || !p.isValidCohortPlacement(slots) {
		return nil, false
	}
	return p.assignLargeParityNodes(request, slots, p.isValidCohortPlacement)
}

func (p *placer) isValidCohortPlacement(slots []placement.Node) bool {
	return !placement.SpansCohorts(slots) && placement.Evaluate(p.Code.DataSlots, p.getWidestProfile(),
		slots).HasDistinctNodes &&
		checkMovedSlots(p.volumeView, slots, p.Profile, p.Map.GetPolicy(slots[0].Cohort).Profile,
			p.getWidestProfile()) == nil
}

// preferOwnCohort returns placed, unless that makes the volume shared, and its cohort's nodes with room for only a data
// slot give a placement that is as good for profile and for a later merge.
func (p *placer) preferOwnCohort(
	class qos.Class, profile erasure.Profile, vacated []int, placed []placement.Node,
) []placement.Node {
	cohort, isShared := GetPrimaryCohort(p.Map, &p.Volume)
	if isShared || !placement.SpansCohorts(placed) {
		return placed
	}
	nodes := *p
	nodes.requiredCohort = cohort
	retried, err := nodes.placeOnSmallerNodes(class, profile, vacated, placement.ErrTooFewNodes)
	if err != nil || !p.hasCapacityForMovedSlots(class, profile, retried) {
		return placed
	}
	merged := erasure.Profile{DataCount: p.Code.DataSlots, ParityCount: profile.ParityCount}
	before := placement.Evaluate(p.Code.DataSlots, merged, placed)
	after := placement.Evaluate(p.Code.DataSlots, merged, retried)
	if before.HasDistinctNodes && !after.HasDistinctNodes || before.IsRackTolerant && !after.IsRackTolerant ||
		placement.RankSlots(p.Code.DataSlots, profile,
			retried) < placement.RankSlots(p.Code.DataSlots, profile, placed) {
		return placed
	}
	return retried
}

// resolveSharedDrain takes the slots of a drain that span cohorts. If the administrator allows other cohorts, the whole
// volume moves to one that can hold it. Otherwise only a volume that is already shared proceeds.
func resolveSharedDrain(view *volumeView, shared []placement.Node) ([]placement.Node, error) {
	drainedCohorts, allowsOtherCohorts := map[string]bool{}, false
	for _, entry := range filterShards(view.Shards, view.isDraining) {
		drainedCohorts[view.Map.Nodes[entry.Node].Cohort] = true
	}
	// The drain that has made a cohort too small speaks for the earlier drains of that cohort too.
	for cohort := range drainedCohorts {
		allowsOtherCohorts = allowsOtherCohorts || mayLeaveCohort(view.Map, cohort)
	}
	if allowsOtherCohorts {
		isInOtherCohort := func(node placement.Node) bool { return !drainedCohorts[node.Cohort] }
		if slots, isPlaced := newPlacer(view).placeInOneCohort(isInOtherCohort, isInOtherCohort); isPlaced {
			return slots, nil
		}
	} else if cohort, isShared := GetPrimaryCohort(view.Map, &view.Volume); !isShared {
		return nil, view.newPlacementError("%s: add nodes to it, or pass --allow-other-cohorts",
			view.Map.GetCohortSize(cohort))
	}
	return shared, nil
}

// mayLeaveCohort reports whether the drain of any node of cohort allows other cohorts.
func mayLeaveCohort(clusterMap *cluster.Map, cohort string) bool {
	type key string
	return cluster.DeriveFromMembership(clusterMap, key(cohort), func() bool {
		for _, node := range clusterMap.Nodes {
			if node.Intent.AllowsOtherCohorts && node.Cohort == cohort {
				return true
			}
		}
		return false
	})
}

// entersStricterCohort reports whether next is below the policy of a cohort in which the volume has had no slot.
func entersStricterCohort(view *volumeView, next *volumemeta.Volume) bool {
	return slices.ContainsFunc(next.Shards, func(entry volumemeta.Shard) bool {
		cohort := view.Map.Nodes[entry.Node].Cohort
		return cluster.CombineProfiles(next.Profile, view.Map.GetPolicy(cohort).Profile) != next.Profile &&
			!slices.ContainsFunc(view.Shards, func(current volumemeta.Shard) bool {
				return view.Map.Nodes[current.Node].Cohort == cohort
			})
	})
}
