package shardservice_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/storagetest"
)

// F1010.
func TestLatePunchOfForeignBlocksKeepsTheirReplacement(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row, ranges := volume.AppendFullRow(1), shard.NewRanges(0, 1)
	const nodeIndex = 12
	target := volume.LocateShard(volume.ListShardsOn(nodeIndex)[0])
	ctx := storage.WithRootLineage(volume.Context, storage.Lineage{})
	signBlocks := func() shard.Buffer {
		signature, err := volume.Client.SignRanges(ctx, target, ranges, 0)
		require.NoError(t, err)
		return signature
	}
	formerSignature := signBlocks()
	volume.FalsifyParity(nodeIndex, row, 0)
	require.NoError(t, volume.Client.PunchSignedRanges(ctx, target, ranges, formerSignature))
	require.NoError(t, volume.Client.PunchSignedRanges(ctx, target, ranges, signBlocks()))
	require.ErrorIs(t, volume.Client.VerifyShard(ctx, target, ranges), errkind.Corrupt)
}

// F1011.
func TestOnlyARestoreLowersTheGeneration(t *testing.T) {
	t.Parallel()
	for _, restoreEpoch := range []uint32{0, 1} {
		split := newTestJob(t)
		targets := split.layout.Load().Targets
		ctx := storage.WithRootLineage(split.Context, storage.Lineage{})
		laterCtx := storage.WithRootLineage(split.Context, storage.Lineage{RestoreEpoch: restoreEpoch})
		for index, target := range targets {
			targets[index].Generation = 1
			require.NoError(t, split.Client.AnnounceGeneration(ctx, target.Peer, 2))
			require.NoError(t, split.Client.AnnounceGeneration(laterCtx, target.Peer, 1))
		}
		_, err := split.runJob(t.Context(), 1)
		require.NoError(t, err)
		for _, target := range targets {
			allocated, err := split.Client.ListAllocatedRanges(laterCtx, target)
			require.NoError(t, err)
			require.Equal(t, restoreEpoch == 1, len(allocated) > 0, "restore epoch %d", restoreEpoch)
		}
	}
}
