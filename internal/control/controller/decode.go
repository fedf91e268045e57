package controller

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/control/planner"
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
	blocks, selectBuilder := planner.SelectDecodeBlocks(volume, clusterMap), runner.newBuilderSelector(ctx)
	for usedSlots, ranges := range live.Rows.IntersectRanges(blocks) {
		skipped, err := runner.rebuildMissingBlocks(ctx, selectBuilder, usedSlots, ranges)
		if err != nil {
			return stepResult{err: err}
		}
		undecodable = undecodable.AddRanges(skipped)
	}
	if planner.GetToleranceWithout(clusterMap, runner.state, func(topology.NodeID) bool { return false }) < 0 {
		// Even a block that all shards of the step hold may have too few chunks.
		undecodable = blocks
	} else if undecodable, err = runner.saveReadableMembers(ctx, selectBuilder, undecodable); err != nil {
		return stepResult{err: err}
	}
	if len(undecodable) > 0 {
		runner.logger.Error("blocks cannot be decoded", "volume", volume.ID, "first_block", undecodable[0].Start, "block_count", undecodable.CountBlocks())
	}
	return stepResult{next: planner.ApplyDecode(volume, clusterMap, runner.step.Shards, undecodable)}
}

// rebuildMissingBlocks writes ranges to those of the step's shards that do not hold them intact. It returns the blocks
// that some of those shards still lack.
func (runner *stepRunner) rebuildMissingBlocks(ctx context.Context, selectBuilder builderSelector, usedSlots int, ranges shard.Ranges) (undecodable shard.Ranges, err error) {
	volume, clusterMap := &runner.state.Volume, runner.environment.Map
	findings, err := runner.scrubRows(ctx, usedSlots, ranges)
	layout := storage.BuildLayout{Sources: clusterMap.LocateSources(volume)}
	for _, entry := range runner.step.Shards {
		if findings[entry.Number] == planner.FoundIncomplete {
			layout.Targets = append(layout.Targets, clusterMap.LocateShard(volume, entry))
		}
	}
	if err != nil || len(layout.Targets) == 0 {
		return nil, err
	}
	undecodable, err = runner.rebuildBlocks(ctx, selectBuilder(layout.Targets), layout, usedSlots, ranges)
	if err != nil || len(undecodable) == 0 || len(layout.Targets) == 1 {
		return undecodable, err
	}
	// A build skips a block in all of its targets, although some of them, as in another stripe, may be decodable.
	var rebuilds errgroup.Group
	for targets := range slices.Chunk(layout.Targets, 1) {
		builder := selectBuilder(targets)
		rebuilds.Go(func() error {
			_, err := runner.rebuildBlocks(ctx, builder, storage.BuildLayout{Sources: layout.Sources, Targets: targets}, usedSlots, undecodable)
			return err
		})
	}
	return undecodable, rebuilds.Wait()
}

// saveReadableMembers restores the redundancy of the extents that clients can still read although they touch undecodable
// blocks, and returns the blocks that remain so. A row with a digest is rewritten in place. The members of any other packed
// row are queued for a move, which also frees a row whose undecodable blocks belong to no live member.
func (runner *stepRunner) saveReadableMembers(ctx context.Context, selectBuilder builderSelector, undecodable shard.Ranges) (shard.Ranges, error) {
	volume, clusterMap := &runner.state.Volume, runner.environment.Map
	firstBlocks, err := tablet.View(ctx, runner.leader, func(reader tablet.Reader) ([]int64, error) {
		return metadata.ListOverlappingRows(reader, volume.ID, undecodable)
	})
	if err != nil {
		return nil, err
	}
	var damagedRows []int64
	for _, block := range firstBlocks {
		members, err := listRowMembers(ctx, runner.leader, volume.ID, block)
		isRewritten := false
		if err == nil && len(members) == 1 && len(members[0].Extent.Digest) > 0 {
			sources, targets := clusterMap.LocateSources(volume), clusterMap.LocateShards(volume, runner.step.Shards)
			isRewritten, err = runner.storage.RewriteRow(ctx, selectBuilder(targets), members[0].Extent, volume.Code.DataSlots, sources, targets)
		}
		switch {
		case err != nil:
			return nil, err
		case isRewritten:
			undecodable = undecodable.SubtractRanges(shard.NewRanges(block, members[0].Extent.GetShape(volume.Code.DataSlots).ChunkBlocks))
		default:
			damagedRows = append(damagedRows, block)
		}
	}
	if len(damagedRows) > 0 && volume.ID.IsPacked() {
		defer runner.onDamagedRows()
	}
	return undecodable, metadata.UpdateLocally(ctx, runner.leader, "", func(transaction *tablet.Transaction) error {
		return metadata.QueueDamagedRows(transaction, volume.ID, damagedRows)
	})
}

// listRowMembers is a linearizable metadata.ListRowMembers.
func listRowMembers(ctx context.Context, leader *tablet.Leader, id shard.VolumeID, firstBlock int64) ([]metadata.Member, error) {
	return tablet.View(ctx, leader, func(reader tablet.Reader) ([]metadata.Member, error) {
		return metadata.ListRowMembers(reader, id, firstBlock)
	})
}
