package planner

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/metadata/volumemeta"
)

// PreferRequestedScrub replaces the Begin or Build of a conversion by the scrub that an administrator has requested. It returns
// any other step unchanged. The caller must have a worker for the scrub, so that neither waits for the other's whole backlog.
func PreferRequestedScrub(state volumemeta.VolumeState, environment Environment, step Step) Step {
	isRequested := state.Verified.Epoch < environment.Map.ScrubEpoch && !slices.Contains(environment.FailedActions, Scrub)
	// A scrub disqualifies the retiring shards, which an operation may reinstate.
	mayReinstate := state.Operation != nil && len(state.Retiring) > 0
	if !isRequested || mayReinstate || step.Class != qos.ClassConversion || step.Action == Commit {
		return step
	}
	return selectStep((&decision{Environment: environment, VolumeState: state}).decideScrub, func() Step { return step })
}
