package usage

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/access"
	"restripe/internal/tablet"
)

const gatewayCount = 4

func startLimiters(ctx context.Context, tasks *sync.WaitGroup, isRootDown bool) (limiters []*Limiter) {
	allocator := &shareAllocator{}
	for id := range topology.NodeID(gatewayCount) {
		limiter := &Limiter{
			gateway:       id,
			buckets:       map[limitKey]*tokenBucket{},
			countGateways: func() int { return gatewayCount },
		}
		limiter.exchange = func(ctx context.Context, report demandReport) ([]float64, error) {
			if isRootDown {
				return nil, errkind.Unavailable
			}
			return allocator.serveExchange(ctx, nil, tablet.RequestID{}, report)
		}
		tasks.Go(func() { limiter.RunExchanges(ctx) })
		limiters = append(limiters, limiter)
	}
	return limiters
}

func TestLimitsHoldAcrossGateways(t *testing.T) {
	const limit, seconds, pieceBytes, busy = 100, 60, 64 << 10, time.Microsecond
	customer := access.Customer{Name: "alice", RequestsPerSecond: limit, BytesPerSecond: limit * pieceBytes}
	waits := map[string]func(*Limiter, context.Context) error{
		"requests": func(limiter *Limiter, ctx context.Context) error { return limiter.WaitForRequest(ctx, customer) },
		"bandwidth": func(limiter *Limiter, ctx context.Context) error {
			return limiter.WaitForBytes(ctx, customer, pieceBytes)
		},
	}
	for _, test := range []struct {
		name string
		// pauses has the time between the requests to each gateway that the customer uses.
		pauses        []time.Duration
		isRootDown    bool
		expectedRates []float64
	}{
		{"one gateway", []time.Duration{busy}, false, []float64{100}},
		{"all gateways", []time.Duration{busy, busy, busy, busy}, false, []float64{25, 25, 25, 25}},
		{"uneven demand", []time.Duration{busy, time.Second / 10}, false, []float64{87, 10}},
		{"below the limit", []time.Duration{time.Second / 60, time.Second / 10}, false, []float64{60, 10}},
		{"without the root", []time.Duration{busy}, true, []float64{25}},
	} {
		for kind, wait := range waits {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
				defer cancel()
				var tasks sync.WaitGroup
				limiters, rates := startLimiters(ctx, &tasks, test.isRootDown), make([]float64, len(test.pauses))
				for index, pause := range test.pauses {
					limiters[index].getCustomer = func(string) access.Customer { return customer }
					tasks.Go(func() {
						for clock.Sleep(ctx, pause) == nil && wait(limiters[index], ctx) == nil {
							rates[index] += 1.0 / seconds
						}
					})
				}
				tasks.Wait()
				require.InDeltaSlice(t, test.expectedRates, rates, 2, "%s, %s: %v", test.name, kind, rates)
			})
		}
	}
}

func TestExcessRequestsAreRefusedAndDelayNoOtherCustomer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var tasks, requests sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		limiter := startLimiters(ctx, &tasks, false)[0]
		var refusedCount atomic.Int64
		for range 2 * maxWaitingRequests {
			requests.Go(func() {
				err := limiter.WaitForRequest(ctx, access.Customer{Name: "alice", RequestsPerSecond: 4})
				if errors.Is(err, budget.ErrQueueFull) {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		require.InDelta(t, maxWaitingRequests, refusedCount.Load(), 1)
		startedAt := time.Now()
		require.NoError(t, limiter.WaitForRequest(ctx, access.Customer{Name: "bob", RequestsPerSecond: 4}))
		require.Zero(t, time.Since(startedAt))
		requests.Wait()
		require.Equal(t, maxRequestDelay, time.Since(startedAt))
		require.InDelta(t, 2*maxWaitingRequests-20, refusedCount.Load(), 2)
		time.Sleep(2 * idleTimeout)
		require.Empty(t, limiter.measureDemands())
	})
}

// F833.
func TestRunningTransferFollowsTheCurrentBandwidth(t *testing.T) {
	const pieceBytes, pieceCount = 1000, 1000
	synctest.Test(t, func(t *testing.T) {
		atStart := access.Customer{Name: "alice", BytesPerSecond: pieceBytes}
		current := atStart
		limiter := &Limiter{
			buckets: map[limitKey]*tokenBucket{}, countGateways: func() int { return 1 },
			getCustomer: func(string) access.Customer { return current },
		}
		for _, test := range []struct{ piecesPerSecond, expectedSeconds int64 }{{1, 1000}, {100, 10}, {10, 100}, {0, 0}} {
			current.BytesPerSecond = test.piecesPerSecond * pieceBytes
			startedAt := time.Now()
			for range pieceCount {
				require.NoError(t, limiter.WaitForBytes(t.Context(), atStart, pieceBytes))
			}
			require.InDelta(t, test.expectedSeconds, time.Since(startedAt).Seconds(), 2)
		}
	})
}
