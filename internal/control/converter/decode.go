package converter

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/control/planner"
	"restripe/internal/control/verifier"
	"restripe/internal/metadata/volumemeta"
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
	if ctx, err = runner.Lineage.AuthorizeCalls(ctx); err != nil {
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
		runner.Logger.Error("blocks cannot be decoded", "volume", volume.ID, "first_block", undecodable[0].Start,
			"block_count", undecodable.CountBlocks())
	}
	return stepResult{next: planner.ApplyDecode(volume, clusterMap, runner.step.Shards, undecodable)}
}

// rebuildMissingBlocks writes ranges to those of the step's shards that do not hold them intact. It returns the blocks
// that some of those shards still lack.
func (runner *stepRunner) rebuildMissingBlocks(
	ctx context.Context, selectBuilder builderSelector, usedSlots int, ranges shard.Ranges,
) (undecodable shard.Ranges, err error) {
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
			_, err := runner.rebuildBlocks(ctx, builder, storage.BuildLayout{Sources: layout.Sources, Targets: targets},
				usedSlots, undecodable)
			return err
		})
	}
	return undecodable, rebuilds.Wait()
}

// saveReadableMembers restores the redundancy of the extents that clients can still read although they touch
// undecodable blocks, and returns the blocks that remain so. A row with a digest is rewritten in place. The members of
// any other packed row are queued for a move, which also frees a row whose undecodable blocks belong to no live member.
func (runner *stepRunner) saveReadableMembers(
	ctx context.Context, selectBuilder builderSelector, undecodable shard.Ranges,
) (shard.Ranges, error) {
	volume, clusterMap := &runner.state.Volume, runner.environment.Map
	firstBlocks, err := tablet.View(ctx, runner.Leader, func(reader tablet.Reader) ([]int64, error) {
		return volumemeta.ListOverlappingRows(reader, volume.ID, undecodable)
	})
	if err != nil {
		return nil, err
	}
	var damagedRows []int64
	for _, block := range firstBlocks {
		members, err := verifier.ListRowMembers(ctx, runner.Leader, volume.ID, block)
		isRewritten := false
		if err == nil && len(members) == 1 && len(members[0].Extent.Digest) > 0 {
			sources, targets := clusterMap.LocateSources(volume), clusterMap.LocateShards(volume, runner.step.Shards)
			isRewritten, err = runner.Storage.RewriteRow(ctx, selectBuilder(targets), members[0].Extent,
				volume.Code.DataSlots, sources, targets)
		}
		switch {
		case err != nil:
			return nil, err
		case isRewritten:
			undecodable = undecodable.SubtractRanges(shard.NewRanges(block,
				members[0].Extent.GetShape(volume.Code.DataSlots).ChunkBlocks))
		default:
			damagedRows = append(damagedRows, block)
		}
	}
	if len(damagedRows) > 0 && volume.ID.IsPacked() {
		defer runner.OnDamagedRows()
	}
	return undecodable, tablet.UpdateLocally(ctx, runner.Leader, "", func(transaction *tablet.Transaction) error {
		return volumemeta.QueueDamagedRows(transaction, volume.ID, damagedRows)
	})
}

// builderSelector returns the node that writes targets in a Decode step. It is not safe for concurrent use.
type builderSelector func(targets []storage.Location) topology.Peer

// newBuilderSelector prefers the first target, which saves a transfer. If that has a broken link within the volume, it
// selects the node that reaches the most targets, and then the most sources. It probes the other nodes only then, and
// only once.
func (runner *stepRunner) newBuilderSelector(ctx context.Context) builderSelector {
	// The targets of a Decode step are sources too.
	sources := slices.DeleteFunc(runner.environment.Map.LocateSources(&runner.state.Volume),
		func(source storage.Location) bool { return source.IsDown })
	reachable, hasProbedAll := map[topology.Peer][]storage.Location{}, false
	return func(targets []storage.Location) topology.Peer {
		builder := targets[0].Peer
		if reachable[builder] == nil {
			reachable[builder] = runner.probeBuilderLinks(ctx, targets[:1], sources)[builder]
		}
		if len(reachable[builder]) == len(sources) {
			return builder
		}
		if !hasProbedAll {
			reachable, hasProbedAll = runner.probeBuilderLinks(ctx, sources, sources), true
		}
		// The iteration order is random, so a step that has failed tries another of the equal nodes.
		maxScore := 0
		for peer, locations := range reachable {
			score := len(locations)
			for _, target := range targets {
				if slices.ContainsFunc(locations,
					func(location storage.Location) bool { return location.Peer == target.Peer }) {
					score += len(sources)
				}
			}
			if score > maxScore {
				builder, maxScore = peer, score
			}
		}
		return builder
	}
}
