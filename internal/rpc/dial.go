package rpc

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"
)

// A handshake costs as much CPU as 30 calls. If every call without an idle connection dialed, a short stall would
// start thousands of handshakes, which prolong it. So calls queue for the next connection that is returned or
// established. See journal/wave-latency.md.
const (
	maxConcurrentDials = 2
	// From busyDialCount running dials on, the process itself is the likely cause of slow ones, so each key has only
	// one.
	busyDialCount = 512
	// slowDialDelay is when a dial stops counting as concurrent, so that lost packets hold up no later dial.
	// It doubles with each slow dial that is still running, up to maxSlowDoublings times.
	slowDialDelay    = 250 * time.Millisecond
	maxSlowDoublings = 3
	// slowHandshakeDelay replaces slowDialDelay once TCP has connected. The peer is then slow and no packet is lost, so
	// further dials would only add to its load.
	slowHandshakeDelay = 10 * time.Second
	// dialInterval separates dials while returned connections are serving the queue.
	dialInterval = 50 * time.Millisecond
)

type dialResult struct {
	connection *connection
	err        error
}

type connectionWaiter struct {
	queuedAt time.Time
	result   chan dialResult
}

// dialQueue holds the calls that wait for a connection with one key. The pool's mutex protects it.
type dialQueue struct {
	waiters []*connectionWaiter
	// dialCount leaves out the slowCount dials that have become slow.
	dialCount, slowCount int
	// hasProgress is true if a call has returned a connection since the last dial began.
	hasProgress bool
	// isPaced holds back dials for dialInterval.
	isPaced bool
}

// acquireConnection returns an idle, returned or new connection.
func (pool *connectionPool) acquireConnection(ctx context.Context, key poolKey) (*connection, error) {
	for ctx.Err() == nil {
		idle, waiter := pool.takeOrWait(key)
		if waiter != nil {
			return pool.waitForConnection(ctx, key, waiter)
		}
		// The server may have closed the connection.
		if !idle.socket.isSuperseded() && idle.socket.lifetime.Err() == nil && !idle.socket.isReadable() {
			return idle, nil
		}
		idle.Close()
	}
	return nil, context.Cause(ctx)
}

func (pool *connectionPool) takeOrWait(key poolKey) (*connection, *connectionWaiter) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if count := len(pool.byKey[key]); count > 0 {
		return pool.removeLocked(key, count-1), nil
	}
	if pool.queues[key] == nil {
		pool.queues[key] = &dialQueue{}
	}
	queue, waiter := pool.queues[key], &connectionWaiter{time.Now(), make(chan dialResult, 1)}
	queue.waiters = append(queue.waiters, waiter)
	pool.startDialsLocked(key)
	return nil, waiter
}

func (pool *connectionPool) waitForConnection(
	ctx context.Context, key poolKey, waiter *connectionWaiter,
) (*connection, error) {
	select {
	case result := <-waiter.result:
		return result.connection, result.err
	case <-ctx.Done():
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(waiter.result) == 0 {
		queue := pool.queues[key]
		queue.waiters = slices.DeleteFunc(queue.waiters, func(other *connectionWaiter) bool { return other == waiter })
		pool.startDialsLocked(key)
	} else if result := <-waiter.result; result.err == nil {
		pool.offerLocked(key, result.connection)
	}
	return nil, context.Cause(ctx)
}

// startDialsLocked starts the dials that the key's queue may have, and drops a queue that has nothing to do.
func (pool *connectionPool) startDialsLocked(key poolKey) {
	queue := pool.queues[key]
	if queue == nil {
		return
	}
	for !queue.isPaced && queue.dialCount < min(max(1, maxConcurrentDials-queue.slowCount), len(queue.waiters)) {
		if pool.dialCount >= busyDialCount && queue.dialCount+queue.slowCount > 0 {
			break
		}
		if queue.hasProgress {
			queue.hasProgress, queue.isPaced = false, true
			time.AfterFunc(dialInterval, func() { pool.updateQueue(key, func(queue *dialQueue) { queue.isPaced = false }) })
		}
		queue.dialCount++
		pool.dialCount++
		go pool.runDial(key, time.Now(), slowDialDelay<<min(queue.slowCount, maxSlowDoublings))
	}
	if !queue.isPaced && queue.dialCount+queue.slowCount == 0 && len(queue.waiters) == 0 {
		delete(pool.queues, key)
	}
}

// updateQueue passes an empty queue to update if the key has none.
func (pool *connectionPool) updateQueue(key poolKey, update func(*dialQueue)) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	update(cmp.Or(pool.queues[key], &dialQueue{}))
	pool.startDialsLocked(key)
}

// countWaitersBefore returns how many waiters had queued by startTime. They are the first ones.
func (queue *dialQueue) countWaitersBefore(startTime time.Time) int {
	return sort.Search(len(queue.waiters), func(index int) bool { return queue.waiters[index].queuedAt.After(startTime) })
}

// runDial gives its connection to the oldest waiter, or its error to all that had queued by startTime. It continues
// without waiters: on a starved machine every handshake outlasts its call, and would otherwise be wasted.
func (pool *connectionPool) runDial(key poolKey, startTime time.Time, slowDelay time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), unacknowledgedTimeout)
	defer cancel()
	var isSlow, hasEnded bool
	slowTimer := time.AfterFunc(slowDelay, func() {
		pool.updateQueue(key, func(queue *dialQueue) {
			if isSlow = !hasEnded; isSlow {
				queue.dialCount, queue.slowCount = queue.dialCount-1, queue.slowCount+1
			}
		})
	})
	defer slowTimer.Stop()
	dialed, err := pool.dial(ctx, key, func() {
		if slowTimer.Stop() {
			slowTimer.Reset(slowHandshakeDelay)
		}
	})
	pool.updateQueue(key, func(queue *dialQueue) {
		pool.dialCount--
		if hasEnded = true; isSlow {
			queue.slowCount--
		} else {
			queue.dialCount--
		}
		if err == nil {
			pool.offerLocked(key, dialed)
			return
		}
		failedCount := queue.countWaitersBefore(startTime)
		for _, waiter := range queue.waiters[:failedCount] {
			waiter.result <- dialResult{err: err}
		}
		queue.waiters = queue.waiters[failedCount:]
	})
}
