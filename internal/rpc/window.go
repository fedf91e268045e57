package rpc

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// departurePollInterval is how often a full window asks about bursts that the kernel has had for over a second.
const departurePollInterval = 50 * time.Millisecond

// The bursts that a stall has held back cross together. At the rate of the cap, they would never drain while later
// bursts expire at that rate. If they left the window at once, the waiting bursts would cross together again. For
// stallRecoveryDuration after a stall, the draining bytes therefore also decay exponentially, with stallDecayTime.
// The bound on each second still holds. See journal/bugs/f730-throughput-after-a-stall.md.
const (
	stallRecoveryDuration = 2 * time.Second
	stallDecayTime        = 100 * time.Millisecond
)

// slidingWindow bounds the rate at the wire in any period of at least a second. A burst is counted from before it is
// sent until one second after it has crossed, so all bursts that cross within a second are counted at the end of that
// second. It then drains from the window at the rate of the cap, so a longer period holds no more than the cap allows
// for its further time. See journal/cap-accounting.md.
type slidingWindow struct {
	turn turnQueue
	// changed wakes the first waiter after the capacity has grown.
	changed chan struct{}

	mutex sync.Mutex
	// capacity is 0 for a window that admits everything.
	capacity int
	// countedBytes is the sum of the byte counts of pending and crossed.
	countedBytes int
	// pending holds the bursts that are not known to have crossed.
	pending []*reservation
	// crossed is sorted by expiry.
	crossed []crossedBytes
	// drainingBytes had expired, but not yet drained, at drainedAt.
	drainingBytes float64
	drainedAt     time.Time
	// stalledAt is when a credit or a burst last arrived later than minCreditLifetime.
	stalledAt time.Time
	// control measures the node's control class in the same direction.
	control recentBytes
	// unreported holds, while isShared, the additions to crossed since the last takeLoad.
	isShared   bool
	unreported []crossedBytes
}

// reservation is a burst in a window. The window's mutex protects its fields.
type reservation struct {
	byteCount  int
	reservedAt time.Time
	// A receiver drops a burst that has not come by expiresAt. The zero value means never.
	expiresAt time.Time
	// getDeparture is set at writtenAt, when the sender's kernel has the whole burst. It returns a time at or
	// after which no byte of the burst has been sent, or false if some may still be.
	getDeparture func() (time.Time, bool)
	writtenAt    time.Time
}

type crossedBytes struct {
	expiresAt time.Time
	byteCount int
}

func (window *slidingWindow) setCapacity(capacity int) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if capacity == 0 || capacity > window.capacity {
		sendSignal(window.changed)
	}
	window.capacity = capacity
}

// reserveBytes calls tryReserve, in turn with other callers, until that returns a reservation instead of a delay.
// isDelayed says that it has waited.
func (window *slidingWindow) reserveBytes(
	ctx context.Context, tryReserve func() (*reservation, time.Duration),
) (reserved *reservation, isDelayed bool, err error) {
	isDelayed = len(window.turn) > 0
	if err := window.turn.acquireTurn(ctx); err != nil {
		return nil, false, err
	}
	defer window.turn.releaseTurn()
	for {
		reserved, delay := tryReserve()
		if reserved != nil {
			return reserved, isDelayed, nil
		}
		isDelayed = true
		select {
		case <-time.After(delay):
		case <-window.changed:
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

// tryReserveBytes returns a reservation, or else a delay before which it is unlikely to fit. It cuts a burst to as
// little as half of maxBytes rather than wait for another to expire, and to fit twice into the window.
func (window *slidingWindow) tryReserveBytes(maxBytes int) (*reservation, time.Duration) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	now := time.Now()
	window.updatePendingLocked(now)
	window.dropExpiredLocked(now)
	if window.capacity == 0 {
		return window.addReservationLocked(maxBytes), 0
	}
	burstCapacity := window.capacity - predictControlBytes(window.control.countLastSecond(now), window.capacity)
	byteCount := min(maxBytes, max(minBurstBytes, burstCapacity/2))
	if remainder := burstCapacity - window.countedBytes; remainder >= max(minBurstBytes, maxBytes/2) {
		byteCount = min(byteCount, remainder)
	}
	missingBytes := window.countedBytes + int(window.drainingBytes) + byteCount - burstCapacity
	// The test for half of the smallest burst lets a cap below that size make progress.
	if missingBytes > 0 && (burstCapacity >= byteCount || window.countedBytes >= minBurstBytes/2) {
		return nil, window.getRetryTimeLocked(now, missingBytes).Sub(now)
	}
	return window.addReservationLocked(byteCount), 0
}

func (window *slidingWindow) addReservationLocked(byteCount int) *reservation {
	reserved := &reservation{byteCount: byteCount, reservedAt: time.Now()}
	window.pending = append(window.pending, reserved)
	window.countedBytes += byteCount
	return reserved
}

func (window *slidingWindow) getRetryTimeLocked(now time.Time, missingBytes int) time.Time {
	retryTime := window.getDrainTimeLocked(now, missingBytes)
	for _, reserved := range window.pending {
		expiresAt := reserved.expiresAt
		if reserved.getDeparture != nil {
			expiresAt = reserved.writtenAt.Add(time.Second)
			if !expiresAt.After(now) {
				expiresAt = now.Add(departurePollInterval)
			}
		}
		if !expiresAt.IsZero() && expiresAt.Before(retryTime) {
			retryTime = expiresAt
		}
	}
	return retryTime
}

// getDrainTimeLocked returns when missingBytes will have drained, and at the latest a second from now.
func (window *slidingWindow) getDrainTimeLocked(now time.Time, missingBytes int) time.Time {
	latestTime, drainTime := now.Add(time.Second), now
	bytesPerSecond := float64(window.capacity)
	if window.isRecoveringLocked(now) {
		// The decay slows down, so the result can be early. The caller then asks again.
		bytesPerSecond += window.drainingBytes / stallDecayTime.Seconds()
	}
	drain := func(byteCount int) {
		byteCount = min(byteCount, missingBytes)
		missingBytes -= byteCount
		drainTime = drainTime.Add(time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second)))
	}
	drain(int(window.drainingBytes))
	for _, crossed := range window.crossed {
		if missingBytes == 0 {
			break
		}
		if drainTime.Before(crossed.expiresAt) {
			drainTime = crossed.expiresAt
		}
		drain(crossed.byteCount)
	}
	if missingBytes > 0 || drainTime.After(latestTime) {
		return latestTime
	}
	return drainTime.Add(time.Microsecond)
}

