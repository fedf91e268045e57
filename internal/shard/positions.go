package shard

import "iter"

// IteratePieces yields consecutive parts of ranges with at most maxBlocks each.
func IteratePieces(ranges Ranges, maxBlocks int64) iter.Seq[Ranges] {
	return func(yield func(Ranges) bool) {
		for len(ranges) > 0 {
			var piece Ranges
			piece, ranges = ranges.SplitAt(maxBlocks)
			if len(piece) > 0 && !yield(piece) {
				return
			}
		}
	}
}

// IteratePositions yields the position of each block of subset within subset and within whole.
func IteratePositions(subset, whole Ranges) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		var skippedCount int64
		for position, blockIndex := range subset.IterateBlocks {
			for ; whole[0].GetEnd() <= blockIndex; whole = whole[1:] {
				skippedCount += whole[0].Count
			}
			if !yield(position, int(skippedCount+blockIndex-whole[0].Start)) {
				return
			}
		}
	}
}

// CopyBlock copies one block and its tag.
func CopyBlock(destination Buffer, destinationPosition int, source Buffer, sourcePosition int) {
	copy(destination.GetBlock(destinationPosition), source.GetBlock(sourcePosition))
	copy(destination.GetTag(destinationPosition), source.GetTag(sourcePosition))
}
