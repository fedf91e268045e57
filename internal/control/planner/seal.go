package planner

import (
	"errors"
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/metadata/volumemeta"
)

// These delays of a seal affect only how many rows are written twice.
const (
	// exhaustedSealDelay lets gateways use up their reservations.
	exhaustedSealDelay = 30 * time.Second
	// placementSealDelay lets the failure detector catch up with a gateway that has avoided a node.
	placementSealDelay = 5 * time.Second
)

func decideSeal(view *volumeView) Step {
	exhaustedAt := view.Allocation.ExhaustedAt
	// A move can take longer than the delay, so a packed volume is sealed when the moves into it have ended.
	isExhausted := view.Kind != volumemeta.PackedVolume && !exhaustedAt.IsZero() &&
		view.Now.Sub(exhaustedAt) > exhaustedSealDelay
	isMoveDestination := slices.Contains(view.MoveDestinations, view.ID)
	// A move checks its destination when it commits, and ends without a failure.
	isUnprotected := !isMoveDestination && !view.Map.SurvivesFailureDomain(&view.Volume)
	needsSeal := slices.ContainsFunc(view.Shards, view.isUnhealthy) ||
		slices.ContainsFunc(view.Shards, view.isOutOfService) || isExhausted ||
		view.PrecedesCollection(&view.Volume) || view.Map.HasCancelledProfile(&view.Volume) ||
		view.isScrubDue() || isUnprotected
	isConversion := false
	if !needsSeal {
		change := selectStep(view, decideConversion, decideRelocation)
		if change.Action == Wait {
			return change
		}
		if view.CreationWave == view.Map.Wave.ID &&
			(view.Now.Sub(view.CreatedAt) < placementSealDelay || isMoveDestination) {
			return newWait(errors.New("the volume was placed around unreachable nodes"))
		}
		isConversion = change.Class == qos.ClassConversion
	}
	next := view.CloneVolume()
	next.IsSealed = true
	return Step{Action: Seal, Next: &next, IsConversion: isConversion}
}
