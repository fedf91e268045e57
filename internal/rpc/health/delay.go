package health

import (
	"math"
	"sync"
	"time"
)

const (
	// delayHalfLife lets the estimate fall while no probes run.
	delayHalfLife = 5 * time.Second
	// delaySampleWindow is the time constant of the estimate, in samples.
	delaySampleWindow = 4
	// A timeout of the client class is at least clientDelayFactor times the estimate, and any other one
	// backgroundDelayFactor times.
	clientDelayFactor     = 4
	backgroundDelayFactor = 16
	maxDelaySample        = 2 * time.Second
)

// delayEstimate is the recent round trip of answered probes. An overload raises it, and a partition does not. Timeouts
// grow with it, because probes that an overload causes would otherwise prolong that overload.
type delayEstimate struct {
	mutex sync.Mutex
	// delay is the estimate at updatedAt.
	delay     time.Duration
	updatedAt time.Time
}

func (estimate *delayEstimate) addSample(roundTrip time.Duration) {
	estimate.mutex.Lock()
	defer estimate.mutex.Unlock()
	delay := estimate.getDelayLocked()
	estimate.delay, estimate.updatedAt = delay+(min(roundTrip, maxDelaySample)-delay)/delaySampleWindow, time.Now()
}

func (estimate *delayEstimate) getDelayLocked() time.Duration {
	return time.Duration(
		float64(estimate.delay) * math.Exp2(-float64(time.Since(estimate.updatedAt))/float64(delayHalfLife)),
	)
}

// extendTimeout returns timeout, or factor times the estimate if that is longer.
func (estimate *delayEstimate) extendTimeout(timeout, factor time.Duration) time.Duration {
	estimate.mutex.Lock()
	defer estimate.mutex.Unlock()
	return max(timeout, factor*estimate.getDelayLocked())
}
