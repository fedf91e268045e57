package rpc

import (
	"math"
	"slices"
	"time"

	"restripe/internal/base/qos"
)

// maxSharedRetryDelay bounds the wait for room in a SharedLimiter, whose pending bursts can end at any time.
const maxSharedRetryDelay = 100 * time.Millisecond

// Direction is that of bytes on a node's link.
type Direction uint8

// The directions.
const (
	Sent Direction = iota
	Received
	DirectionCount
)

// SharedLink reaches the SharedLimiter of one class and direction. Its methods may be called concurrently.
type SharedLink interface {
	// TakeTurn pays for a burst, and returns how long it has to wait.
	TakeTurn(byteCount int) time.Duration
	// TakeDialTurn pays for a handshake, and returns how long it has to wait.
	TakeDialTurn() time.Duration
	// TryReserve either calls addReservation, before any further TakeLoad, or returns when to try again.
	TryReserve(byteCount int, addReservation func()) time.Duration
}

// Share replaces the cap of one class and direction on a link that several nodes share. Its factors are positive
// multiples of the cap of SetLimit.
type Share struct {
	// OwnFactor applies while Link is nil.
	OwnFactor float64
	// Link admits the bursts under the cap of LinkFactor. The pace of SetRate is then multiplied by PaceFactor.
	Link                   SharedLink
	LinkFactor, PaceFactor float64
}

// Load is what one class and direction of a node adds to a SharedLimiter. All sizes are bytes at the wire.
type Load struct {
	_ struct{} `cbor:",toarray"`
	// CapRate is that of SetLimit.
	CapRate int64
	// PendingBytes are reserved, and not known to have crossed. ControlBytes are the control class's in the last
	// second.
	PendingBytes, ControlBytes int
	// Crossings and ChargedBytes have not been in an earlier load. ChargedBytes have crossed without a turn.
	Crossings    []Crossing
	ChargedBytes int
}

// Crossing is a number of bytes that count against a cap for a further Lifetime.
type Crossing struct {
	_         struct{} `cbor:",toarray"`
	ByteCount int
	Lifetime  time.Duration
}

func (meter *Meter) getDirection(class qos.Class, direction Direction) *directionMeter {
	if direction == Sent {
		return &meter.classes[class].sent
	}
	return &meter.classes[class].received
}

// SetShare replaces the previous share. It applies to qos.ThrottledClasses only.
func (meter *Meter) SetShare(class qos.Class, direction Direction, share Share) {
	limiter := meter.ensureLimiter(class, direction)
	limiter.updateRates(func() { limiter.share = share })
}

// TakeLoad applies to qos.ThrottledClasses only. Once it has been called, the meter keeps crossings until the next
// call. With isComplete, the load repeats all crossings that still count.
func (meter *Meter) TakeLoad(class qos.Class, direction Direction, isComplete bool) Load {
	limiter := meter.ensureLimiter(class, direction)
	limiter.mutex.Lock()
	load := Load{CapRate: limiter.capRate, ChargedBytes: int(limiter.chargedBytes.Swap(0))}
	limiter.mutex.Unlock()

	window := &limiter.window
	window.mutex.Lock()
	defer window.mutex.Unlock()
	now := time.Now()
	window.updatePendingLocked(now)
	window.dropExpiredLocked(now)
	load.ControlBytes = window.control.countLastSecond(now)
	for _, reserved := range window.pending {
		load.PendingBytes += reserved.byteCount
	}
	if isComplete {
		window.unreported, load.ChargedBytes = slices.Clone(window.crossed), 0
	}
	for _, crossed := range window.unreported {
		crossing := Crossing{ByteCount: crossed.byteCount, Lifetime: crossed.expiresAt.Sub(now)}
		load.Crossings = append(load.Crossings, crossing)
	}
	window.isShared, window.unreported = true, window.unreported[:0]
	return load
}

// SharedLimiter paces and caps one class and direction of all nodes on a link. It never blocks, and is not safe for
// concurrent use. The zero value admits everything.
type SharedLimiter struct {
	// window holds only the bytes that have crossed.
	window slidingWindow
	// burstCapacity is the part of the window that the control class leaves, and burstRate that of the turns.
	burstCapacity int
	burstRate     float64
	// paidUntil is when the turns and the charged bytes so far will have been paid for.
	paidUntil time.Time
	// capRate is that of SetCap, and nextDialTime the earliest start of the next handshake.
	capRate      int64
	nextDialTime time.Time
}

// SetCap takes the sums over the nodes of Load.CapRate and Load.ControlBytes.
func (limiter *SharedLimiter) SetCap(capRate int64, controlBytes int) {
	previousRate, capacity := limiter.burstRate, int(math.Ceil(getWindowBytes(float64(capRate))))
	limiter.capRate = capRate
	limiter.window.setCapacity(capacity)
	limiter.burstCapacity = capacity - predictControlBytes(controlBytes, capacity)
	limiter.burstRate, _ = getBurstRate(float64(limiter.burstCapacity))
	if debt := time.Until(limiter.paidUntil); debt > 0 && limiter.burstRate > previousRate {
		limiter.paidUntil = time.Now().Add(time.Duration(float64(debt) * previousRate / limiter.burstRate))
	}
}

// AddLoad counts the crossings and the charged bytes of load.
func (limiter *SharedLimiter) AddLoad(load Load) {
	now := time.Now()
	for _, crossing := range load.Crossings {
		limiter.window.addBytesLocked(crossing.ByteCount, now.Add(min(crossing.Lifetime, time.Second)-time.Second))
	}
	limiter.TakeTurn(load.ChargedBytes)
}

// TakeTurn pays for a burst, and returns how long it has to wait.
func (limiter *SharedLimiter) TakeTurn(byteCount int) time.Duration {
	if limiter.burstRate == 0 {
		return 0
	}
	now := time.Now()
	turnTime := slices.MaxFunc([]time.Time{limiter.paidUntil, now.Add(-bucketDepth)}, time.Time.Compare)
	limiter.paidUntil = turnTime.Add(time.Duration(float64(byteCount) / limiter.burstRate * float64(time.Second)))
	return max(0, turnTime.Sub(now))
}

// TakeDialTurn pays for a handshake of class, and returns how long it has to wait.
func (limiter *SharedLimiter) TakeDialTurn(class qos.Class) time.Duration {
	now := time.Now()
	delay := max(0, limiter.nextDialTime.Sub(now))
	interval := time.Duration(float64(time.Second) / getDialRate(class, float64(limiter.capRate)))
	limiter.nextDialTime = now.Add(delay + interval)
	return delay
}

// GetRetryDelay returns 0 if a burst of byteCount fits beside the pending bytes of all nodes.
func (limiter *SharedLimiter) GetRetryDelay(byteCount, pendingBytes int) time.Duration {
	window, now := &limiter.window, time.Now()
	window.dropExpiredLocked(now)
	occupiedBytes := window.countedBytes + int(window.drainingBytes) + pendingBytes
	missingBytes := occupiedBytes + byteCount - limiter.burstCapacity
	// An empty window admits any burst, so that a cap below the smallest one makes progress.
	if window.capacity == 0 || missingBytes <= 0 || occupiedBytes < minBurstBytes/2 {
		return 0
	}
	return min(window.getDrainTimeLocked(now, missingBytes).Sub(now), maxSharedRetryDelay)
}
