package budget

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
)

// tenantLoad runs closed-loop clients in a synctest bubble.
type tenantLoad struct {
	ctx     context.Context
	clients sync.WaitGroup
}

func newTenantLoad(t *testing.T) *tenantLoad {
	ctx, cancel := context.WithCancel(context.Background())
	load := &tenantLoad{ctx: ctx}
	t.Cleanup(load.clients.Wait)
	t.Cleanup(cancel)
	return load
}

// startClients returns the number of their finished requests, each of which holds what acquire grants for duration.
func (load *tenantLoad) startClients(
	name string, clientCount int, duration time.Duration, acquire func(context.Context) (func(), error),
) *atomic.Int64 {
	ctx, finishedCount := WithTenant(load.ctx, name), &atomic.Int64{}
	for range clientCount {
		load.clients.Go(func() {
			for ctx.Err() == nil {
				if release, err := acquire(ctx); err == nil {
					_ = clock.Sleep(ctx, duration)
					finishedCount.Add(1)
					release()
				}
			}
		})
	}
	synctest.Wait()
	return finishedCount
}

func measureTenantWait(t *testing.T, name string, acquire func(context.Context) (func(), error)) time.Duration {
	startedAt := time.Now()
	release, err := acquire(WithTenant(t.Context(), name))
	require.NoError(t, err)
	release()
	return time.Since(startedAt)
}

func newSaturatedQueue() *RequestQueue { return newRequestQueue(1, func() bool { return true }) }

func TestQuietTenantDoesNotWaitForTheSlotsOfABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newSaturatedQueue()
		finishedCount := newTenantLoad(t).startClients("busy", 512, time.Second, queue.AdmitRequest)
		for range 100 {
			time.Sleep(101 * time.Millisecond)
			require.Zero(t, measureTenantWait(t, "quiet", queue.AdmitRequest))
		}
		require.EqualValues(t, 10*slotsPerCore, finishedCount.Load())
	})
}

func TestTenantsGetEqualSlotTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, load := newSaturatedQueue(), newTenantLoad(t)
		longCount := load.startClients("long requests", 500, time.Second, queue.AdmitRequest)
		shortCount := load.startClients("short requests", 20, time.Second/10, queue.AdmitRequest)
		time.Sleep(100 * time.Second)
		require.InEpsilon(t, 10*longCount.Load(), shortCount.Load(), 0.1)
		require.GreaterOrEqual(t, longCount.Load()+shortCount.Load()/10, int64(99*slotsPerCore))
	})
}

func TestOverflowComesFromTheLongestQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newSaturatedQueue()
		ctx, cancel := context.WithCancel(t.Context())
		var requests sync.WaitGroup
		var mutex sync.Mutex
		refusedCounts := map[string]int{}
		sendRequests := func(name string, requestCount int) {
			for range requestCount {
				requests.Go(func() {
					if _, err := queue.AdmitRequest(WithTenant(ctx, name)); errors.Is(err, ErrQueueFull) {
						mutex.Lock()
						defer mutex.Unlock()
						refusedCounts[name]++
					}
				})
			}
			synctest.Wait()
		}
		sendRequests("busy", slotsPerCore+MaxWaitingRequests)
		sendRequests("quiet", reservedSlotsPerCore+50)
		require.Equal(t, map[string]int{"busy": 50}, refusedCounts)
		cancel()
		requests.Wait()
		time.Sleep(2 * maxSlotDuration)
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		require.Empty(t, queue.waiters.tenants)
	})
}

func TestPoolServesTenantsInRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1)
		acquire := func(ctx context.Context) (func(), error) {
			grant, err := pool.AcquireBytes(ctx, 1)
			return grant.ReleaseBytes, err
		}
		t.Cleanup(func() { require.Empty(t, pool.turns.locks) })
		newTenantLoad(t).startClients("busy", 512, time.Second, acquire)
		require.Equal(t, 2*time.Second, measureTenantWait(t, "quiet", acquire))
	})
}

