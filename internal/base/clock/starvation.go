package clock

import "time"

// TickInterval is the period of the ticks that a StarvationMeter takes.
const TickInterval = 100 * time.Millisecond

const (
	// minTickLateness is the scheduling delay from which the process counts as starved of CPU.
	minTickLateness = 50 * time.Millisecond
	// maxTickLateness keeps a process that resumes from a pause from delaying the next election.
	maxTickLateness = 100 * time.Millisecond
	// latenessFactor allows for messages, which pass through more goroutines than a tick does.
	latenessFactor = 2
	maxTimeoutHold = time.Second
	// maxTimeoutStretch is the factor by which timeouts grow at most.
	maxTimeoutStretch = 4
)

// GetStarvationHold returns how long a process counts as starved of CPU after a timer has fired lateness too late.
func GetStarvationHold(lateness time.Duration) time.Duration {
	if lateness < minTickLateness {
		return 0
	}
	return min(maxTimeoutStretch*lateness, maxTimeoutHold)
}

// StarvationMeter stretches timeouts while ticks are late: a missing answer of a peer is then likely to be
// a delay in this process, and acting on it would only add load.
type StarvationMeter struct {
	remainingHold time.Duration
	heldTickCount int
}

// RecordTick reports whether the tick must not count toward timeouts.
func (meter *StarvationMeter) RecordTick(lateness time.Duration) (isHeld bool) {
	if lateness >= minTickLateness {
		meter.remainingHold = min(meter.remainingHold+latenessFactor*min(lateness, maxTickLateness), maxTimeoutHold)
	}
	if meter.remainingHold < TickInterval || meter.heldTickCount == maxTimeoutStretch-1 {
		meter.heldTickCount = 0
		return false
	}
	meter.remainingHold -= TickInterval
	meter.heldTickCount++
	return true
}
