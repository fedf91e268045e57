package shard

// SubtractRanges returns the blocks of the set that are not in other. The result has no empty entry.
func (rows RowSet) SubtractRanges(other Ranges) RowSet {
	difference := RowSet{}
	for usedSlots, ranges := range rows {
		if remaining := ranges.SubtractRanges(other); len(remaining) > 0 {
			difference[usedSlots] = remaining
		}
	}
	return difference
}

// IntersectRanges returns the blocks of the set that are in other. The result has no empty entry.
func (rows RowSet) IntersectRanges(other Ranges) RowSet {
	return rows.SubtractRanges(rows.GetRanges().SubtractRanges(other))
}