func TestGateBoundsTransfersOnlyOnASharedAndSaturatedCPU(t *testing.T) {
	const transferCount, duration = 64, 20 * time.Millisecond
	for _, test := range []struct {
		name                  string
		tenants               []string
		isSaturated           bool
		byteCount             int64
		expectedFinishedCount int64
	}{
		{"shared and saturated", []string{"quiet", "busy"}, true, gatedBytesPerCore / 4, 4},
		{"one tenant", []string{"busy", "busy"}, true, gatedBytesPerCore / 4, transferCount},
		{"idle CPU", []string{"quiet", "busy"}, false, gatedBytesPerCore / 4, transferCount},
		{"small transfers", []string{"quiet", "busy"}, true, maxUngatedBytes, transferCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := &TransferGate{
				inFlight:    NewPool(gatedBytesPerCore),
				isSaturated: func() bool { return test.isSaturated },
			}
			for _, name := range test.tenants {
				gate.NoteRequest(WithTenant(t.Context(), name))
			}
			finishedCount := newTenantLoad(t).startClients(
				"busy",
				transferCount,
				0,
				func(ctx context.Context) (func(), error) {
					return func() {}, gate.RunTransfer(ctx, test.byteCount,
						func() error { return clock.Sleep(ctx, duration) })
				},
			)
			time.Sleep(3 * duration / 2)
			require.Equal(t, test.expectedFinishedCount, finishedCount.Load(), test.name)
		})
	}
}

func TestUploadWaitsAfterEachSliceOnlyOnASharedCPU(t *testing.T) {
	for otherTenant, expectedWaitCount := range map[string]int{"quiet": 3, "busy": 0} {
		waitCount := 0
		gate := &TransferGate{isSaturated: func() bool { return true }}
		gate.waitForIdleCore = func(context.Context) error {
			waitCount++
			return nil
		}
		ctx := WithTenant(t.Context(), "busy")
		gate.NoteRequest(WithTenant(t.Context(), otherTenant))
		gate.NoteRequest(ctx)
		byteCount, err := io.Copy(io.Discard, gate.NewPacedReader(ctx, bytes.NewReader(make([]byte, 3*sliceBytes+1))))
		require.NoError(t, err)
		require.EqualValues(t, 3*sliceBytes+1, byteCount)
		require.Equal(t, expectedWaitCount, waitCount, otherTenant)
	}
}

// On one core, a turn that does not park would leave the other goroutine without a chance to run.
func TestIdleQueueLetsRunnableGoroutinesGoFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const turnCount = 1000
	var finishedCount atomic.Int64
	var others sync.WaitGroup
	precededCount := 0
	for turn := range int64(turnCount) {
		others.Go(func() { finishedCount.Add(1) })
		require.NoError(t, getIdleQueue().waitForIdleCore(t.Context()))
		if finishedCount.Load() > turn {
			precededCount++
		}
		others.Wait()
	}
	// The runtime's monitor thread may poll first, at most once in 10 ms.
	require.Greater(t, precededCount, turnCount/2)
	require.Zero(t, idleWaiterCount.Load())
}

func TestStalledTransferLeavesTheGate(t *testing.T) {
	for staysSaturated, expectedChecks := range map[bool]time.Duration{true: maxGateChecks, false: 1} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			gate := &TransferGate{inFlight: NewPool(gatedBytesPerCore), sharedUntil: startedAt.Add(time.Hour)}
			gate.isSaturated = func() bool { return staysSaturated || time.Since(startedAt) == 0 }
			runTransfer := func(duration time.Duration) func(context.Context) (func(), error) {
				return func(ctx context.Context) (func(), error) {
					return func() {}, gate.RunTransfer(ctx, gatedBytesPerCore,
						func() error { return clock.Sleep(ctx, duration) })
				}
			}
			newTenantLoad(t).startClients("stalled", 1, 0, runTransfer(time.Hour))
			require.Equal(t, expectedChecks*saturationPollInterval, measureTenantWait(t, "other", runTransfer(0)))
		})
	}
}
