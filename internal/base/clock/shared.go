package clock

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// MaxSkew is the greatest difference at which two wall clocks agree.
const MaxSkew = 5 * time.Second

// MaxLag is how far a time may be behind another machine's before it counts as that of a machine that has been
// suspended.
const MaxLag = 100 * time.Millisecond

// Reading is the wall time of some machine, which that machine has read between SentAt and ReceivedAt. Those two are
// results of time.Now in this process, and only their monotonic parts are used.
type Reading struct {
	WallTime           time.Time
	SentAt, ReceivedAt time.Time
	// Machine is 0 if it is unknown.
	Machine MachineID
}

// ReadWallClock returns a reading of this machine's wall clock, which may be wrong.
func ReadWallClock() Reading {
	now := time.Now()
	exitIfOutOfRange(now)
	return Reading{WallTime: now.UTC(), SentAt: now, ReceivedAt: now, Machine: GetMachineID()}
}

// getOffset returns the least difference between the clock that was read and reference that the round trip cannot
// explain. It is 0 for equal clocks, however slow the reply was. reference is an exact reading.
func (reading Reading) getOffset(reference Reading) time.Duration {
	exitIfOutOfRange(reading.SentAt, reading.ReceivedAt)
	earliest := reference.WallTime.Add(reading.SentAt.Sub(reference.ReceivedAt))
	latest := reference.WallTime.Add(reading.ReceivedAt.Sub(reference.ReceivedAt))
	switch {
	case reading.WallTime.Before(earliest):
		return reading.WallTime.Sub(earliest)
	case reading.WallTime.After(latest):
		return reading.WallTime.Sub(latest)
	}
	return 0
}

// Shared is a process's copy of the cluster time, which is the source of every time that is stored, returned to a
// client, or compared with such a time. It advances with the monotonic clock, so a step of the local wall clock does
// not move it. It is safe for concurrent use.
type Shared struct {
	// isSet is closed by the first correction. Until then the clock has no time.
	isSet            chan struct{}
	forwardStepCount atomic.Uint64

	mutex sync.Mutex
	// anchor is the cluster time at the latest correction. It is zero until isSet is closed.
	anchor Reading
	// lastTime is the latest result of GetTime. Each result exceeds it, unless a correction goes back by more than
	// MaxSkew.
	lastTime time.Time
	// disputedAt is the monotonic time since which every reading has been more than MaxLag behind, or zero.
	disputedAt time.Time
}

// NewShared returns a clock without a time.
func NewShared() *Shared { return &Shared{isSet: make(chan struct{})} }

// GetTime returns the cluster time in UTC, or the zero time if the clock has none yet. A clock never loses its time.
func (shared *Shared) GetTime() time.Time {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if !shared.HasTime() {
		return time.Time{}
	}
	now := shared.anchor.WallTime.Add(time.Since(shared.anchor.ReceivedAt))
	if !now.After(shared.lastTime) && shared.lastTime.Sub(now) <= MaxSkew {
		now = shared.lastTime.Add(time.Nanosecond)
	}
	shared.lastTime = now
	return now
}

// HasTime reports whether the clock has been set.
func (shared *Shared) HasTime() bool {
	select {
	case <-shared.isSet:
		return true
	default:
		return false
	}
}

// WaitForTime is GetTime once the clock has a time.
func (shared *Shared) WaitForTime(ctx context.Context) (time.Time, error) {
	select {
	case <-shared.isSet:
		return shared.GetTime(), nil
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}

// GetSkew returns how far the clock of reading is ahead of the cluster time, or 0 if this clock has no time.
func (shared *Shared) GetSkew(reading Reading) time.Duration {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if !shared.HasTime() {
		return 0
	}
	return reading.getOffset(shared.anchor)
}

// ApplyReading corrects the clock by the least amount that makes it agree with a reading of another Shared clock.
// That clock is behind if its machine has just resumed from a suspension. So readings that would move the time back by
// more than MaxLag count only after they have persisted for MaxSkew, which is longer than that machine takes to correct
// its time.
func (shared *Shared) ApplyReading(reading Reading) {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	reference := shared.getReference()
	offset := reading.getOffset(reference)
	if shared.HasTime() && offset < -MaxLag {
		shared.disputedAt = cmp.Or(shared.disputedAt, reading.ReceivedAt)
		if reading.ReceivedAt.Sub(shared.disputedAt) < MaxSkew {
			return
		}
	}
	if shared.HasTime() && offset > MaxLag {
		shared.forwardStepCount.Add(1)
	}
	shared.disputedAt = time.Time{}
	shared.setAnchor(reference, offset)
}

// CountForwardSteps returns how often ApplyReading has found the clock more than MaxLag behind.
func (shared *Shared) CountForwardSteps() uint64 { return shared.forwardStepCount.Load() }

// getReference returns the reading against which offsets are measured. It requires the mutex, as does setAnchor.
func (shared *Shared) getReference() Reading {
	if shared.HasTime() {
		return shared.anchor
	}
	return ReadWallClock()
}

func (shared *Shared) setAnchor(reference Reading, offset time.Duration) {
	shared.anchor = reference
	shared.anchor.WallTime = reference.WallTime.Add(offset)
	if !shared.HasTime() {
		close(shared.isSet)
	}
}
