package planner

import (
	"slices"

	"restripe/internal/base/qos"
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

func (d *decision) getWidestProfile() erasure.Profile {
	return erasure.Profile{DataCount: d.Code.DataSlots, ParityCount: d.Profile.ParityCount}
}

// placeInOneCohort keeps the slots for which isKept holds, and gives the others to nodes for which isCandidate holds.
// It fails unless all slots end up on distinct nodes of one cohort, and are spread over racks as well as now.
func (d *decision) placeInOneCohort(isKept, isCandidate func(placement.Node) bool) (slots []placement.Node, isPlaced bool) {
	if slots, isPlaced = d.drawCohortSlots(isKept, isCandidate); !isPlaced {
		if placer := d.newDataSlotPlacer(d.Profile); placer != nil {
			return placer.drawCohortSlots(isKept, isCandidate)
		}
	}
	return slots, isPlaced
}

func (d *decision) drawCohortSlots(isKept, isCandidate func(placement.Node) bool) (slots []placement.Node, isPlaced bool) {
	request := d.newPlacementRequest(qos.ClassConversion, d.Profile, d.listSlots())
	request.Candidates = slices.DeleteFunc(request.Candidates, func(node placement.Node) bool { return !isCandidate(node) })
	for slot, node := range request.Current {
		if !isKept(node) || slices.Contains(request.Current[:slot], node) {
			request.Current[slot] = placement.Node{}
		}
	}
	slots, err := placement.PlaceSlots(request)
	if err != nil || !d.isValidCohortPlacement(slots) {
		return nil, false
	}
	return d.assignLargeParityNodes(request, slots, d.isValidCohortPlacement)
}

func (d *decision) isValidCohortPlacement(slots []placement.Node) bool {
	return !placement.SpansCohorts(slots) && placement.Evaluate(d.Code.DataSlots, d.getWidestProfile(), slots).HasDistinctNodes &&
		d.checkMovedSlots(slots, d.Profile, d.Map.GetPolicy(slots[0].Cohort).Profile, d.getWidestProfile()) == nil
}

// preferOwnCohort returns placed, unless that makes the volume shared, and its cohort's nodes with room for only a data slot
// give a placement that is as good for profile and for a later merge.
func (d *decision) preferOwnCohort(class qos.Class, profile erasure.Profile, vacated []int, placed []placement.Node) []placement.Node {
	cohort, isShared := GetPrimaryCohort(d.Map, &d.Volume)
	if isShared || !placement.SpansCohorts(placed) {
		return placed
	}
	placer := *d
	placer.requiredCohort = cohort
	retried, err := placer.placeOnSmallerNodes(class, profile, vacated, placement.ErrTooFewNodes)
	if err != nil || !d.hasRoomForMovedSlots(class, profile, retried) {
		return placed
	}
	merged := erasure.Profile{DataCount: d.Code.DataSlots, ParityCount: profile.ParityCount}
	before, after := placement.Evaluate(d.Code.DataSlots, merged, placed), placement.Evaluate(d.Code.DataSlots, merged, retried)
	if before.HasDistinctNodes && !after.HasDistinctNodes || before.IsRackTolerant && !after.IsRackTolerant ||
		placement.GetToleratedDomain(d.Code.DataSlots, profile, retried) < placement.GetToleratedDomain(d.Code.DataSlots, profile, placed) {
		return placed
	}
	return retried
}

// resolveSharedDrain takes the slots of a drain that span cohorts. If the administrator allows other cohorts, the whole
// volume moves to one that can hold it. Otherwise only a volume that is already shared proceeds.
func (d *decision) resolveSharedDrain(shared []placement.Node) ([]placement.Node, error) {
	drainedCohorts, allowsOtherCohorts := map[string]bool{}, false
	for _, entry := range filterShards(d.Shards, d.isDraining) {
		drainedCohorts[d.Map.Nodes[entry.Node].Cohort] = true
	}
	// The drain that has made a cohort too small speaks for the earlier drains of that cohort too.
	for _, node := range d.Map.Nodes {
		allowsOtherCohorts = allowsOtherCohorts || node.Intent.AllowsOtherCohorts && drainedCohorts[node.Cohort]
	}
	if allowsOtherCohorts {
		isInOtherCohort := func(node placement.Node) bool { return !drainedCohorts[node.Cohort] }
		if slots, isPlaced := d.placeInOneCohort(isInOtherCohort, isInOtherCohort); isPlaced {
			return slots, nil
		}
	} else if cohort, isShared := GetPrimaryCohort(d.Map, &d.Volume); !isShared {
		return nil, d.newPlacementError("%s: add nodes to it, or pass --allow-other-cohorts", d.Map.GetCohortSize(cohort))
	}
	return shared, nil
}

// entersStricterCohort reports whether next is below the policy of a cohort in which the volume has had no slot.
func (d *decision) entersStricterCohort(next *volumemeta.Volume) bool {
	return slices.ContainsFunc(next.Shards, func(entry volumemeta.Shard) bool {
		cohort := d.Map.Nodes[entry.Node].Cohort
		return cluster.CombineProfiles(next.Profile, d.Map.GetPolicy(cohort).Profile) != next.Profile &&
			!slices.ContainsFunc(d.Shards, func(current volumemeta.Shard) bool { return d.Map.Nodes[current.Node].Cohort == cohort })
	})
}
