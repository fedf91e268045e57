package rpc

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

const testDialDuration = 2 * time.Millisecond

// newCountingPool returns a pool whose dials are counted, and end with the result of waitForPeer.
func newCountingPool(
	t *testing.T, waitForPeer func(ctx context.Context, dialNumber int64) error,
) (*connectionPool, *atomic.Int64) {
	client, dialCount := NewClient(newCredentials(t), &Meter{}), &atomic.Int64{}
	t.Cleanup(client.Close)
	client.idle.dial = func(ctx context.Context, _ poolKey, _ func()) (*connection, error) {
		if err := waitForPeer(ctx, dialCount.Add(1)); err != nil {
			return nil, err
		}
		pipe, _ := net.Pipe()
		return &connection{socket: newSocket(pipe, &Meter{}, qos.ClassClient)}, nil
	}
	return &client.idle, dialCount
}

func waitForHandshake(ctx context.Context, _ int64) error { return clock.Sleep(ctx, testDialDuration) }

// runCalls starts callCount calls at once, and returns when the last one got its connection.
func runCalls(
	t *testing.T, pool *connectionPool, callCount int, callDuration time.Duration,
) (longestWait time.Duration) {
	var calls sync.WaitGroup
	startTime := time.Now()
	for range callCount {
		calls.Go(func() {
			acquired, err := pool.acquireConnection(t.Context(), poolKey{})
			if assert.NoError(t, err) {
				time.Sleep(callDuration)
				pool.putConnection(poolKey{}, acquired)
			}
		})
	}
	calls.Wait()
	return time.Since(startTime) - callDuration
}

func TestBurstOfShortCallsSharesFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, dialCount := newCountingPool(t, waitForHandshake)
		require.Less(t, runCalls(t, pool, 1000, time.Millisecond), 300*time.Millisecond)
		require.Less(t, dialCount.Load(), int64(20))
	})
}

func TestLongCallsDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, _ := newCountingPool(t, waitForHandshake)
		require.LessOrEqual(t, runCalls(t, pool, 100, time.Minute), 100*testDialDuration/maxConcurrentDials)
	})
}

func TestLostDialsDoNotBlockLaterOnesAndAreAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var abandonedCount atomic.Int64
		pool, _ := newCountingPool(t, func(ctx context.Context, dialNumber int64) error {
			if dialNumber <= maxConcurrentDials {
				<-ctx.Done()
				abandonedCount.Add(1)
			}
			return ctx.Err()
		})
		require.Equal(t, slowDialDelay, runCalls(t, pool, maxConcurrentDials, time.Minute))
		require.EqualValues(t, maxConcurrentDials, abandonedCount.Load())
		require.Empty(t, pool.queues)
	})
}

func TestSlowDialsToManyPeersDoNotMultiply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount, callsPerPeer, dialDuration = 4000, 3, 4 * time.Second
		pool, dialCount := newCountingPool(
			t, func(ctx context.Context, _ int64) error { return clock.Sleep(ctx, dialDuration) },
		)
		var calls sync.WaitGroup
		for index := range topology.NodeID(peerCount * callsPerPeer) {
			calls.Go(func() {
				key := poolKey{peer: topology.Peer{ID: index % peerCount}}
				if acquired, err := pool.acquireConnection(t.Context(), key); assert.NoError(t, err) {
					pool.putConnection(key, acquired)
				}
			})
		}
		time.Sleep(dialDuration - time.Millisecond)
		assert.LessOrEqual(t, dialCount.Load(), int64(peerCount+busyDialCount))
		calls.Wait()
		time.Sleep(dialDuration)
	})
}

func TestHandshakesThatOutlastTheirCallsAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeDuration = 10 * time.Second
		pool, dialCount := newCountingPool(
			t, func(ctx context.Context, _ int64) error { return clock.Sleep(ctx, handshakeDuration) },
		)
		startTime := time.Now()
		for isConnected := false; !isConnected; {
			require.LessOrEqual(t, time.Since(startTime), handshakeDuration)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := pool.acquireConnection(ctx, poolKey{})
			cancel()
			isConnected = err == nil
		}
		require.Less(t, dialCount.Load(), int64(10))
		time.Sleep(handshakeDuration)
	})
}

func TestSlowHandshakeStartsNoFurtherDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, dialCount := newCountingPool(
			t, func(ctx context.Context, _ int64) error { return clock.Sleep(ctx, slowHandshakeDelay/2) },
		)
		dial := pool.dial
		pool.dial = func(ctx context.Context, key poolKey, onConnected func()) (*connection, error) {
			onConnected()
			return dial(ctx, key, onConnected)
		}
		runCalls(t, pool, 1, time.Minute)
		require.EqualValues(t, 1, dialCount.Load())
	})
}

func TestFailedDialFailsOnlyCallsThatPrecededIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRefused := errors.New("refused")
		pool, _ := newCountingPool(t, func(ctx context.Context, dialNumber int64) error {
			if dialNumber == 1 {
				time.Sleep(testDialDuration / 2)
				return errRefused
			}
			return waitForHandshake(ctx, dialNumber)
		})
		go func() {
			_, err := pool.acquireConnection(t.Context(), poolKey{})
			assert.ErrorIs(t, err, errRefused)
		}()
		time.Sleep(testDialDuration / 4)
		runCalls(t, pool, 1, time.Second)
	})
}

func TestDialsFollowThePaceWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialCount = 12
		paced, results := newLimiter(qos.ClassRepair), make(chan error, dialCount)
		paced.updateRates(func() { paced.capRate, paced.paceRate = 1e6, 1e4 })
		for range dialCount {
			go func() { results <- paced.waitForDial(t.Context(), func() bool { return false }) }()
		}
		time.Sleep(3 * time.Second)
		require.LessOrEqual(t, len(results), 2)
		paced.updateRates(func() { paced.paceRate = 0 })
		time.Sleep(3 * time.Second)
		require.Len(t, results, dialCount)
	})
}

func TestCallThatWaitsForItsHandshakeCausesNoProbe(t *testing.T) {
	const serverCount = 4
	runNetwork(t, serverCount+1, 1e6, func(t *testing.T, network *simulatedNetwork) {
		caller, ctx := network.nodes[0], qos.WithClass(t.Context(), qos.ClassRepair)
		caller.meter.SetRate(qos.ClassRepair, 5e4)
		for index := 1; index < serverCount; index++ {
			go func() {
				_, err := transferMethod.Call(ctx, caller.client, topology.Peer{Address: strconv.Itoa(index)}, true)
				assert.NoError(t, err)
			}()
		}
		synctest.Wait()
		startedAt, peer := time.Now(), topology.Peer{ID: 1, Address: strconv.Itoa(serverCount)}
		require.NoError(t, caller.client.Health.RunWhileReachable(ctx, peer, func(ctx context.Context) error {
			_, err := transferMethod.Call(ctx, caller.client, peer, true)
			return err
		}))
		require.Greater(t, time.Since(startedAt), 5*time.Second)
		probeByteCount, _ := caller.meter.GetByteCounts(qos.ClassControl)
		require.Zero(t, probeByteCount)
	})
}