// pollDepartures must precede a write to a connection with a pending burst, or that write counts as its departure.
func (window *slidingWindow) pollDepartures() {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.updatePendingLocked(time.Now())
}

func (window *slidingWindow) updatePendingLocked(now time.Time) {
	window.pending = slices.DeleteFunc(window.pending, func(reserved *reservation) bool {
		isOver := !reserved.expiresAt.IsZero() && !now.Before(reserved.expiresAt)
		if reserved.getDeparture != nil {
			var departureTime time.Time
			if departureTime, isOver = reserved.getDeparture(); isOver {
				window.addCrossedBurstLocked(reserved, reserved.byteCount, departureTime)
			}
		}
		if isOver {
			window.countedBytes -= reserved.byteCount
		}
		return isOver
	})
}

// keepUntil makes a reservation expire, at expiresAt unless it already has a later expiry.
func (window *slidingWindow) keepUntil(reserved *reservation, expiresAt time.Time) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if expiresAt.After(reserved.expiresAt) {
		reserved.expiresAt = expiresAt
	}
}

// watchDeparture leaves a reservation to the window, which ends it once getDeparture succeeds.
func (window *slidingWindow) watchDeparture(reserved *reservation, getDeparture func() (time.Time, bool)) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	reserved.getDeparture, reserved.writtenAt = getDeparture, time.Now()
}

// finishReservation replaces a reservation, which may have expired, with byteCount bytes that have crossed by now.
func (window *slidingWindow) finishReservation(reserved *reservation, byteCount int) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if index := slices.Index(window.pending, reserved); index >= 0 {
		window.pending = slices.Delete(window.pending, index, index+1)
		window.countedBytes -= reserved.byteCount
	}
	window.addCrossedBurstLocked(reserved, byteCount, time.Now())
}

func (window *slidingWindow) addCrossedBurstLocked(reserved *reservation, byteCount int, crossedAt time.Time) {
	if byteCount > 0 && crossedAt.Sub(reserved.reservedAt) > minCreditLifetime {
		window.stalledAt = time.Now()
	}
	window.addBytesLocked(byteCount, crossedAt)
}

func (window *slidingWindow) recordStall() {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.stalledAt = time.Now()
}

// addBytes counts bytes that have just crossed without a reservation.
func (window *slidingWindow) addBytes(byteCount int) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.addBytesLocked(byteCount, time.Now())
}

func (window *slidingWindow) addBytesLocked(byteCount int, crossedAt time.Time) {
	window.dropExpiredLocked(crossedAt)
	expiresAt, index := crossedAt.Add(time.Second), len(window.crossed)
	for index > 0 && window.crossed[index-1].expiresAt.After(expiresAt) {
		index--
	}
	window.crossed = slices.Insert(window.crossed, index, crossedBytes{expiresAt, byteCount})
	window.countedBytes += byteCount
	if window.isShared {
		window.unreported = append(window.unreported, crossedBytes{expiresAt, byteCount})
	}
}

func (window *slidingWindow) dropExpiredLocked(now time.Time) {
	for len(window.crossed) > 0 && !now.Before(window.crossed[0].expiresAt) {
		expired := window.crossed[0]
		window.drainUntilLocked(expired.expiresAt)
		window.countedBytes -= expired.byteCount
		window.drainingBytes += float64(expired.byteCount)
		window.crossed = window.crossed[1:]
	}
	window.drainUntilLocked(now)
}

func (window *slidingWindow) drainUntilLocked(endTime time.Time) {
	if elapsed := endTime.Sub(window.drainedAt); elapsed > 0 {
		if window.isRecoveringLocked(endTime) {
			window.drainingBytes *= math.Exp(-elapsed.Seconds() / stallDecayTime.Seconds())
		}
		window.drainingBytes = max(0, window.drainingBytes-elapsed.Seconds()*float64(window.capacity))
		window.drainedAt = endTime
	}
	if window.capacity == 0 {
		window.drainingBytes = 0
	}
}

func (window *slidingWindow) isRecoveringLocked(now time.Time) bool {
	return now.Sub(window.stalledAt) < stallRecoveryDuration
}
