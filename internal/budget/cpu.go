package budget

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/time/rate"
)

const (
	slotsPerCore = 8
	// maxSlotDuration keeps long transfers and slow clients from holding the slots.
	maxSlotDuration = 250 * time.Millisecond
	// maxRunnablePerCore is the number of goroutines waiting for a core from which the CPU counts as saturated.
	maxRunnablePerCore = 4
	// The work of a request reaches the scheduler only with the replies to its calls. So at most startsPerCore
	// requests start without a slot in each saturationPollInterval.
	startsPerCore          = 2
	saturationPollInterval = time.Millisecond
)

// CPUQueue delays the start of requests, in order, while the process is saturated. In the Go scheduler their wait would
// look like slow nodes, and the resulting hedges, checks and retries would sustain the overload. See journal/gateway-overload.md.
type CPUQueue struct {
	// A request starts if it gets one of slots, or else if the CPU is not saturated.
	slots chan struct{}
	// head is held by the oldest waiting request.
	head        chan struct{}
	starts      *rate.Limiter
	isSaturated func() bool
}

// NewCPUQueue returns a queue for the cores of this process.
func NewCPUQueue() *CPUQueue {
	coreCount := runtime.GOMAXPROCS(0)
	return newCPUQueue(coreCount, func() bool {
		samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64() >= uint64(maxRunnablePerCore*coreCount)
	})
}

func newCPUQueue(coreCount int, isSaturated func() bool) *CPUQueue {
	startCount := startsPerCore * coreCount
	return &CPUQueue{
		slots: make(chan struct{}, slotsPerCore*coreCount), head: make(chan struct{}, 1), isSaturated: isSaturated,
		starts: rate.NewLimiter(rate.Every(saturationPollInterval/time.Duration(startCount)), startCount),
	}
}

// AdmitRequest waits until a request may start. The request calls finish at its end. If ctx ends first, it returns the cause.
func (queue *CPUQueue) AdmitRequest(ctx context.Context) (finish func(), err error) {
	select {
	case queue.slots <- struct{}{}:
		return queue.holdSlot(), nil
	default:
	}
	select {
	case queue.head <- struct{}{}:
		defer func() { <-queue.head }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for queue.isSaturated() || !queue.starts.Allow() {
		select {
		case queue.slots <- struct{}{}:
			return queue.holdSlot(), nil
		case <-time.After(saturationPollInterval):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return func() {}, nil
}

func (queue *CPUQueue) holdSlot() (release func()) {
	expiry := time.AfterFunc(maxSlotDuration, func() { <-queue.slots })
	return func() {
		if expiry.Stop() {
			<-queue.slots
		}
	}
}
