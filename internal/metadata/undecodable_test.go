package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
)

func TestUndecodableBlocksAreBoundedWithoutOmittingAny(t *testing.T) {
	var blocks shard.Ranges
	for index := range int64(2 * maxUndecodableRanges) {
		blocks = blocks.AppendRange(shard.Range{Start: index/2*100 + index%2*2, Count: 1})
	}
	var volume Volume
	volume.SetUndecodableBlocks(blocks)
	require.Len(t, volume.UndecodableBlocks, maxUndecodableRanges)
	require.Empty(t, blocks.SubtractRanges(volume.UndecodableBlocks))
	require.EqualValues(t, 3*maxUndecodableRanges, volume.UndecodableBlocks.CountBlocks())
}

func TestPackedMemberTouchesOnlyItsOwnBlocks(t *testing.T) {
	// The member has the last block of slot 1 and the first block of slot 2.
	extent := Extent{Block: 1, Offset: 7*shard.BlockSize + 1, Length: shard.BlockSize, Shape: shard.RowShape{ChunkBlocks: 4, UsedSlots: 12}}
	for block, expected := range []bool{false, true, false, false, true, false} {
		volume := Volume{UndecodableBlocks: shard.NewRanges(int64(block), 1)}
		require.Equal(t, expected, volume.HasUndecodableBlock(extent), "block %d", block)
	}
}
