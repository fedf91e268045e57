package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
)

// departurePollInterval is how often a full window asks about bursts that the kernel has had for over a second.
const departurePollInterval = 50 * time.Millisecond

// slidingWindow bounds the bytes that cross the wire in any second. A burst is counted from before it is sent until
// one second after it has crossed, so all bursts that cross within a second are counted at the end of that second.
type slidingWindow struct {
	turn turnQueue

	mutex sync.Mutex
	// capacity is 0 for a window that admits everything.
	capacity int
	// countedBytes is the sum of the byte counts of pending and crossed.
	countedBytes int
	// pending holds the bursts that are not known to have crossed.
	pending []*reservation
	// crossed is sorted by expiry.
	crossed []crossedBytes
	// control measures the node's control class in the same direction. It takes up to 1/maxControlFraction of capacity.
	control recentBytes
}

// reservation is a burst in a window. The window's mutex protects its fields.
type reservation struct {
	byteCount int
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
	window.capacity = capacity
}

// reserveBytes waits until minBytes fit, and reserves as many as fit, up to maxBytes. isDelayed says that it has waited.
func (window *slidingWindow) reserveBytes(ctx context.Context, minBytes, maxBytes int) (reserved *reservation, isDelayed bool, err error) {
	isDelayed = len(window.turn) > 0
	if err := window.turn.acquireTurn(ctx); err != nil {
		return nil, false, err
	}
	defer window.turn.releaseTurn()
	for {
		reserved, delay := window.tryReserveBytes(minBytes, maxBytes)
		if reserved != nil {
			return reserved, isDelayed, nil
		}
		isDelayed = true
		if err := clock.Sleep(ctx, delay); err != nil {
			return nil, false, err
		}
	}
}

// tryReserveBytes returns a reservation, or else a delay before which minBytes are unlikely to fit.
func (window *slidingWindow) tryReserveBytes(minBytes, maxBytes int) (*reservation, time.Duration) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	now := time.Now()
	window.updatePendingLocked(now)
	window.dropExpiredLocked(now)
	controlBytes := min(controlGrowthFactor*window.control.countLastSecond(now), window.capacity/maxControlFraction)
	freeBytes := window.capacity - window.countedBytes - controlBytes
	// The test for half of a burst lets a cap below one burst make progress.
	if window.capacity == 0 || window.capacity < minBytes && window.countedBytes < minBurstBytes/2 {
		freeBytes = maxBytes
	}
	if freeBytes < minBytes {
		return nil, window.getRetryTimeLocked(now, minBytes-freeBytes).Sub(now)
	}
	reserved := &reservation{byteCount: min(freeBytes, maxBytes)}
	window.pending = append(window.pending, reserved)
	window.countedBytes += reserved.byteCount
	return reserved, 0
}

func (window *slidingWindow) getRetryTimeLocked(now time.Time, missingBytes int) time.Time {
	retryTime := now.Add(time.Second)
	for _, crossed := range window.crossed {
		missingBytes -= crossed.byteCount
		if missingBytes <= 0 {
			retryTime = crossed.expiresAt
			break
		}
	}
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
				window.addBytesLocked(reserved.byteCount, departureTime)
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
	window.addBytesLocked(byteCount, time.Now())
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
}

func (window *slidingWindow) dropExpiredLocked(now time.Time) {
	for len(window.crossed) > 0 && !now.Before(window.crossed[0].expiresAt) {
		window.countedBytes -= window.crossed[0].byteCount
		window.crossed = window.crossed[1:]
	}
}
