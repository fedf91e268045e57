package budget

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runRequests starts requestCount requests of duration in order, and returns how long each waited.
func runRequests(t *testing.T, queue *CPUQueue, requestCount int, duration time.Duration) []time.Duration {
	var requests sync.WaitGroup
	waits, startTime := make([]time.Duration, requestCount), time.Now()
	for index := range waits {
		requests.Go(func() {
			if finish, err := queue.AdmitRequest(t.Context()); assert.NoError(t, err) {
				defer finish()
				waits[index] = time.Since(startTime)
				time.Sleep(duration)
			}
		})
		synctest.Wait()
	}
	requests.Wait()
	return waits
}

func TestSaturatedProcessStartsRequestsInOrderAsSlotsEndOrExpire(t *testing.T) {
	for _, duration := range []time.Duration{10 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			queue := newCPUQueue(1, func() bool { return true })
			for index, wait := range runRequests(t, queue, 5*slotsPerCore, duration) {
				require.Equal(t, time.Duration(index/slotsPerCore)*min(duration, maxSlotDuration), wait, "request %d", index)
			}
			require.Empty(t, queue.slots)
		})
	}
}

func TestRequestsThatUseNoCPUDoNotDelayOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coreCount, requestCount = 4, 1000
		waits := runRequests(t, newCPUQueue(coreCount, func() bool { return false }), requestCount, time.Hour)
		require.Zero(t, waits[coreCount*slotsPerCore])
		require.LessOrEqual(t, waits[requestCount-1], requestCount/(coreCount*startsPerCore)*saturationPollInterval)
	})
}

func TestCancelledRequestsLeaveTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newCPUQueue(1, func() bool { return true })
		for range slotsPerCore {
			finish, err := queue.AdmitRequest(t.Context())
			require.NoError(t, err)
			defer finish()
		}
		ctx, cancel := context.WithTimeout(t.Context(), maxSlotDuration/2)
		defer cancel()
		var requests sync.WaitGroup
		for range 3 {
			requests.Go(func() {
				_, err := queue.AdmitRequest(ctx)
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			})
		}
		requests.Wait()
		require.Empty(t, queue.head)
	})
}

func TestSaturationFollowsTheScheduler(t *testing.T) {
	queue := NewCPUQueue()
	var isStopped atomic.Bool
	var loops sync.WaitGroup
	for range 4 * maxRunnablePerCore * runtime.GOMAXPROCS(0) {
		loops.Go(func() {
			for !isStopped.Load() {
				runtime.Gosched()
			}
		})
	}
	assert.Eventually(t, queue.isSaturated, time.Minute, time.Millisecond)
	isStopped.Store(true)
	loops.Wait()
	require.Eventually(t, func() bool { return !queue.isSaturated() }, time.Minute, time.Millisecond)
}
