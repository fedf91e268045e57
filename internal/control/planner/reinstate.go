package planner

import (
	"slices"
	"time"

	"restripe/internal/metadata/volumemeta"
)

// decideWithUnscrubbedShards returns the step of rule. Retiring shards that have missed a scrub are normally built again, and
// may themselves hold the space for that. If rule can begin only by reinstating them, it does, and the volume loses its scrub
// mark, so that decideRetire runs a whole scrub before it drops the shards that they replace.
func (d *decision) decideWithUnscrubbedShards(rule func(*decision) Step) Step {
	step := rule(d)
	if step.Action != Wait || !slices.ContainsFunc(d.Retiring, func(entry volumemeta.Shard) bool { return entry.HasMissedScrub }) {
		return step
	}
	unverified := *d
	unverified.Volume = d.CloneVolume()
	unverified.Verified.Time, unverified.Scrub = time.Time{}, nil
	for index := range unverified.Retiring {
		unverified.Retiring[index].HasMissedScrub = false
	}
	begin := rule(&unverified)
	// A build can be aborted and begun repeatedly, and must not restart a scrub each time.
	if begin.Action != Begin || d.Scrub != nil && !begin.Next.Operation.IsBuilt {
		return step
	}
	for index, entry := range d.Retiring {
		begin.Next.Retiring[index].HasMissedScrub = entry.HasMissedScrub && !slices.Contains(begin.Next.Operation.Kept, entry.Number)
	}
	return begin
}
