package planner

import (
	"math"
	"slices"

	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// ScrubTarget is a shard outside the current layout that a Scrub step verifies too. It must hold the live blocks of Spans.
type ScrubTarget struct {
	volumemeta.Shard
	Spans shard.Ranges
}

// ListScrubTargets returns the pending shards, which a commit makes the volume's redundancy, and the stripe parity, which is
// that redundancy while a slot cannot be repaired. The step records their damage, but does not wait for one that it cannot reach.
func ListScrubTargets(state volumemeta.VolumeState, environment Environment) (targets []ScrubTarget) {
	d, allBlocks := &decision{Environment: environment, VolumeState: state}, shard.NewRanges(0, math.MaxInt64)
	for _, entry := range d.listStripeParity() {
		targets = append(targets, ScrubTarget{entry, allBlocks})
	}
	for _, operation := range []*volumemeta.Operation{d.Operation, d.Suspended} {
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
		return !d.isUp(target.Shard) || target.Damage != volumemeta.Intact || target.Replacement == volumemeta.UnbuiltReplacement
	})
}
