package controller

import (
	"context"
	"math"

	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

// decodeBlocks performs a Decode step.
func (runner *stepRunner) decodeBlocks(ctx context.Context) stepResult {
	ctx, cancel := context.WithTimeout(ctx, scrubBatchTimeout)
	defer cancel()
	volume, clusterMap := &runner.state.Volume, runner.environment.Map
	live, err := runner.listLiveRows(ctx, 0, math.MaxInt64)
	if err != nil {
		return stepResult{err: err}
	}
	if ctx, err = runner.lineage.authorizeCalls(ctx); err != nil {
		return stepResult{err: err}
	}
	var undecodable shard.Ranges
	for usedSlots, ranges := range live.Rows.IntersectRanges(statemachine.SelectDecodeBlocks(volume, clusterMap)) {
		skipped, err := runner.rebuildMissingBlocks(ctx, usedSlots, ranges)
		if err != nil {
			return stepResult{err: err}
		}
		undecodable = undecodable.AddRanges(skipped)
	}
	if len(undecodable) > 0 {
		runner.logger.Error("blocks cannot be decoded", "volume", volume.ID, "first_block", undecodable[0].Start, "block_count", undecodable.CountBlocks())
		if err := runner.queueDamagedRows(ctx, undecodable); err != nil {
			return stepResult{err: err}
		}
	}
	return stepResult{next: statemachine.ApplyDecode(volume, clusterMap, runner.step.Shards, undecodable)}
}

// rebuildMissingBlocks writes ranges to those of the step's shards that do not hold them intact.
func (runner *stepRunner) rebuildMissingBlocks(ctx context.Context, usedSlots int, ranges shard.Ranges) (undecodable shard.Ranges, err error) {
	volume, clusterMap := &runner.state.Volume, runner.environment.Map
	findings, err := runner.scrubRows(ctx, usedSlots, ranges)
	layout := storage.BuildLayout{Sources: clusterMap.LocateSources(volume)}
	for _, entry := range runner.step.Shards {
		if findings[entry.Number] == statemachine.FoundIncomplete {
			layout.Targets = append(layout.Targets, clusterMap.LocateShard(volume, entry))
		}
	}
	if err != nil || len(layout.Targets) == 0 {
		return nil, err
	}
	return runner.storage.RebuildBlocks(ctx, layout, shard.RowSet{usedSlots: ranges})
}

// queueDamagedRows has the readable members moved out of the packed rows that hold blocks. That restores their redundancy,
// and frees a row whose undecodable blocks belong to no live member.
func (runner *stepRunner) queueDamagedRows(ctx context.Context, blocks shard.Ranges) error {
	id := runner.state.ID
	if !id.IsPacked() {
		return nil
	}
	firstBlocks, err := tablet.View(ctx, runner.leader, func(reader tablet.Reader) ([]int64, error) { return metadata.ListOverlappingRows(reader, id, blocks) })
	if err != nil {
		return err
	}
	return metadata.UpdateLocally(ctx, runner.leader, "", func(transaction *tablet.Transaction) error {
		return metadata.QueueDamagedRows(transaction, id, firstBlocks)
	})
}
