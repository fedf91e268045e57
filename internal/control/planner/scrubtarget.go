package planner

import (
	"math"
	"slices"

	"restripe/internal/metadata"
	"restripe/internal/shard"
)

// ScrubTarget is a shard outside the current layout that a Scrub step verifies too. It must hold the live blocks of Spans.
type ScrubTarget struct {
	metadata.Shard
	Spans shard.Ranges
}

// ListScrubTargets returns the pending shards, which a commit makes the volume's redundancy, and the stripe parity, which is
// that redundancy while a slot cannot be repaired. The step records their damage, but does not wait for one that it cannot reach.
func ListScrubTargets(state metadata.VolumeState, environment Environment) (targets []ScrubTarget) {
	d, allBlocks := &decision{Environment: environment, VolumeState: state}, shard.NewRanges(0, math.MaxInt64)
	for _, entry := range d.listStripeParity() {
		targets = append(targets, ScrubTarget{entry, allBlocks})
	}
	for _, operation := range []*metadata.Operation{d.Operation, d.Suspended} {
		if operation == nil {
			continue
		}
		for _, entry := range operation.Pending {
			spans := operation.ListBuiltSpans()
			if operation.IsBuilt || entry.Replacement == metadata.BuiltReplacement {
				spans = allBlocks
			}
			targets = append(targets, ScrubTarget{entry, spans})
		}
	}
	return slices.DeleteFunc(targets, func(target ScrubTarget) bool {
		return !d.isUp(target.Shard) || target.Damage != metadata.Intact || target.Replacement == metadata.UnbuiltReplacement
	})
}
