package shardclient

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/storage"
)

func TestCongestionLimitFallsGrowsAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slowCount, admittedCount atomic.Int64
		window := congestionWindow{countSlowArrivals: slowCount.Load}
		requireAdmitted := func(expected int) {
			t.Helper()
			synctest.Wait()
			require.EqualValues(t, expected, admittedCount.Load())
		}
		for range 50 {
			require.NoError(t, window.acquireSlot(t.Context()))
		}
		for range 50 {
			window.releaseSlot(true)
		}
		for range 20 {
			go func() {
				if window.acquireSlot(t.Context()) == nil {
					admittedCount.Add(1)
				}
			}()
		}
		requireAdmitted(minCongestionLimit)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, window.acquireSlot(ctx), context.DeadlineExceeded)
		window.releaseSlot(false)
		requireAdmitted(minCongestionLimit + 2)
		slowCount.Add(1)
		time.Sleep(congestionExpiry)
		requireAdmitted(minCongestionLimit + 2)
		time.Sleep(congestionExpiry)
		requireAdmitted(20)
		require.Equal(t, 19, window.runningCount)
	})
}

func TestInputOfUsualLatencyIsNotOverdueOnCongestedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 8 * time.Second
		client := &Client{congestion: newCongestionWindows(func() int64 { return 0 })}
		getDelay := func(blockCount int64) time.Duration {
			return (&attempt{reconstruction: &reconstruction{client: client}, Arena: shard.Arena{BlockCount: blockCount}}).getOverdueDelay()
		}
		client.latencies.recordLatency(storage.MaxPieceBlocks, latency, false)
		rowWindow := &client.congestion[sizeClassCount-1]
		require.NoError(t, rowWindow.acquireSlot(t.Context()))
		rowWindow.releaseSlot(true)
		require.Greater(t, getDelay(storage.MaxPieceBlocks), 2*latency)
		require.Equal(t, maxHedgeDelay, getDelay(1))
		time.Sleep(2 * congestionExpiry)
		require.Less(t, getDelay(storage.MaxPieceBlocks), latency)
	})
}
