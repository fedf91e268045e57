package converter

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func (runner *stepRunner) scrubBatch(ctx context.Context) stepResult {
	ctx, cancel := context.WithTimeout(ctx, scrubBatchTimeout)
	defer cancel()
	volume := &runner.state.Volume
	batch, err := runner.listLiveRows(ctx, planner.GetScrubProgress(volume, runner.environment).NextBlock,
		scrubBatchBlocks)
	if err != nil {
		return stepResult{err: err}
	}
	findings := planner.Findings{}
	for _, entry := range runner.step.Shards {
		findings[entry.Number] = planner.Confirmed
	}
	targets := planner.ListScrubTargets(runner.state, runner.environment)
	for usedSlots, ranges := range batch.Rows.SubtractRanges(volume.UndecodableBlocks) {
		for _, part := range splitByTargets(ranges, targets) {
			rowFindings, err := runner.scrubRows(ctx, usedSlots, part.ranges, part.shards...)
			if err != nil {
				return stepResult{err: err}
			}
			for number, finding := range rowFindings {
				findings[number] = max(findings[number], finding)
			}
		}
	}
	return stepResult{next: planner.ApplyScrub(volume, runner.environment, findings, batch)}
}

// scrubPart is some blocks, and the scrub targets that hold all of them.
type scrubPart struct {
	ranges shard.Ranges
	shards []volumemeta.Shard
}

// splitByTargets divides ranges so that each of targets holds all blocks of a part or none.
func splitByTargets(ranges shard.Ranges, targets []planner.ScrubTarget) []scrubPart {
	parts := []scrubPart{{ranges: ranges}}
	for _, target := range targets {
		var divided []scrubPart
		for _, part := range parts {
			divided = append(divided, scrubPart{
				part.ranges.IntersectRanges(target.Spans), append(slices.Clone(part.shards), target.Shard),
			},
				scrubPart{part.ranges.SubtractRanges(target.Spans), part.shards})
		}
		parts = slices.DeleteFunc(divided, func(part scrubPart) bool { return len(part.ranges) == 0 })
	}
	return parts
}

// scrubRows has each node verify its checksums, and checks the parity equations on the shards' signatures.
// A violated equation is the parity's fault, unless a data shard differs from the digest in an extent.
// It verifies targets beside the step's shards, and ignores those that it cannot reach.
func (runner *stepRunner) scrubRows(
	ctx context.Context, usedSlots int, ranges shard.Ranges, targets ...volumemeta.Shard,
) (planner.Findings, error) {
	stored := slices.DeleteFunc(slices.Concat(runner.step.Shards, targets), func(entry volumemeta.Shard) bool {
		return !entry.Role.IsStored(usedSlots)
	})
	seed, signatures := rand.Uint64(), make([][]byte, len(stored))
	findings, err := runner.callShards(stored, func(index int, location storage.Location) (err error) {
		signatures[index], err = runner.Storage.SignRanges(ctx, location, ranges, seed)
		if err != nil && !errors.Is(err, errkind.Corrupt) && slices.Contains(targets, stored[index]) {
			signatures[index] = nil
			return nil
		}
		return err
	})
	// Shards are in slot order, so the data shards come first. The equations need all of them, and only those of the
	// current layout can be compared with the digests.
	data := signatures[:min(usedSlots, len(stored))]
	hasAllData := len(stored) >= usedSlots && slices.EqualFunc(stored[:usedSlots], runner.state.Shards[:usedSlots],
		func(scrubbed, current volumemeta.Shard) bool { return scrubbed.Number == current.Number })
	if err != nil || !hasAllData || slices.ContainsFunc(data, func(signature []byte) bool { return signature == nil }) {
		return findings, err
	}
	expected, isViolated := make([]byte, shard.GetBufferSize(1)), false
	for index := usedSlots; index < len(stored); index++ {
		erasure.Encode([]erasure.Role{stored[index].Role}, data, [][]byte{expected})
		if signatures[index] != nil && !slices.Equal(signatures[index], expected) {
			runner.Logger.Error("parity violates its equation", "shard", runner.state.GetShardID(stored[index]),
				"first_block", ranges[0].Start)
			findings[stored[index].Number], isViolated = planner.FoundInconsistent, true
		}
	}
	if isViolated {
		if foreign, err := runner.Verifier.VerifyDataShards(ctx, &runner.state.Volume, ranges); err != nil ||
			len(foreign) > 0 {
			return foreign, err
		}
	}
	return findings, nil
}
