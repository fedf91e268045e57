package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/qos"
)

// Direction is that of bytes on a node's link.
type Direction uint8

// The directions.
const (
	Sent Direction = iota
	Received
	DirectionCount
)

// Lease scales the cap and the pace of one class and direction on a link that several nodes share. All factors are
// positive multiples of the cap of SetLimit.
type Lease struct {
	// Factor applies until EndTime, and BaseFactor afterwards. No burst starts under a factor that has ended, even if
	// the process was paused.
	Factor, BaseFactor float64
	EndTime            time.Time
	// LinkFactor is the cap of the whole link.
	LinkFactor float64
}

var noLease = Lease{Factor: 1, BaseFactor: 1, LinkFactor: 1}

// GetFactor returns the factor that applies at now.
func (lease Lease) GetFactor(now time.Time) float64 {
	if now.Before(lease.EndTime) {
		return lease.Factor
	}
	return lease.BaseFactor
}

// Load describes one class and direction. All fields are 0 without a cap.
type Load struct {
	// Used is what the class has moved in the last second or is about to, and Control is what it leaves to the
	// control class. Both are multiples of the cap of SetLimit.
	Used, Control float64
	// WaitTime is the sum of all waits of transfers for the cap or the pace.
	WaitTime time.Duration
}

func (meter *Meter) getDirection(class qos.Class, direction Direction) *directionMeter {
	if direction == Sent {
		return &meter.classes[class].sent
	}
	return &meter.classes[class].received
}

// SetLease replaces the previous lease. It applies to qos.ThrottledClasses only.
func (meter *Meter) SetLease(class qos.Class, direction Direction, lease Lease) {
	limiter := meter.ensureLimiter(class, direction)
	limiter.updateRates(func() { limiter.lease = lease })
}

// MeasureLoad applies to qos.ThrottledClasses only.
func (meter *Meter) MeasureLoad(class qos.Class, direction Direction) Load {
	limiter := meter.ensureLimiter(class, direction)
	limiter.mutex.Lock()
	capRate := float64(limiter.capRate)
	limiter.mutex.Unlock()
	if capRate == 0 {
		return Load{}
	}
	usedBytes, controlBytes := limiter.window.measureLoad()
	return Load{float64(usedBytes) / (1 - headroomShare) / capRate, float64(controlBytes) / capRate, limiter.waits.getTotal()}
}

// WatchDemand returns a channel that gets a signal whenever a transfer under a cap asks for its turn. It replaces the
// channel of an earlier call.
func (meter *Meter) WatchDemand() <-chan struct{} {
	signals := make(chan struct{}, 1)
	meter.demand.Store(&signals)
	return signals
}

// waitMeter sums the durations of waits, including those that have not ended.
type waitMeter struct {
	// signals may be nil, or hold nil.
	signals *atomic.Pointer[chan struct{}]

	mutex       sync.Mutex
	waiterCount int
	// total was the sum at updatedAt.
	total     time.Duration
	updatedAt time.Time
}

func (waits *waitMeter) startWait() (endWait func()) {
	waits.addWaiters(1)
	if waits.signals != nil {
		if signals := waits.signals.Load(); signals != nil {
			sendSignal(*signals)
		}
	}
	return func() { waits.addWaiters(-1) }
}

func (waits *waitMeter) getTotal() time.Duration { return waits.addWaiters(0) }

func (waits *waitMeter) addWaiters(count int) (total time.Duration) {
	waits.mutex.Lock()
	defer waits.mutex.Unlock()
	now := time.Now()
	waits.total += time.Duration(waits.waiterCount) * now.Sub(waits.updatedAt)
	waits.waiterCount += count
	waits.updatedAt = now
	return waits.total
}
