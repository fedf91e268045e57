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
