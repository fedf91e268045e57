package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func TestRepairSkipsScatteredCorruptionWithoutBisectingIt(t *testing.T) {
	t.Parallel()
	const blockCount = 128
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(blockCount)
	for _, id := range volume.listShardsOn(0, 1, 2) {
		require.NoError(t, volume.getNode(id).store.Delete(id))
	}
	var expected shard.Ranges
	for blockIndex := row.blocks.Start + 1; blockIndex < row.blocks.GetEnd(); blockIndex += 8 {
		volume.corruptBlock(volume.listShardsOn(3)[0], blockIndex)
		expected = expected.AppendRange(shard.Range{Start: blockIndex, Count: 1})
	}
	layout := storage.BuildLayout{Sources: volume.locateShards(volume.shards), Targets: volume.locateShards(volume.planRepair(0))}
	undecodable, err := volume.client.RebuildBlocksOnNode(volume.ctx, layout.Targets[0].Peer, layout, shard.RowSet{dataSlots: {row.blocks}})
	require.NoError(t, err)
	require.Equal(t, expected, undecodable)
	for _, node := range volume.nodes[4:] {
		readBytes, _ := node.store.GetByteCounts(qos.ClassRepair)
		require.Less(t, readBytes, int64(3*blockCount*shard.BlockSize))
	}
}
