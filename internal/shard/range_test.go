package shard_test

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
)

// The model of a set is a bitmap of 64 blocks.
func convertToRanges(bitmap uint64) (ranges shard.Ranges) {
	for bitmap != 0 {
		start := bits.TrailingZeros64(bitmap)
		count := bits.TrailingZeros64(^(bitmap >> start))
		ranges = append(ranges, shard.Range{Start: int64(start), Count: int64(count)})
		bitmap &^= (1<<count - 1) << start
	}
	return ranges
}

// forEachBitmapPair draws bitmaps of 0 to 7 runs.
func forEachBitmapPair(check func(left, right uint64)) {
	random := rand.New(rand.NewPCG(1, 2))
	generateBitmap := func() (bitmap uint64) {
		for range random.IntN(14) {
			bitmap ^= 1<<random.IntN(65) - 1
		}
		return bitmap
	}
	for range 3000 {
		check(generateBitmap(), generateBitmap())
	}
}

func TestIterationAndAppendMatchBitmap(t *testing.T) {
	forEachBitmapPair(func(bitmap, _ uint64) {
		ranges := convertToRanges(bitmap)
		require.EqualValues(t, bits.OnesCount64(bitmap), ranges.CountBlocks())
		var rebuilt shard.Ranges
		for position, blockIndex := range ranges.IterateBlocks {
			require.Equal(t, bits.OnesCount64(bitmap&(1<<blockIndex-1)), position)
			rebuilt = rebuilt.AppendRange(shard.Range{Start: blockIndex}).AppendRange(shard.Range{Start: blockIndex, Count: 1})
		}
		require.Equal(t, ranges, rebuilt)
	})
}

func TestSubtractionAndDigestMatchBitmap(t *testing.T) {
	forEachBitmapPair(func(left, right uint64) {
		leftRanges, rightRanges := convertToRanges(left), convertToRanges(right)
		require.Equal(t, convertToRanges(left&^right), leftRanges.SubtractRanges(rightRanges))
		require.Equal(t, convertToRanges(left), leftRanges, "the receiver changed")
		require.Equal(t, left == right, leftRanges.ComputeDigest() == rightRanges.ComputeDigest())
	})
}

func TestSplitAtMatchesBitmap(t *testing.T) {
	forEachBitmapPair(func(bitmap, other uint64) {
		ranges, blockCount := convertToRanges(bitmap), bits.OnesCount64(other)
		tailBitmap := bitmap
		for range blockCount {
			tailBitmap &= tailBitmap - 1
		}
		head, tail := ranges.SplitAt(int64(blockCount))
		require.Equal(t, convertToRanges(bitmap&^tailBitmap), head)
		require.Equal(t, convertToRanges(tailBitmap), tail)
		require.Equal(t, convertToRanges(bitmap), ranges, "the receiver changed")
	})
}

func TestSplitEvenlyPartitionsInOrder(t *testing.T) {
	forEachBitmapPair(func(bitmap, other uint64) {
		ranges, partCount := convertToRanges(bitmap), 1+bits.OnesCount64(other)%5
		parts := ranges.SplitEvenly(partCount)
		require.Len(t, parts, partCount)
		var joined shard.Ranges
		for _, part := range parts {
			require.Contains(t, []int64{0, 1}, part.CountBlocks()-ranges.CountBlocks()/int64(partCount))
			for _, blockRange := range part {
				joined = joined.AppendRange(blockRange)
			}
		}
		require.Equal(t, ranges, joined)
	})
}
