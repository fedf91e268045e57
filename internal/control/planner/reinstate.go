package planner

import (
	"slices"
	"time"

	"restripe/internal/metadata/volumemeta"
)

// decideWithUnscrubbedShards returns the step of decide. Retiring shards that have missed a scrub are normally built
// again, and may themselves hold the space for that. If decide can begin only by reinstating them, it does, and the
// volume loses its scrub mark, so that decideRetire runs a whole scrub before it drops the shards that they replace.
func decideWithUnscrubbedShards(view *volumeView, decide rule) Step {
	step := decide(view)
	if step.Action != Wait || !slices.ContainsFunc(view.Retiring,
		func(entry volumemeta.Shard) bool { return entry.HasMissedScrub }) {
		return step
	}
	unverified := *view
	unverified.Volume = view.CloneVolume()
	unverified.Verified.Time, unverified.Scrub = time.Time{}, nil
	for index := range unverified.Retiring {
		unverified.Retiring[index].HasMissedScrub = false
	}
	begin := decide(&unverified)
	// A build can be aborted and begun repeatedly, and must not restart a scrub each time.
	if begin.Action != Begin || view.Scrub != nil && !begin.Next.Operation.IsBuilt {
		return step
	}
	for index, entry := range view.Retiring {
		begin.Next.Retiring[index].HasMissedScrub = entry.HasMissedScrub &&
			!slices.Contains(begin.Next.Operation.Kept, entry.Number)
	}
	return begin
}
