package shard

import (
	"cmp"
	"slices"
	"sort"
)

// RowSet holds blocks of a volume by the number of data slots that their rows use. No block is in two entries.
type RowSet map[int]Ranges

// CountBlocks returns the number of blocks per shard.
func (rows RowSet) CountBlocks() (blockCount int64) {
	for _, ranges := range rows {
		blockCount += ranges.CountBlocks()
	}
	return blockCount
}

// GetRanges returns all blocks of the set, coalesced.
func (rows RowSet) GetRanges() Ranges {
	var unsorted Ranges
	for _, ranges := range rows {
		unsorted = append(unsorted, ranges...)
	}
	return coalesceRanges(unsorted)
}

// coalesceRanges sorts disjoint ranges in place.
func coalesceRanges(unsorted Ranges) (coalesced Ranges) {
	slices.SortFunc(unsorted, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, blocks := range unsorted {
		coalesced = coalesced.AppendRange(blocks)
	}
	return coalesced
}

// AddRanges returns the union of two sets, and changes neither.
func (ranges Ranges) AddRanges(other Ranges) Ranges {
	return coalesceRanges(slices.Concat(ranges, other.SubtractRanges(ranges)))
}

// IntersectRanges returns the blocks that are in both sets.
func (ranges Ranges) IntersectRanges(other Ranges) Ranges {
	return ranges.SubtractRanges(ranges.SubtractRanges(other))
}

// selectSpan returns the first maxBlocks blocks of the set within span.
func (ranges Ranges) selectSpan(span Range, maxBlocks int64) (selected Ranges) {
	for _, blocks := range ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].GetEnd() > span.Start }):] {
		start := max(blocks.Start, span.Start)
		count := min(blocks.GetEnd()-start, span.GetEnd()-start, maxBlocks)
		if count <= 0 {
			break
		}
		selected, maxBlocks = selected.AppendRange(Range{Start: start, Count: count}), maxBlocks-count
	}
	return selected
}

func (rows RowSet) selectPrefixes(span Range, maxBlocks int64) RowSet {
	selected := RowSet{}
	for usedSlots, ranges := range rows {
		if part := ranges.selectSpan(span, maxBlocks); len(part) > 0 {
			selected[usedSlots] = part
		}
	}
	return selected
}

// SelectSpan returns the blocks of the set within span. The result has no empty entry.
func (rows RowSet) SelectSpan(span Range) RowSet { return rows.selectPrefixes(span, span.Count) }

// FindEnd returns the end of the longest prefix of span that holds at most blockCount blocks of the set. For a
// blockCount of 0 that prefix is empty.
func (rows RowSet) FindEnd(span Range, blockCount int64) int64 {
	if blockCount == 0 {
		return span.Start
	}
	if _, tail := rows.selectPrefixes(span, blockCount+1).GetRanges().SplitAt(blockCount); len(tail) > 0 {
		return tail[0].Start
	}
	return span.GetEnd()
}
