package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"restripe/internal/base/clock"
)

// timerResolution exceeds the error of a Go timer on Linux, which is up to 1 ms in an idle process.
const timerResolution = 2 * time.Millisecond

var errNotSent = errors.New(
	"not sent, because the limit of concurrent requests was reached for the whole request timeout")

// runClosedLoop starts each request of a worker when its previous one has ended.
func (run *benchmarkRun) runClosedLoop(ctx, scheduleContext context.Context) {
	var requestCount atomic.Int64
	var workers sync.WaitGroup
	for range run.options.Concurrency {
		workers.Go(func() {
			random := newUnseededRandom()
			for scheduleContext.Err() == nil && requestCount.Add(1) <= run.options.MaxRequestCount {
				if err := run.sendRequest(ctx, run.planRequest(random, time.Now())); err != nil {
					_ = clock.Sleep(scheduleContext, refusalBackoff) // The loop condition handles the error.
				}
			}
		})
	}
	workers.Wait()
}

// runOpenLoop starts requests at the times of a Poisson process, whatever the responses. Every request that is
// scheduled before the end of the run is measured, also if it can start only after the end.
func (run *benchmarkRun) runOpenLoop(ctx, scheduleContext context.Context) {
	random := newUnseededRandom()
	slots := make(chan struct{}, run.options.Concurrency)
	var requests sync.WaitGroup
	defer requests.Wait()
	var endOffset atomic.Int64
	endOffset.Store(int64(run.options.Duration))
	defer context.AfterFunc(scheduleContext, func() {
		endOffset.Store(int64(min(time.Since(run.startTime), run.options.Duration)))
	})()

	var offset float64
	for range run.options.MaxRequestCount {
		offset += random.ExpFloat64() / run.options.Rate * float64(time.Second)
		scheduledTime := run.startTime.Add(time.Duration(min(offset, float64(run.options.Duration))))
		if !sleepPrecisely(scheduleContext, scheduledTime) || offset >= float64(endOffset.Load()) {
			return
		}
		request := run.planRequest(random, scheduledTime)
		if !acquireSlot(slots, scheduledTime.Add(request.gateway.timeout)) {
			run.recordOutcome(request, time.Now(), time.Now(), errNotSent)
			continue
		}
		requests.Go(func() {
			_ = run.sendRequest(ctx, request) // The outcome is recorded.
			<-slots
		})
	}
}

// acquireSlot returns false if deadline passes first.
func acquireSlot(slots chan<- struct{}, deadline time.Time) bool {
	if time.Now().After(deadline) {
		return false
	}
	select {
	case slots <- struct{}{}:
		return true
	case <-time.After(time.Until(deadline)):
		return false
	}
}

// sleepPrecisely sleeps without the error of a Go timer, which would count as latency. It returns false
// if ctx ends while deadline is in the future.
func sleepPrecisely(ctx context.Context, deadline time.Time) bool {
	if time.Until(deadline) > timerResolution && clock.Sleep(ctx, time.Until(deadline)-timerResolution) != nil {
		return false
	}
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil) // The loop handles EINTR.
	}
	return true
}

func newUnseededRandom() *rand.Rand {
	return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
}
