package budget

import (
	"container/list"
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
)

const (
	slotsPerCore = 8
	// maxSlotDuration keeps long transfers and slow clients from holding the fixed slots. Starvation extends it, because
	// every request is slow then.
	maxSlotDuration = 2 * time.Second
	// The load of a request appears only after its first calls. So each core adds at most extraSlotsPerSecond.
	extraSlotsPerSecond = 50
	// maxRunnablePerCore is the number of goroutines waiting for a core from which the CPU counts as saturated.
	maxRunnablePerCore     = 4
	saturationPollInterval = 2 * time.Millisecond
	// MaxWaitingRequests bounds a queue, and thereby the descriptors and the memory of the requests that have not started.
	MaxWaitingRequests = 4096
)

// ErrQueueFull refuses a request that finds MaxWaitingRequests others waiting.
const ErrQueueFull errkind.Kind = "queue full"

// RequestQueue delays the start of requests, in order, while the CPU or the backend is saturated. A wait at a later
// stage would look like slow nodes, and the resulting hedges, checks and retries would sustain the overload.
// Each request takes a fixed slot, or an extra one, which exists only while nothing is saturated.
// See journal/gateway-overload.md.
type RequestQueue struct {
	newExtraSlots *rate.Limiter
	isSaturated   func() bool

	mutex sync.Mutex
	// waiters holds a requestWaiter in each element, the oldest first. Slots go only to its front.
	waiters list.List
	// freeFixedSlots is 0 while there are waiters, because a fixed slot is passed on when it is freed.
	freeFixedSlots int
	// isPolling is true while a timer is set to look for extra slots, which is always so while there are waiters.
	isPolling bool
	// starvedUntil follows a late poll. While other processes hold the core, the goroutines of this one are often not
	// runnable, so their number alone would admit the whole backlog. See journal/crowded-core.md.
	starvedUntil time.Time
}

// requestWaiter receives the function that frees its slot. It has room for that one value.
type requestWaiter chan func()

// NewRequestQueue returns a queue for the cores of this process. isBackendSaturated may be nil.
func NewRequestQueue(isBackendSaturated func() bool) *RequestQueue {
	coreCount := runtime.GOMAXPROCS(0)
	return newRequestQueue(coreCount, func() bool {
		samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64() >= uint64(maxRunnablePerCore*coreCount) || isBackendSaturated != nil && isBackendSaturated()
	})
}

func newRequestQueue(coreCount int, isSaturated func() bool) *RequestQueue {
	slotCount := slotsPerCore * coreCount
	return &RequestQueue{freeFixedSlots: slotCount, newExtraSlots: rate.NewLimiter(rate.Limit(extraSlotsPerSecond*coreCount), slotCount), isSaturated: isSaturated}
}

// TryAdmitRequest is AdmitRequest without waiting. It returns nil if the request may not start yet.
func (queue *RequestQueue) TryAdmitRequest() (release func()) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.waiters.Len() > 0 {
		return nil
	}
	return queue.takeSlotLocked()
}

// AdmitRequest waits until a request may start. It fails at once with ErrQueueFull, or with the cause of ctx if that ends first.
// release frees the request's slot, and may be called repeatedly.
func (queue *RequestQueue) AdmitRequest(ctx context.Context) (release func(), err error) {
	waiter := make(requestWaiter, 1)
	element, err := queue.addWaiter(waiter)
	if err != nil {
		return nil, err
	}
	select {
	case release = <-waiter:
		return release, nil
	case <-ctx.Done():
	}
	queue.mutex.Lock()
	queue.waiters.Remove(element)
	queue.mutex.Unlock()
	if len(waiter) > 0 {
		release = <-waiter
		release()
	}
	return nil, context.Cause(ctx)
}

func (queue *RequestQueue) addWaiter(waiter requestWaiter) (*list.Element, error) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.waiters.Len() >= MaxWaitingRequests {
		return nil, ErrQueueFull.Errorf("%d requests are waiting for this gateway: reduce the request rate", MaxWaitingRequests)
	}
	element := queue.waiters.PushBack(waiter)
	queue.admitWaitersLocked()
	return element, nil
}

// takeSlotLocked returns the function that frees the slot, or nil if there is none.
func (queue *RequestQueue) takeSlotLocked() (release func()) {
	if queue.freeFixedSlots > 0 {
		queue.freeFixedSlots--
		releaseOnce := sync.OnceFunc(queue.releaseFixedSlot)
		stopExpiry := clock.AfterRunningFor(maxSlotDuration, releaseOnce)
		return func() {
			stopExpiry()
			releaseOnce()
		}
	}
	if !queue.isSaturatedLocked() && queue.newExtraSlots.Allow() {
		return sync.OnceFunc(queue.releaseExtraSlot)
	}
	return nil
}

func (queue *RequestQueue) admitWaitersLocked() {
	for queue.waiters.Len() > 0 {
		release := queue.takeSlotLocked()
		if release == nil {
			break
		}
		queue.admitOldestLocked(release)
	}
	if queue.waiters.Len() > 0 && !queue.isPolling {
		queue.isPolling = true
		dueAt := time.Now().Add(saturationPollInterval)
		time.AfterFunc(saturationPollInterval, func() { queue.pollExtraSlots(time.Since(dueAt)) })
	}
}

func (queue *RequestQueue) admitOldestLocked(release func()) {
	queue.waiters.Remove(queue.waiters.Front()).(requestWaiter) <- release
}

// IsSaturated reports whether the CPU or the backend is saturated, so that requests start only in fixed slots.
func (queue *RequestQueue) IsSaturated() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.isSaturatedLocked()
}

func (queue *RequestQueue) isSaturatedLocked() bool {
	return time.Now().Before(queue.starvedUntil) || queue.isSaturated()
}

func (queue *RequestQueue) pollExtraSlots(lateness time.Duration) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if end := time.Now().Add(clock.GetStarvationHold(lateness)); end.After(queue.starvedUntil) {
		queue.starvedUntil = end
	}
	queue.isPolling = false
	queue.admitWaitersLocked()
}

func (queue *RequestQueue) releaseFixedSlot() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.freeFixedSlots++
	queue.admitWaitersLocked()
}

// releaseExtraSlot passes the slot to the oldest waiter, or else removes it.
func (queue *RequestQueue) releaseExtraSlot() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.waiters.Len() > 0 && !queue.isSaturatedLocked() {
		queue.admitOldestLocked(sync.OnceFunc(queue.releaseExtraSlot))
	}
}
