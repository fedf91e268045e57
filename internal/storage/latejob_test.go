package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func TestLateJobCannotRestorePunchedBlocks(t *testing.T) {
	t.Parallel()
	for _, isAudit := range []bool{true, false} {
		split := newTestJob(t)
		_, err := split.runJob(t.Context(), 1)
		require.NoError(t, err)
		ctx := storage.WithRootLineage(split.ctx, storage.Lineage{})
		for _, location := range split.locateShards(split.pending) {
			if isAudit {
				require.NoError(t, split.client.AuditShard(ctx, location, nil))
			} else {
				require.NoError(t, split.client.PunchBuiltShard(ctx, location, shard.Ranges{split.job.Span}))
			}
		}
		_, err = split.runJob(t.Context(), 2)
		require.NoError(t, err)
		for _, location := range split.locateShards(split.pending) {
			allocated, err := split.client.ListAllocatedRanges(ctx, location)
			require.NoError(t, err)
			require.Empty(t, allocated)
		}
	}
}

func TestLateJobCannotWriteFreedBlocksOfPendingShard(t *testing.T) {
	t.Parallel()
	for _, isOverlapping := range []bool{true, false} {
		split := newTestJob(t)
		ctx := storage.WithRootLineage(split.ctx, storage.Lineage{})
		for _, location := range split.locateShards(split.pending) {
			if isOverlapping {
				require.NoError(t, split.client.PunchPendingShard(ctx, location, shard.Ranges{split.job.Span}))
			}
			require.NoError(t, split.client.PunchPendingShard(ctx, location, shard.NewRanges(split.job.Span.GetEnd(), 100)))
		}
		_, err := split.runJob(t.Context(), 1)
		require.NoError(t, err)
		var blockCount int64
		for _, location := range split.locateShards(split.pending) {
			allocated, err := split.client.ListAllocatedRanges(ctx, location)
			require.NoError(t, err)
			blockCount += allocated.CountBlocks()
		}
		require.Equal(t, isOverlapping, blockCount == 0, "the pending shards have %d blocks", blockCount)
	}
}

func TestRepairSkipsMissingRangeWithoutBisectingIt(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(jobChunkBlocks)
	for _, id := range volume.listShardsOn(0, 1, 2, 3) {
		require.NoError(t, volume.getNode(id).store.Delete(id))
	}
	layout := storage.BuildLayout{Sources: volume.locateShards(volume.shards), Targets: volume.locateShards(volume.planRepair(0))}
	undecodable, err := volume.client.RebuildBlocksOnNode(volume.ctx, layout.Targets[0].Peer, layout, shard.RowSet{dataSlots: {row.blocks}})
	require.NoError(t, err)
	require.Equal(t, shard.Ranges{row.blocks}, undecodable)
	for _, node := range volume.nodes {
		readBytes, _ := node.store.GetByteCounts(qos.ClassRepair)
		require.Less(t, readBytes, int64(2*jobChunkBlocks*shard.BlockSize))
	}
}
