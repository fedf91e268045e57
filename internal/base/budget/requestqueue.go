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
	// reservedSlotsPerCore serve the tenants that hold fewer slots than that, so that those need not wait for the end
	// of another tenant's long request.
	reservedSlotsPerCore = 4
	// maxSlotDuration keeps long transfers and slow clients from holding the fixed slots. Starvation extends it,
	// because every request is slow then.
	maxSlotDuration = 2 * time.Second
	// The load of a request appears only after its first calls. So each core adds at most extraSlotsPerSecond.
	extraSlotsPerSecond = 50
	// maxRunnablePerCore is the number of goroutines waiting for a core from which the CPU counts as saturated.
	maxRunnablePerCore     = 4
	saturationPollInterval = 2 * time.Millisecond
	// MaxWaitingRequests bounds a queue, and thereby the descriptors and the memory of the requests that have not
	// started.
	MaxWaitingRequests = 4096
)

// ErrQueueFull refuses a request of the tenant with the most waiters, once there are MaxWaitingRequests.
const ErrQueueFull errkind.Kind = "queue full"

var errQueueFull = ErrQueueFull.Errorf("%d requests are waiting for this gateway: reduce the request rate",
	MaxWaitingRequests)

// RequestQueue delays the start of requests while the CPU or the backend is saturated. A wait at a later
// stage would look like slow nodes, and the resulting hedges, checks and retries would sustain the overload.
// The requests of a tenant start in order, and a fairQueue selects the tenant.
// See journal/gateway-overload.md and journal/isolation.md.
type RequestQueue struct {
	newExtraSlots *rate.Limiter
	isSaturated   func() bool
	// maxReservedSlots is the number of reserved slots, and the number of slots from which a tenant gets none of them.
	maxReservedSlots int

	mutex   sync.Mutex
	waiters fairQueue
	// freeFixedSlots is 0 while there are waiters, because a fixed slot is passed on when it is freed.
	freeFixedSlots, freeReservedSlots int
	// isPolling is true while a timer is set to look for extra slots, which is always so while there are waiters.
	isPolling bool
	// starvedUntil follows a late poll. While other processes hold the core, the goroutines of this one are often not
	// runnable, so their number alone would admit the whole backlog. See journal/crowded-core.md.
	starvedUntil time.Time
}

type slotKind uint8

const (
	fixedSlot slotKind = iota
	reservedSlot
	// extraSlot exists only while nothing is saturated.
	extraSlot
)

type requestWaiter struct {
	owner *tenant
	// element is nil once the waiter has left the queue.
	element *list.Element
	// release receives the function that frees the waiter's slot, or nil for an overflow. It has capacity 1.
	release chan func()
}

// NewRequestQueue returns a queue for the cores of this process. isBackendSaturated may be nil.
func NewRequestQueue(isBackendSaturated func() bool) *RequestQueue {
	coreCount := runtime.GOMAXPROCS(0)
	return newRequestQueue(coreCount, func() bool {
		return isCPUSaturated(coreCount) || isBackendSaturated != nil && isBackendSaturated()
	})
}

func isCPUSaturated(coreCount int) bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())+idleWaiterCount.Load() >= int64(maxRunnablePerCore*coreCount)
}

func newRequestQueue(coreCount int, isSaturated func() bool) *RequestQueue {
	slotCount, reservedCount := slotsPerCore*coreCount, reservedSlotsPerCore*coreCount
	return &RequestQueue{
		newExtraSlots: rate.NewLimiter(rate.Limit(extraSlotsPerSecond*coreCount), slotCount), isSaturated: isSaturated,
		maxReservedSlots: reservedCount, freeFixedSlots: slotCount, freeReservedSlots: reservedCount,
		waiters: fairQueue{tenants: map[string]*tenant{}},
	}
}

// TryAdmitRequest is AdmitRequest without waiting. It returns nil if the request may not start yet.
func (queue *RequestQueue) TryAdmitRequest(ctx context.Context) (release func()) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.waiters.waiterCount > 0 {
		return nil
	}
	owner := queue.waiters.getOrAddTenant(getTenant(ctx))
	defer queue.waiters.removeIfIdle(owner)
	return queue.takeSlotLocked(owner)
}

