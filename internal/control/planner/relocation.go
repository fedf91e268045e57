package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// decideRelocation restores the tolerance of a rack or a host that a repair had to give up, or that added nodes allow.
func decideRelocation(view *volumeView) Step {
	slots := view.listSlots()
	quality := placement.Evaluate(view.Code.DataSlots, view.Profile, slots)
	if slices.ContainsFunc(view.Shards, view.isUnhealthy) ||
		quality.HasDistinctNodes && view.Map.HasTargetRank(&view.Volume) {
		return Step{}
	}
	if original, isBetter := findOriginalSlots(view); isBetter && isRelocationUseful(view, &view.Volume, original) {
		if step := beginRelocation(view, shard.ClientUse, original); step.Action == Begin {
			return step
		}
	}
	nodes := newPlacer(view)
	// A slot in another cohort can convert the volume, which an unconfirmed rack must not cause.
	if quality.HasDistinctNodes && view.Map.SurvivesFailureDomain(&view.Volume) {
		nodes.requiredCohort, _ = GetPrimaryCohort(view.Map, &view.Volume)
	}
	if step := nodes.retryForDataSlots(view.Profile, beginBetterPlacement); !step.IsIdle() {
		return step
	}
	return decideMoveToOriginalDomains(view)
}

func beginBetterPlacement(nodes *placer) Step {
	view := nodes.volumeView
	relocated, isBetter := placement.Relocate(nodes.newPlacementRequest(qos.ClassConversion, view.Profile,
		view.listSlots()))
	if !isBetter || !isRelocationUseful(view, &view.Volume, relocated) {
		return Step{}
	}
	return beginRelocation(view, shard.ClientUse, relocated)
}

// isRelocationUseful reports whether slots give volume a tolerance that it lacks.
func isRelocationUseful(view *volumeView, volume *volumemeta.Volume, slots []placement.Node) bool {
	if !placement.Evaluate(view.Code.DataSlots, view.Profile, view.Map.ListSlots(volume)).HasDistinctNodes {
		return true
	}
	return min(view.Map.GetTargetRank(), placement.RankSlots(view.Code.DataSlots, view.Profile,
		slots)) > view.Map.RankVolume(volume)
}

// beginRelocation copies shards to other nodes within the bandwidth of repair. It restores no lost shard, so it must
// leave the space that is reserved for that, and takes only the space of use.
func beginRelocation(view *volumeView, use shard.SpaceUse, slots []placement.Node) Step {
	return recordOperation(view, &volumemeta.Operation{Class: qos.ClassRepair, Profile: view.Profile, SpaceUse: &use},
		slots)
}
