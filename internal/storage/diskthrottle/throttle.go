// Package diskthrottle keeps background disk I/O from delaying client reads. It cuts that I/O into slices,
// bounds the slices in flight by the disk's speed, and lowers the bound while client reads are delayed.
package diskthrottle

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/qos"
)

// maxYield is how long a slice that is due waits for a moment without client I/O.
const maxYield = 50 * time.Millisecond

// classDelays orders the background classes. A transfer goes before those that arrive this much later, so none starves.
var classDelays = map[qos.Class]time.Duration{qos.ClassRepair: 0, qos.ClassConversion: 2 * time.Second, qos.ClassScrub: 4 * time.Second}

// Throttle schedules the I/O of one disk. The zero value is ready for use, and disabled.
type Throttle struct {
	isEnabled atomic.Bool

	mutex sync.Mutex
	limit limit
	// waiters is sorted by deadline.
	waiters []*waiter
	// pausedUntil is the end of the pause after the last slice. timer calls dispatchLocked.
	pausedUntil time.Time
	timer       *time.Timer

	clientCount   int
	inFlightBytes int64
	// Clients have had I/O in flight since clientsBusySince. A slice can delay all of it, through the queue that it leaves.
	clientsBusySince time.Time
	// reportedLatency is from ReportLatency, until the next read ends.
	reportedLatency atomic.Int64
}

type waiter struct {
	deadline, queuedAt time.Time
	maxBytes           int64
	// grant receives the size of the slice.
	grant chan int64
}

// SetEnabled applies to the transfers that start from now on.
func (throttle *Throttle) SetEnabled(isEnabled bool) { throttle.isEnabled.Store(isEnabled) }

// ReportLatency passes on the time that a recent client read took at its gateway, which includes the waits for
// processors and links. The next read that ends counts as having taken at least as long.
func (throttle *Throttle) ReportLatency(latency time.Duration) {
	throttle.reportedLatency.Store(int64(latency))
}

// RunTransfer runs a read or write of byteCount bytes for the class of ctx. For a client it calls transfer once,
// at once. Otherwise it may call transfer for consecutive slices, whose offsets are multiples of 512 KiB.
func (throttle *Throttle) RunTransfer(ctx context.Context, isRead bool, byteCount int64, transfer func(offset, length int64) error) error {
	if !throttle.isEnabled.Load() || byteCount == 0 {
		return transfer(0, byteCount)
	}
	class := qos.GetClass(ctx)
	delay, isBackground := classDelays[class]
	if !isBackground {
		defer throttle.startClientTransfer(isRead)()
		return transfer(0, byteCount)
	}
	deadline := time.Now().Add(delay)
	for offset := int64(0); offset < byteCount; {
		length, err := throttle.acquireSlice(ctx, deadline, byteCount-offset)
		if err == nil {
			err = throttle.runSlice(class, length, func() error { return transfer(offset, length) })
		}
		if err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// IsBackingOff reports whether client reads hold the background I/O below what the disk alone allows.
func (throttle *Throttle) IsBackingOff() bool {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	return throttle.isEnabled.Load() && throttle.limit.getBytes(time.Now()) < throttle.limit.getCeilingBytes()
}

func getPauseLimit(class qos.Class) time.Duration {
	if class == qos.ClassRepair {
		return maxRepairPause
	}
	return maxPause
}

func (throttle *Throttle) startClientTransfer(isRead bool) (finish func()) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	startTime := time.Now()
	if throttle.clientCount++; throttle.clientCount == 1 {
		throttle.clientsBusySince = startTime
	}
	return func() {
		now := time.Now()
		throttle.mutex.Lock()
		defer throttle.mutex.Unlock()
		if throttle.clientCount--; isRead {
			sliceEndedAt := throttle.limit.sliceEndedAt
			isBehindSlice := sliceEndedAt.After(throttle.clientsBusySince) && startTime.Sub(sliceEndedAt) < maxPause
			throttle.limit.recordRead(now, read{
				latency:       max(now.Sub(startTime), time.Duration(throttle.reportedLatency.Swap(0))),
				hasOverlapped: throttle.inFlightBytes > 0 || isBehindSlice, hasWaiters: len(throttle.waiters) > 0,
			})
		}
		if throttle.clientCount == 0 {
			throttle.dispatchLocked()
		}
	}
}

func (throttle *Throttle) acquireSlice(ctx context.Context, deadline time.Time, maxBytes int64) (int64, error) {
	queued := &waiter{deadline: deadline, queuedAt: time.Now(), maxBytes: maxBytes, grant: make(chan int64, 1)}
	throttle.mutex.Lock()
	index := slices.IndexFunc(throttle.waiters, func(other *waiter) bool { return other.deadline.After(deadline) })
	if index < 0 {
		index = len(throttle.waiters)
	}
	throttle.waiters = slices.Insert(throttle.waiters, index, queued)
	throttle.dispatchLocked()
	throttle.mutex.Unlock()
	select {
	case length := <-queued.grant:
		return length, nil
	case <-ctx.Done():
	}
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if index := slices.Index(throttle.waiters, queued); index >= 0 {
		throttle.waiters = slices.Delete(throttle.waiters, index, index+1)
	} else {
		throttle.inFlightBytes -= <-queued.grant
	}
	throttle.dispatchLocked()
	return 0, ctx.Err()
}

func (throttle *Throttle) runSlice(class qos.Class, length int64, transfer func() error) (err error) {
	startTime := time.Now()
	defer func() {
		now := time.Now()
		throttle.mutex.Lock()
		defer throttle.mutex.Unlock()
		if throttle.inFlightBytes -= length; err == nil {
			throttle.limit.recordSlice(now, now.Sub(startTime), length, len(throttle.waiters) > 0)
		}
		throttle.pausedUntil = now.Add(min(getPauseLimit(class), throttle.limit.getPause(now, now.Sub(startTime))))
		throttle.dispatchLocked()
	}()
	return transfer()
}

// dispatchLocked starts the slices that the limit allows.
func (throttle *Throttle) dispatchLocked() {
	for len(throttle.waiters) > 0 {
		first, now := throttle.waiters[0], time.Now()
		limitBytes := int64(throttle.limit.getBytes(now))
		length := min(first.maxBytes, max(1, limitBytes/minSliceBytes)*minSliceBytes)
		if throttle.inFlightBytes > 0 && (throttle.inFlightBytes+length > limitBytes || limitBytes < minSliceBytes) {
			return
		}
		startTime := throttle.pausedUntil
		if limitBytes < minSliceBytes && throttle.clientCount > 0 {
			startTime = slices.MaxFunc([]time.Time{startTime, first.queuedAt}, time.Time.Compare).Add(maxYield)
		}
		if startTime.After(now) {
			throttle.scheduleDispatchLocked(startTime.Sub(now))
			return
		}
		throttle.waiters = slices.Delete(throttle.waiters, 0, 1)
		throttle.inFlightBytes += length
		first.grant <- length
	}
}

func (throttle *Throttle) scheduleDispatchLocked(delay time.Duration) {
	if throttle.timer != nil {
		throttle.timer.Reset(delay)
		return
	}
	throttle.timer = time.AfterFunc(delay, func() {
		throttle.mutex.Lock()
		defer throttle.mutex.Unlock()
		throttle.dispatchLocked()
	})
}
