package shardclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/storagetest"
)

func flipBit(block []byte) { block[1234] ^= 0x10 }

func TestWrongParityIsRefusedAtWrite(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row, id := volume.AppendFullRow(2), volume.ListShardsOn(12)[0]
	chunk := row.EncodeChunk(id.Role)
	flipBit(chunk.GetBlock(1))
	err := volume.Client.WriteShards(
		volume.Context,
		volume.GetNode(id).Peer,
		[]shard.ID{id},
		shard.Ranges{row.Blocks},
		[]shard.Buffer{chunk},
	)
	require.ErrorIs(t, err, errkind.Corrupt)
	volume.RequireDurable([]shard.ID{id})
}

func TestWrongParityNeverReachesDerivedParity(t *testing.T) {
	for _, profiles := range [][2]erasure.Profile{{storagetest.NarrowProfile, storagetest.WideProfile}, {storagetest.WideProfile, storagetest.NarrowProfile}} {
		t.Run(profiles[0].String(), func(t *testing.T) {
			t.Parallel()
			volume := storagetest.NewVolume(t, erasure.Separate, profiles[0])
			volume.RewriteParity(13, volume.AppendFullRow(3), 1, flipBit)
			_, pending := volume.PlanLayout(profiles[1])
			report, err := volume.BuildShards(pending)
			require.NoError(t, err)
			volume.RequireDurable(pending)
			require.NotEmpty(t, report.CorruptSources)
			require.Subset(t, volume.ListShardsOn(13), report.CorruptSources)
		})
	}
}

func TestWrongParityIsNotCopied(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		row := volume.AppendFullRow(3)
		volume.RewriteParity(13, row, 1, flipBit)
		targets := volume.PlanRepair(13)
		report, err := volume.BuildShards(targets)
		require.NoError(t, err)
		volume.RequireDurable(targets)
		require.ElementsMatch(t, volume.ListShardsOn(13), report.CorruptSources)
		_, err = volume.Client.SignRanges(
			volume.Context,
			volume.LocateShard(report.CorruptSources[0]),
			shard.Ranges{row.Blocks},
			1,
		)
		require.ErrorIs(t, err, errkind.Corrupt)
	})
}

func TestRepairSkipsScatteredCorruptionWithoutBisectingIt(t *testing.T) {
	t.Parallel()
	const blockCount = 128
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row := volume.AppendFullRow(blockCount)
	for _, id := range volume.ListShardsOn(0, 1, 2) {
		require.NoError(t, volume.GetNode(id).Store.Delete(id))
	}
	var expected shard.Ranges
	for blockIndex := row.Blocks.Start + 1; blockIndex < row.Blocks.GetEnd(); blockIndex += 8 {
		volume.CorruptBlock(volume.ListShardsOn(3)[0], blockIndex)
		expected = expected.AppendRange(shard.Range{Start: blockIndex, Count: 1})
	}
	layout := storage.BuildLayout{
		Sources: volume.LocateShards(volume.Shards),
		Targets: volume.LocateShards(volume.PlanRepair(0)),
	}
	undecodable, err := volume.Client.RebuildBlocksOnNode(
		volume.Context,
		layout.Targets[0].Peer,
		layout,
		shard.RowSet{storagetest.DataSlots: {row.Blocks}},
	)
	require.NoError(t, err)
	require.Equal(t, expected, undecodable)
	for _, node := range volume.Nodes[4:] {
		readBytes, _ := node.Store.GetByteCounts(qos.ClassRepair)
		require.Less(t, readBytes, int64(3*blockCount*shard.BlockSize))
	}
}
