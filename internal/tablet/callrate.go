package tablet

import (
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/tablet/replica"
)

const (
	callSampleTicks = 10
	// callSampleWindow is the time constant of a rate in samples, and the age from which a leader may move because of
	// it.
	callSampleWindow = 60
	// minBusyCallRate is the number of calls per second below which a leader's load counts as negligible.
	minBusyCallRate = 200
	// maxSuccessorShare bounds the successor's rate after a handover for load, relative to its predecessor's before.
	maxSuccessorShare = 0.75
)

// callMeter measures the calls that one leader serves. It is safe for concurrent use.
type callMeter struct {
	callCount atomic.Int64

	mutex sync.Mutex
	// perSecond is a plain mean until sampleCount reaches callSampleWindow, so that a new leader's host soon has its
	// load.
	perSecond   float64
	sampleCount int
}

// takeSample runs every callSampleTicks.
func (meter *callMeter) takeSample() {
	const interval time.Duration = callSampleTicks * replica.TickInterval
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.sampleCount = min(meter.sampleCount+1, callSampleWindow)
	sample := float64(meter.callCount.Swap(0)) / interval.Seconds()
	meter.perSecond += (sample - meter.perSecond) / float64(meter.sampleCount)
}

func (meter *callMeter) getRate() (perSecond float64, isSettled bool) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	return meter.perSecond, meter.sampleCount == callSampleWindow
}

// shouldMoveLeader reports whether a leader with the calls of meter moves from the host of load to that of other. A
// busy leader moves only if that evens out the calls, and any other if it evens out the leader counts. The calls move
// with the leader and are counted on its successor, so under constant rates the handovers end.
func (load hostLoad) shouldMoveLeader(meter *callMeter, other hostLoad) bool {
	rate, isSettled := meter.getRate()
	if rate < minBusyCallRate {
		return load.isBusierThan(other)
	}
	if other.HealthyDuration < recoveryDuration || !isSettled {
		return false
	}
	nextRate := other.CallRate + rate
	return nextRate <= maxSuccessorShare*load.CallRate || load.isBusierThan(other) && nextRate < load.CallRate
}
