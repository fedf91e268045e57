package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

func flipBit(block []byte) { block[1234] ^= 0x10 }

func TestWrongParityIsRefusedAtWrite(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row, id := volume.appendFullRow(2), volume.listShardsOn(12)[0]
	chunk := row.encodeChunk(id.Role)
	flipBit(chunk.GetBlock(1))
	err := volume.client.WriteShards(volume.ctx, volume.getNode(id).Peer, []shard.ID{id}, shard.Ranges{row.blocks}, []shard.Buffer{chunk})
	require.ErrorIs(t, err, errkind.Corrupt)
	volume.requireDurable([]shard.ID{id})
}

func TestWrongParityNeverReachesDerivedParity(t *testing.T) {
	for _, profiles := range [][2]erasure.Profile{{narrowProfile, wideProfile}, {wideProfile, narrowProfile}} {
		t.Run(profiles[0].String(), func(t *testing.T) {
			t.Parallel()
			volume := newVolume(t, erasure.Separate, profiles[0])
			volume.rewriteParity(13, volume.appendFullRow(3), 1, flipBit)
			_, pending := volume.planLayout(profiles[1])
			report, err := volume.buildShards(pending)
			require.NoError(t, err)
			volume.requireDurable(pending)
			require.NotEmpty(t, report.CorruptSources)
			require.Subset(t, volume.listShardsOn(13), report.CorruptSources)
		})
	}
}

func TestWrongParityIsNotCopied(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		row := volume.appendFullRow(3)
		volume.rewriteParity(13, row, 1, flipBit)
		targets := volume.planRepair(13)
		report, err := volume.buildShards(targets)
		require.NoError(t, err)
		volume.requireDurable(targets)
		require.ElementsMatch(t, volume.listShardsOn(13), report.CorruptSources)
		_, err = volume.client.SignRanges(volume.ctx, volume.locateShard(report.CorruptSources[0]), shard.Ranges{row.blocks}, 1)
		require.ErrorIs(t, err, errkind.Corrupt)
	})
}
