package budget

import (
	"context"
	"errors"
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
func runRequests(t *testing.T, queue *RequestQueue, requestCount int, duration time.Duration) []time.Duration {
	var requests sync.WaitGroup
	waits, startTime := make([]time.Duration, requestCount), time.Now()
	for index := range waits {
		requests.Go(func() {
			if release, err := queue.AdmitRequest(t.Context()); assert.NoError(t, err) {
				defer release()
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
			queue := newRequestQueue(1, func() bool { return true })
			for index, wait := range runRequests(t, queue, 5*slotsPerCore, duration) {
				require.Equal(t, time.Duration(index/slotsPerCore)*min(duration, maxSlotDuration), wait, "request %d",
					index)
			}
			queue.mutex.Lock()
			defer queue.mutex.Unlock()
			require.Equal(t, slotsPerCore, queue.freeFixedSlots)
		})
	}
}

func TestUnsaturatedProcessAddsSlotsAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const immediateCount = 2 * slotsPerCore
		waits := runRequests(t, newRequestQueue(1, func() bool { return false }), immediateCount+extraSlotsPerSecond,
			time.Hour)
		require.Zero(t, waits[immediateCount-1])
		require.InDelta(t, time.Second, waits[len(waits)-1], float64(saturationPollInterval))
	})
}

func TestExtraSlotsAreReusedUntilSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 100 * time.Millisecond
		startTime := time.Now()
		queue := newRequestQueue(1, func() bool { return time.Since(startTime) >= time.Second })
		startCounts := map[time.Duration]int{}
		for _, wait := range runRequests(t, queue, 600, duration) {
			startCounts[wait.Truncate(duration)]++
		}
		require.Greater(t, startCounts[time.Second-duration], extraSlotsPerSecond)
		require.Equal(t, slotsPerCore, startCounts[time.Second+duration])
	})
}

func TestLatePollHoldsBackExtraSlotsForALimitedTime(t *testing.T) {
	for lateness, expectedWait := range map[time.Duration]time.Duration{
		10 * time.Millisecond: 0, 100 * time.Millisecond: 400 * time.Millisecond, time.Minute: time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := newRequestQueue(1, func() bool { return false })
			queue.pollExtraSlots(lateness)
			waits := runRequests(t, queue, slotsPerCore+1, time.Hour)
			require.Zero(t, waits[slotsPerCore-1])
			require.InDelta(t, expectedWait, waits[slotsPerCore], float64(saturationPollInterval))
		})
	}
}

func TestCancelledRequestsLeaveTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newRequestQueue(1, func() bool { return true })
		for range slotsPerCore {
			release, err := queue.AdmitRequest(t.Context())
			require.NoError(t, err)
			defer release()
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
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		require.Zero(t, queue.waiters.waiterCount)
	})
}

// The first waiter is still checking for saturation when a slot is freed and a new request arrives.
func TestNewRequestDoesNotOvertakeWaitingOne(t *testing.T) {
	for range 200 {
		checks := make(chan struct{}, 1)
		queue := newRequestQueue(1, func() bool {
			select {
			case checks <- struct{}{}:
			default:
			}
			runtime.Gosched()
			return true
		})
		var releases []func()
		for range slotsPerCore {
			release, err := queue.AdmitRequest(t.Context())
			require.NoError(t, err)
			releases = append(releases, release)
		}
		var waiting sync.WaitGroup
		waiting.Go(func() {
			release, err := queue.AdmitRequest(t.Context())
			assert.NoError(t, err)
			t.Cleanup(release)
		})
		<-checks
		releases[0]()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := queue.AdmitRequest(ctx)
		require.ErrorIs(t, err, context.Canceled, "the only free slot belongs to the earlier request")
		waiting.Wait()
	}
}

func TestFullQueueRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newRequestQueue(1, func() bool { return true })
		ctx, cancel := context.WithCancel(t.Context())
		var requests sync.WaitGroup
		var refusedCount atomic.Int64
		for range slotsPerCore + MaxWaitingRequests + 3 {
			requests.Go(func() {
				if _, err := queue.AdmitRequest(ctx); errors.Is(err, ErrQueueFull) {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		require.EqualValues(t, 3, refusedCount.Load())
		cancel()
		requests.Wait()
		_, err := queue.AdmitRequest(t.Context())
		require.NoError(t, err)
	})
}

func TestSaturationFollowsTheBackendAndTheScheduler(t *testing.T) {
	require.True(t, NewRequestQueue(func() bool { return true }).isSaturated())
	queue := NewRequestQueue(func() bool { return false })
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
