package budget

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const sizeClassPoolBytes = 1 << 20

// startHolders makes holderCount goroutines each acquire byteCount bytes and hold them for duration.
func startHolders(
	t *testing.T, holders *sync.WaitGroup, pool *SizeClassPool, holderCount int, byteCount int64,
	duration time.Duration,
) {
	for range holderCount {
		holders.Go(func() {
			if grant, err := pool.AcquireBytes(t.Context(), byteCount); assert.NoError(t, err) {
				time.Sleep(duration)
				grant.ReleaseBytes()
			}
		})
	}
	synctest.Wait()
}

func measureWait(t *testing.T, pool *SizeClassPool, byteCount int64) time.Duration {
	startedAt := time.Now()
	grant, err := pool.AcquireBytes(t.Context(), byteCount)
	require.NoError(t, err)
	grant.ReleaseBytes()
	return time.Since(startedAt)
}

func TestRequestDoesNotWaitForLargerSizeClasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		defer holders.Wait()
		pool := NewSizeClassPool(sizeClassPoolBytes)
		for byteCount := int64(sizeClassPoolBytes / 4); byteCount > sizeClassPoolBytes/1024; byteCount /= 4 {
			startHolders(t, &holders, pool, 100, byteCount, time.Second)
			require.Zero(t, measureWait(t, pool, byteCount/4), "byteCount %d", byteCount/4)
		}
	})
}

func TestWaitingSmallRequestsUseTheWholePoolAndDoNotStarveALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The shared part has capacity for 14 of these requests, and their reserve for 1.
		const byteCount, concurrentCount = sizeClassPoolBytes / 16, 15
		var holders sync.WaitGroup
		defer holders.Wait()
		pool := NewSizeClassPool(sizeClassPoolBytes)
		startHolders(t, &holders, pool, 3*concurrentCount, byteCount, time.Second)
		holders.Go(func() {
			time.Sleep(time.Millisecond)
			startHolders(t, &holders, pool, 100*concurrentCount, byteCount, time.Second)
		})
		require.Equal(t, 3*time.Second, measureWait(t, pool, sizeClassPoolBytes))
	})
}

func TestSizeClassPoolNeitherExceedsNorLosesItsCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		var heldBytes atomic.Int64
		pool, random, errExpired := NewSizeClassPool(sizeClassPoolBytes), rand.New(
			rand.NewPCG(1, 1)), errors.New("expired")
		for range 2000 {
			byteCount, timeout := int64(sizeClassPoolBytes/2)>>random.IntN(12), time.Duration(
				random.IntN(100))*time.Second
			holders.Go(func() {
				ctx, cancel := context.WithTimeoutCause(t.Context(), timeout, errExpired)
				defer cancel()
				grant, err := pool.AcquireBytes(ctx, byteCount)
				if err != nil {
					assert.ErrorIs(t, err, errExpired)
					assert.Zero(t, grant)
					return
				}
				assert.LessOrEqual(t, heldBytes.Add(byteCount), int64(sizeClassPoolBytes))
				time.Sleep(time.Second)
				heldBytes.Add(-byteCount)
				grant.ReleaseBytes()
			})
		}
		holders.Wait()
		var freeBytes int64
		for _, part := range append(pool.reserves[:], pool.shared) {
			if grant, isGranted := part.TryAcquireBytes(sizeClassPoolBytes); isGranted {
				freeBytes += grant.ByteCount
			}
		}
		require.EqualValues(t, sizeClassPoolBytes, freeBytes)
	})
}
