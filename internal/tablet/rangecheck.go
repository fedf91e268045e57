package tablet

import (
	"bytes"
	"context"
	"slices"
	"sync"
)

// rangeCheck is a precondition that the leader evaluates itself, for reads that would conflict too often as conditions.
type rangeCheck struct {
	start, end []byte
	holds      func(Reader) bool
	// isReleased is closed when the check has failed, or its command has been applied.
	isReleased chan struct{}
}

// GetUnconditionalReader reads the transaction's snapshot without adding conditions. What it returns may have changed
// by the time of the commit.
func (transaction *Transaction) GetUnconditionalReader() Reader { return transaction.reader }

// SetRangeCheck makes the transaction run again unless holds accepts the latest state just before the commit. From then
// until the commit, no other transaction with a check on an overlapping range commits. A transaction has at most one
// check.
func (transaction *Transaction) SetRangeCheck(start, end []byte, holds func(Reader) bool) {
	transaction.rangeCheck = &rangeCheck{
		start:      bytes.Clone(start),
		end:        bytes.Clone(end),
		holds:      holds,
		isReleased: make(chan struct{}),
	}
}

// rangeLocks belongs to one Leader. That suffices, because a leadership starts after all earlier commands have been
// applied.
type rangeLocks struct {
	mutex sync.Mutex
	// holders have disjoint ranges.
	holders []*rangeCheck
}

// tryAcquireRange returns the holder of an overlapping range, or else makes check a holder.
func (locks *rangeLocks) tryAcquireRange(check *rangeCheck) (overlapping *rangeCheck) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, holder := range locks.holders {
		if bytes.Compare(holder.start, check.end) < 0 && bytes.Compare(check.start, holder.end) < 0 {
			return holder
		}
	}
	locks.holders = append(locks.holders, check)
	return nil
}

func (locks *rangeLocks) releaseRange(check *rangeCheck) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	locks.holders = slices.DeleteFunc(locks.holders, func(holder *rangeCheck) bool { return holder == check })
	close(check.isReleased)
}

// runRangeCheck accepts a nil check. If isValid, the caller must call release once its command has been applied, or
// cannot be.
func (leader *Leader) runRangeCheck(ctx context.Context, check *rangeCheck) (isValid bool, release func(), err error) {
	if check == nil {
		return true, func() {}, nil
	}
	for holder := leader.ranges.tryAcquireRange(check); holder != nil; holder = leader.ranges.tryAcquireRange(check) {
		if _, err := awaitResult(ctx, leader, holder.isReleased); err != nil {
			return false, nil, err
		}
	}
	release = func() { leader.ranges.releaseRange(check) }
	if err := leader.readState(func(reader *stateReader) { isValid = check.holds(reader) }); err != nil || !isValid {
		release()
		return false, nil, err
	}
	return true, release, nil
}
