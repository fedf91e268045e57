package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func TestJobOfAnEarlierGenerationWritesOnlyReservedShards(t *testing.T) {
	t.Parallel()
	for _, isReserved := range []bool{true, false} {
		split := newTestJob(t)
		ctx, targets := storage.WithRootLineage(split.ctx, storage.Lineage{}), split.layout.Load().Targets
		for index, target := range targets {
			targets[index].Generation = 1
			if isReserved {
				require.NoError(t, split.client.ReserveSpace(ctx, target, shard.GrowthUse, shard.BlockSize))
			}
			require.NoError(t, split.client.AnnounceGeneration(ctx, target.Peer, 2))
		}
		_, err := split.runJob(t.Context(), 1)
		require.NoError(t, err)
		for _, target := range targets {
			allocated, err := split.client.ListAllocatedRanges(ctx, target)
			require.NoError(t, err)
			require.Equal(t, isReserved, len(allocated) > 0)
		}
	}
}

func TestGatewayWithAStaleMapCreatesShards(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	target, ranges := volume.locateShard(volume.shards[0]), shard.NewRanges(0, 1)
	target.Generation = 1
	require.NoError(t, volume.client.AnnounceGeneration(storage.WithRootLineage(volume.ctx, storage.Lineage{}), target.Peer, 2))
	writes, _ := storage.EncodeRow([]storage.Location{target}, ranges, []shard.Buffer{make(shard.Buffer, shard.GetBufferSize(1))})
	require.NoError(t, volume.client.WriteClientShards(volume.ctx, target.Peer, writes[target.Peer], ranges[0], time.Minute))
	require.NoError(t, volume.client.VerifyShard(volume.ctx, target, ranges))
}
