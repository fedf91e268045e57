package shardclient

import (
	"container/list"
	"context"
	"sync"
	"time"

	"restripe/internal/rpc"
)

const (
	minCongestionLimit = 4
	// congestionExpiry is how long a limit outlasts the last slow arrival, at least.
	congestionExpiry = 10 * time.Second
)

// congestionWindow limits the running attempts of client reads while the reader's own link is congested. TCP cannot do
// that: each connection keeps at least one packet in flight, and thousands of them lose most packets. See
// journal/bugs/f61-saturated-link.md.
type congestionWindow struct {
	countSlowArrivals func() int64

	mutex sync.Mutex
	// limit is 0 while there is none.
	limit, runningCount int
	// waiters holds a channel in each element, the oldest first. Closing it admits its attempt.
	waiters list.List
}

// congestionWindows has a window for each size class of whole reads. A large read holds its slot for seconds, so a
// small one must not wait for that slot.
type congestionWindows [sizeClassCount]congestionWindow

func newCongestionWindows(countSlowArrivals func() int64) *congestionWindows {
	var windows congestionWindows
	for index := range windows {
		windows[index].countSlowArrivals = countSlowArrivals
	}
	return &windows
}

// acquireSlot returns the cause of ctx if that ends first. Otherwise the caller must call releaseSlot.
func (window *congestionWindow) acquireSlot(ctx context.Context) error {
	window.mutex.Lock()
	if window.hasFreeSlotLocked() {
		window.runningCount++
		window.mutex.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	element := window.waiters.PushBack(admitted)
	window.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		window.waiters.Remove(element)
		return context.Cause(ctx)
	}
}

// releaseSlot lowers the limit by a quarter if the attempt has found the link congested, and otherwise raises it by 1.
func (window *congestionWindow) releaseSlot(isCongested bool) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if isCongested {
		if window.limit == 0 {
			window.limit = window.runningCount
			window.scheduleExpiry(window.countSlowArrivals())
		}
		window.limit = max(minCongestionLimit, min(window.limit, window.runningCount)*3/4)
	} else if window.limit > 0 {
		window.limit++
	}
	window.runningCount--
	window.admitWaitersLocked()
}

func (window *congestionWindow) scheduleExpiry(initialSlowCount int64) {
	time.AfterFunc(congestionExpiry, func() {
		if slowCount := window.countSlowArrivals(); slowCount > initialSlowCount {
			window.scheduleExpiry(slowCount)
			return
		}
		window.mutex.Lock()
		defer window.mutex.Unlock()
		window.limit = 0
		window.admitWaitersLocked()
	})
}

func (window *congestionWindow) hasLimit() bool {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return window.limit > 0
}

func (window *congestionWindow) hasFreeSlotLocked() bool {
	return window.limit == 0 || window.runningCount < window.limit
}

func (window *congestionWindow) admitWaitersLocked() {
	for window.waiters.Len() > 0 && window.hasFreeSlotLocked() {
		window.runningCount++
		close(window.waiters.Remove(window.waiters.Front()).(chan struct{}))
	}
}

func (current *attempt) getCongestionWindow() *congestionWindow {
	return &current.client.congestion[min(getSizeClass(current.BlockCount*int64(len(current.request.Targets))), sizeClassCount-1)]
}

// enterCongestionWindow admits the attempt of a client read. The caller must call leave after the last fetch has ended.
func (current *attempt) enterCongestionWindow(ctx context.Context) (leave func(), err error) {
	window := current.getCongestionWindow()
	if err := window.acquireSlot(ctx); err != nil {
		return nil, err
	}
	initialSlowCount := window.countSlowArrivals()
	return func() {
		// A slow disk delays an input too, but causes no slow arrival.
		window.releaseSlot(window.countSlowArrivals() > initialSlowCount && current.hasMostlySlowInputs())
	}, nil
}

func (current *attempt) hasMostlySlowInputs() bool {
	slowCount := 0
	for _, input := range current.fetches {
		if input.duration >= rpc.SlowPayloadDuration {
			slowCount++
		}
	}
	return 2*slowCount > len(current.fetches)
}

// getOverdueDelay follows the actual latency while any size class finds the link congested. Otherwise an input that
// takes as long as all others would be overdue, and its hedge would delay them further.
func (current *attempt) getOverdueDelay() time.Duration {
	latencies := &current.client.latencies
	delay := latencies.getOverdueDelay(current.BlockCount)
	for index := range current.client.congestion {
		if current.client.congestion[index].hasLimit() {
			return max(delay, hedgeLatencyFactor*time.Duration(latencies[getSizeClass(current.BlockCount)].unclampedMean.Load()))
		}
	}
	return delay
}
