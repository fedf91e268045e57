package tablet

import (
	"time"

	"restripe/internal/tablet/replica"
)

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

// starvationMeter stretches timeouts while ticks are late: the silence of a peer is then likely to be
// a delay in this process, and an election would only add load.
type starvationMeter struct {
	remainingHold time.Duration
	heldTickCount int
}

// recordTick reports whether the tick must not count toward timeouts.
func (meter *starvationMeter) recordTick(lateness time.Duration) (isHeld bool) {
	if lateness >= minTickLateness {
		meter.remainingHold = min(meter.remainingHold+latenessFactor*min(lateness, maxTickLateness), maxTimeoutHold)
	}
	if meter.remainingHold < replica.TickInterval || meter.heldTickCount == maxTimeoutStretch-1 {
		meter.heldTickCount = 0
		return false
	}
	meter.remainingHold -= replica.TickInterval
	meter.heldTickCount++
	return true
}

// runTicker ticks all replicas together, so that their heartbeats share requests.
func (host *Host) runTicker() {
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	var meter starvationMeter
	for tickNumber := 0; ; tickNumber++ {
		select {
		case <-host.ctx.Done():
			return
		case dueAt := <-ticker.C:
			lateness := time.Since(dueAt)
			host.areTimeoutsHeld.Store(meter.recordTick(lateness))
			host.loadMeter.recordDelay(max(lateness, host.syncer.takeLongestDuration()), replica.TickInterval)
		}
		for _, d := range host.listDrivers() {
			if d.isIdle.Load() && tickNumber%replica.IdleTickFactor != 0 {
				d.skippedTickCount.Add(1)
			} else {
				d.requestTick()
			}
		}
	}
}
