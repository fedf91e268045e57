package budget

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	slotsPerCore = 8
	// maxSlotDuration keeps long transfers and slow clients from holding the fixed slots.
	maxSlotDuration = 2 * time.Second
	// The load of a request appears only after its first calls. So each core adds at most extraSlotsPerSecond.
	extraSlotsPerSecond = 50
	// maxRunnablePerCore is the number of goroutines waiting for a core from which the CPU counts as saturated.
	maxRunnablePerCore     = 4
	saturationPollInterval = 2 * time.Millisecond
)

// RequestQueue delays the start of requests, in order, while the CPU or the backend is saturated. A wait at a later
// stage would look like slow nodes, and the resulting hedges, checks and retries would sustain the overload.
// Each request takes a fixed slot, or an extra one, which exists only while nothing is saturated.
// See journal/gateway-overload.md.
type RequestQueue struct {
	fixedSlots chan struct{}
	// freedExtraSlots passes the extra slot of a finished request to the oldest waiting one, which holds head.
	freedExtraSlots, head chan struct{}
	newExtraSlots         *rate.Limiter
	isSaturated           func() bool
}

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
	return &RequestQueue{
		fixedSlots: make(chan struct{}, slotCount), freedExtraSlots: make(chan struct{}, slotCount), head: make(chan struct{}, 1),
		newExtraSlots: rate.NewLimiter(rate.Limit(extraSlotsPerSecond*coreCount), slotCount), isSaturated: isSaturated,
	}
}

// AdmitRequest waits until a request may start. If ctx ends first, it returns the cause.
// release frees the request's slot, and may be called repeatedly.
func (queue *RequestQueue) AdmitRequest(ctx context.Context) (release func(), err error) {
	select {
	case queue.fixedSlots <- struct{}{}:
		return queue.holdFixedSlot(), nil
	default:
	}
	select {
	case queue.head <- struct{}{}:
		defer func() { <-queue.head }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for queue.isSaturated() || !queue.newExtraSlots.Allow() {
		select {
		case queue.fixedSlots <- struct{}{}:
			return queue.holdFixedSlot(), nil
		case <-queue.freedExtraSlots:
			return sync.OnceFunc(queue.releaseExtraSlot), nil
		case <-time.After(saturationPollInterval):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return sync.OnceFunc(queue.releaseExtraSlot), nil
}

func (queue *RequestQueue) holdFixedSlot() (release func()) {
	expiry := time.AfterFunc(maxSlotDuration, func() { <-queue.fixedSlots })
	return func() {
		if expiry.Stop() {
			<-queue.fixedSlots
		}
	}
}

func (queue *RequestQueue) releaseExtraSlot() {
	if len(queue.head) == 0 || queue.isSaturated() {
		return
	}
	select {
	case queue.freedExtraSlots <- struct{}{}:
	default:
	}
}