// AdmitRequest waits until a request may start. It fails with ErrQueueFull, or with the cause of ctx if that ends
// first. release frees the request's slot, and may be called repeatedly.
func (queue *RequestQueue) AdmitRequest(ctx context.Context) (release func(), err error) {
	waiter := queue.addWaiter(getTenant(ctx))
	select {
	case release = <-waiter.release:
		if release == nil {
			return nil, errQueueFull
		}
		return release, nil
	case <-ctx.Done():
	}
	if queue.cancelWaiter(waiter) {
		return nil, context.Cause(ctx)
	}
	release = <-waiter.release
	if release != nil {
		release()
	}
	return nil, context.Cause(ctx)
}

func (queue *RequestQueue) addWaiter(tenantName string) *requestWaiter {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	waiter := &requestWaiter{owner: queue.waiters.getOrAddTenant(tenantName), release: make(chan func(), 1)}
	if queue.waiters.waiterCount >= MaxWaitingRequests {
		overflow := queue.waiters.findOverflow(waiter.owner)
		if overflow == nil {
			queue.waiters.removeIfIdle(waiter.owner)
			waiter.release <- nil
			return waiter
		}
		queue.waiters.removeWaiter(overflow)
		overflow.release <- nil
	}
	queue.waiters.addWaiter(waiter)
	queue.admitWaitersLocked()
	return waiter
}

func (queue *RequestQueue) cancelWaiter(waiter *requestWaiter) (wasWaiting bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	wasWaiting = waiter.element != nil
	if wasWaiting {
		queue.waiters.removeWaiter(waiter)
	}
	return wasWaiting
}

// takeSlotLocked returns the function that frees the slot, or nil if there is none for owner.
func (queue *RequestQueue) takeSlotLocked(owner *tenant) (release func()) {
	switch {
	case queue.freeFixedSlots > 0:
		queue.freeFixedSlots--
		return queue.assignSlotLocked(owner, fixedSlot)
	case queue.freeReservedSlots > 0 && owner.slotCount < queue.maxReservedSlots:
		queue.freeReservedSlots--
		return queue.assignSlotLocked(owner, reservedSlot)
	case !queue.isSaturatedLocked() && queue.newExtraSlots.Allow():
		return queue.assignSlotLocked(owner, extraSlot)
	}
	return nil
}

func (queue *RequestQueue) assignSlotLocked(owner *tenant, kind slotKind) (release func()) {
	owner.slotCount++
	releaseOnce := sync.OnceFunc(func() { queue.releaseSlot(owner, kind) })
	if kind == extraSlot {
		return releaseOnce
	}
	stopExpiry := clock.AfterRunningFor(maxSlotDuration, releaseOnce)
	return func() {
		stopExpiry()
		releaseOnce()
	}
}

func (queue *RequestQueue) admitWaitersLocked() {
	for queue.waiters.waiterCount > 0 {
		next := queue.waiters.findNextTenant()
		release := queue.takeSlotLocked(next)
		if release == nil {
			break
		}
		queue.waiters.takeOldestWaiter(next).release <- release
	}
	if queue.waiters.waiterCount > 0 && !queue.isPolling {
		queue.isPolling = true
		dueAt := time.Now().Add(saturationPollInterval)
		time.AfterFunc(saturationPollInterval, func() { queue.pollExtraSlots(time.Since(dueAt)) })
	}
}

// IsSaturated reports whether the CPU or the backend is saturated, so that requests start only in fixed and reserved
// slots.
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

// releaseSlot passes an extra slot on to a waiter, or else removes it.
func (queue *RequestQueue) releaseSlot(owner *tenant, kind slotKind) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	owner.slotCount--
	queue.waiters.removeIfIdle(owner)
	switch {
	case kind == fixedSlot:
		queue.freeFixedSlots++
	case kind == reservedSlot:
		queue.freeReservedSlots++
	case queue.waiters.waiterCount > 0 && !queue.isSaturatedLocked():
		next := queue.waiters.findNextTenant()
		release := queue.assignSlotLocked(next, extraSlot)
		queue.waiters.takeOldestWaiter(next).release <- release
	}
	queue.admitWaitersLocked()
}
