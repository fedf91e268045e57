package planner

import (
	"math"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// decideScrub waits for a shard that will soon return, be audited or be repaired. Otherwise it verifies
// listScrubbedShards, so that their damage does not accumulate, and again whenever an omitted shard has become healthy.
func decideScrub(view *volumeView) Step {
	if !view.isScrubDue() && !canExtendPartialScrub(view) {
		return Step{}
	}
	if err := view.checkLayoutHealth(); err != nil && !mayStayUnhealthy(view) {
		return newWait(err)
	}
	step := newScrubStep(view)
	step.Shards = listScrubbedShards(&view.Volume, view.Map)
	step.IsPeriodic = view.Verified.Epoch >= view.Map.ScrubEpoch && !view.hasShardsToRetire() &&
		!view.Verified.IsPartial && !view.Verified.Time.IsZero()
	return step
}

// listScrubbedShards returns the healthy shards of the current layout, in slot order. It substitutes a healthy retiring
// shard of the same role for an unhealthy one, because that serves the reads.
func listScrubbedShards(volume *volumemeta.Volume, clusterMap *cluster.Map) (shards []volumemeta.Shard) {
	for _, entry := range volume.Shards {
		if clusterMap.IsShardHealthy(entry) {
			shards = append(shards, entry)
		} else if index := slices.IndexFunc(volume.Retiring, func(retiring volumemeta.Shard) bool {
			return retiring.Role == entry.Role && clusterMap.IsShardHealthy(retiring)
		}); index >= 0 {
			shards = append(shards, volume.Retiring[index])
		}
	}
	return shards
}

// IsDecodableAfterPartialScrub reports whether the latest scrub request has ended in a partial scrub, and the healthy
// shards that it has verified suffice to decode every row.
func IsDecodableAfterPartialScrub(state volumemeta.VolumeState, clusterMap *cluster.Map) bool {
	if !state.Verified.IsPartial || state.Verified.Epoch < clusterMap.ScrubEpoch {
		return false
	}
	state.Shards = slices.DeleteFunc(listScrubbedShards(&state.Volume, clusterMap), state.Verified.OmitsShard)
	state.Retiring = nil
	return GetFaultTolerance(clusterMap, state) >= 0
}

// newScrubStep requires a healthy layout.
func newScrubStep(view *volumeView) Step {
	return Step{Action: Scrub, Class: qos.ClassScrub, Shards: view.Shards}
}

// mayStayUnhealthy reports whether a repair is impossible, or a maintenance has delayed the scrub beyond its interval.
func mayStayUnhealthy(view *volumeView) bool {
	isStoppedForMaintenance := func(entry volumemeta.Shard) bool {
		return view.isInMaintenance(entry) && !view.isUp(entry)
	}
	isDelayed := IsScrubOverdue(&view.Volume, view.Environment) &&
		slices.ContainsFunc(view.Shards, isStoppedForMaintenance)
	return (isDelayed || slices.ContainsFunc(view.Shards, view.needsRebuild)) && !view.Operation.IsRepair() &&
		decideRepair(view).Action == Wait
}

// IsScrubOverdue reports whether the last scrub of volume began more than the scrub interval ago.
func IsScrubOverdue(volume *volumemeta.Volume, environment Environment) bool {
	return environment.Now.Sub(volume.Verified.Time) > environment.Map.Settings.ScrubInterval
}

func canExtendPartialScrub(view *volumeView) bool {
	return view.Verified.IsPartial && (!slices.ContainsFunc(view.Shards, view.isUnhealthy) ||
		slices.ContainsFunc(listScrubbedShards(&view.Volume, view.Map), view.Verified.OmitsShard))
}

// PreferRequestedScrub replaces the Begin or Build of a conversion by the scrub that an administrator has requested. It
// returns any other step unchanged. The caller must have a worker for the scrub, so that neither waits for the other's
// whole backlog.
func PreferRequestedScrub(state volumemeta.VolumeState, environment Environment, step Step) Step {
	isRequested := state.Verified.Epoch < environment.Map.ScrubEpoch &&
		!slices.Contains(environment.FailedActions, Scrub)
	// A scrub disqualifies the retiring shards, which an operation may reinstate.
	mayReinstate := state.Operation != nil && len(state.Retiring) > 0
	if !isRequested || mayReinstate || step.Class != qos.ClassConversion || step.Action == Commit {
		return step
	}
	return selectStep(&volumeView{environment, state}, decideScrub, func(*volumeView) Step { return step })
}

// ScrubTarget is a shard outside the current layout that a Scrub step verifies too. It must hold the live blocks of
// Spans.
type ScrubTarget struct {
	volumemeta.Shard
	Spans shard.Ranges
}

// ListScrubTargets returns the pending shards, which a commit makes the volume's redundancy, and the stripe parity,
// which is that redundancy while a slot cannot be repaired. The step records their damage, but does not wait for one
// that it cannot reach.
func ListScrubTargets(state volumemeta.VolumeState, environment Environment) (targets []ScrubTarget) {
	view, allBlocks := &volumeView{Environment: environment, VolumeState: state}, shard.NewRanges(0, math.MaxInt64)
	for _, entry := range view.listStripeParity() {
		if !slices.Contains(listScrubbedShards(&view.Volume, view.Map), entry) {
			targets = append(targets, ScrubTarget{entry, allBlocks})
		}
	}
	for _, operation := range []*volumemeta.Operation{view.Operation, view.Suspended} {
		if operation == nil {
			continue
		}
		for _, entry := range operation.Pending {
			spans := operation.ListBuiltSpans()
			if operation.IsBuilt || entry.Replacement == volumemeta.BuiltReplacement {
				spans = allBlocks
			}
			targets = append(targets, ScrubTarget{entry, spans})
		}
	}
	return slices.DeleteFunc(targets, func(target ScrubTarget) bool {
		return !view.isUp(target.Shard) || target.Damage != volumemeta.Intact ||
			target.Replacement == volumemeta.UnbuiltReplacement
	})
}
