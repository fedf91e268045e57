package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
)

func TestRowShapeIsSmallestThatHoldsLength(t *testing.T) {
	for dataSlots := 1; dataSlots <= 16; dataSlots++ {
		for blockCount := int64(1); blockCount <= 200; blockCount++ {
			for _, length := range []int64{(blockCount-1)*shard.BlockSize + 1, blockCount * shard.BlockSize} {
				shape := shard.GetRowShape(length, dataSlots)
				require.LessOrEqual(t, shape.UsedSlots, dataSlots)
				require.GreaterOrEqual(t, shape.ChunkBlocks*int64(shape.UsedSlots), blockCount)
				require.Less(t, shape.ChunkBlocks*int64(shape.UsedSlots-1), blockCount, "the last slot is empty")
				require.Less(t, (shape.ChunkBlocks-1)*int64(dataSlots), blockCount, "a smaller chunk would do")
			}
		}
	}
}

func TestStagedRowUsesTheFewestChunks(t *testing.T) {
	const stagingChunkSize = 128 << 10
	for length, expected := range map[int64]shard.RowShape{
		1:           {ChunkBlocks: 1, UsedSlots: 1},
		128 << 10:   {ChunkBlocks: 32, UsedSlots: 1},
		128<<10 + 1: {ChunkBlocks: 17, UsedSlots: 2},
		1 << 20:     {ChunkBlocks: 32, UsedSlots: 8},
		3 << 20:     {ChunkBlocks: 64, UsedSlots: 12},
	} {
		require.Equal(t, expected, shard.GetStagedRowShape(length, 12, stagingChunkSize), "length %d", length)
	}
	for length := int64(1); length < 2<<20; length += 1000 {
		require.Equal(
			t,
			shard.GetRowShape(length, 12),
			shard.GetStagedRowShape(length, 12, shard.BlockSize),
			"length %d",
			length,
		)
	}
}
