package erasure

// AccessBound is the published minimum of whole chunks that a conversion of one full row reads and writes.
type AccessBound struct {
	DiskRead  int `json:"disk_read"`
	DiskWrite int `json:"disk_write"`
}

// GetAccessBound returns the bound of Maturana, Mukka and Rashmi (arXiv 2006.03042) for linear MDS codes between two
// valid profiles. Its model writes all new parity unless the data count is unchanged, so the Nested basis can be below
// it.
func (code Code) GetAccessBound(from, to Profile) AccessBound {
	finalStripeCount := code.DataSlots / to.DataCount
	if from.DataCount == to.DataCount {
		if to.ParityCount <= from.ParityCount {
			return AccessBound{}
		}
		return AccessBound{DiskRead: code.DataSlots, DiskWrite: finalStripeCount * (to.ParityCount - from.ParityCount)}
	}
	bound := AccessBound{DiskRead: code.DataSlots, DiskWrite: finalStripeCount * to.ParityCount}
	if from.ParityCount < to.ParityCount || to.ParityCount >= min(from.DataCount, to.DataCount) {
		return bound
	}
	// A group is the least number of data slots that both profiles divide into whole stripes.
	groupSize := from.DataCount
	for groupSize%to.DataCount != 0 {
		groupSize += from.DataCount
	}
	initialCount, finalCount := groupSize/from.DataCount, groupSize/to.DataCount
	groupReads := initialCount*to.ParityCount + initialCount%finalCount*(from.DataCount-max(to.DataCount%from.DataCount, to.ParityCount))
	bound.DiskRead = code.DataSlots / groupSize * groupReads
	return bound
}
