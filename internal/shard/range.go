package shard

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Range is Count consecutive blocks of a shard, starting at block index Start.
type Range struct {
	_     struct{} `cbor:",toarray"`
	Start int64
	Count int64
}

// GetEnd returns the index after the last block.
func (r Range) GetEnd() int64 { return r.Start + r.Count }

// Ranges is a set of blocks: non-empty ranges in ascending order that do not overlap.
type Ranges []Range

// NewRanges returns the set of count blocks that starts at block index start.
func NewRanges(start, count int64) Ranges { return Ranges{{Start: start, Count: count}} }

// AppendRange adds a range that starts at or after the end of the set, and coalesces adjacent ranges.
func (ranges Ranges) AppendRange(next Range) Ranges {
	if next.Count <= 0 {
		return ranges
	}
	if last := len(ranges) - 1; last >= 0 && ranges[last].GetEnd() == next.Start {
		ranges[last].Count += next.Count
		return ranges
	}
	return append(ranges, next)
}

// CountBlocks returns the size of the set.
func (ranges Ranges) CountBlocks() int64 {
	var blockCount int64
	for _, r := range ranges {
		blockCount += r.Count
	}
	return blockCount
}

// SplitAt returns the first blockCount blocks of the set and the remainder.
func (ranges Ranges) SplitAt(blockCount int64) (head, tail Ranges) {
	for index, r := range ranges {
		if blockCount < r.Count {
			head = head.AppendRange(Range{Start: r.Start, Count: blockCount})
			tail = append(NewRanges(r.Start+blockCount, r.Count-blockCount), ranges[index+1:]...)
			return head, tail
		}
		head = head.AppendRange(r)
		blockCount -= r.Count
	}
	return head, nil
}

// SplitEvenly divides the set into partCount consecutive parts whose sizes differ by at most one block.
func (ranges Ranges) SplitEvenly(partCount int) []Ranges {
	parts := make([]Ranges, partCount)
	remainingBlocks := ranges.CountBlocks()
	for index := range parts {
		blockCount := remainingBlocks / int64(partCount-index)
		parts[index], ranges = ranges.SplitAt(blockCount)
		remainingBlocks -= blockCount
	}
	return parts
}

// SubtractRanges returns the blocks of the set that are not in other.
func (ranges Ranges) SubtractRanges(other Ranges) Ranges {
	var difference Ranges
	for _, r := range ranges {
		start := r.Start
		for len(other) > 0 && other[0].Start < r.GetEnd() {
			difference = difference.AppendRange(Range{Start: start, Count: other[0].Start - start})
			start = max(start, other[0].GetEnd())
			if start > r.GetEnd() {
				break
			}
			other = other[1:]
		}
		difference = difference.AppendRange(Range{Start: start, Count: r.GetEnd() - start})
	}
	return difference
}

// ComputeDigest hashes a coalesced set, so that two nodes can compare sets without sending them.
func (ranges Ranges) ComputeDigest() uint64 {
	encoded := make([]byte, 0, 16*len(ranges))
	for _, r := range ranges {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(r.Start))
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(r.Count))
	}
	return xxh3.Hash(encoded)
}

// IterateBlocks yields each block's position within the set and its index within the shard.
func (ranges Ranges) IterateBlocks(yield func(position int, blockIndex int64) bool) {
	position := 0
	for _, r := range ranges {
		for blockIndex := r.Start; blockIndex < r.GetEnd(); blockIndex++ {
			if !yield(position, blockIndex) {
				return
			}
			position++
		}
	}
}
