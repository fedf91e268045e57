// Package budget bounds the number and the memory of concurrent requests.
package budget

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"restripe/internal/base/timing"
)

// Pool grants bytes to tenants in rotation, and in the order of the requests of each. A request above its capacity
// takes the whole pool.
type Pool struct {
	capacityBytes int64
	available     *semaphore.Weighted
	turns         turnLocks
	waiterCount   atomic.Int64
	grantedBytes  atomic.Int64
}

// NewPool returns a pool of capacityBytes.
func NewPool(capacityBytes int64) *Pool {
	return &Pool{capacityBytes: capacityBytes, available: semaphore.NewWeighted(capacityBytes)}
}

// Grant is a share of a pool, which must be released once.
type Grant struct {
	Pool      *Pool
	ByteCount int64
}

// ReleaseBytes returns the grant to its pool.
func (grant Grant) ReleaseBytes() {
	grant.Pool.grantedBytes.Add(-grant.ByteCount)
	grant.Pool.available.Release(grant.ByteCount)
}

// TryAcquireBytes grants byteCount bytes only if that needs no wait.
func (pool *Pool) TryAcquireBytes(byteCount int64) (grant Grant, isGranted bool) {
	grant = Grant{pool, min(byteCount, pool.capacityBytes)}
	isGranted = !pool.HasWaiters() && pool.available.TryAcquire(grant.ByteCount)
	if isGranted {
		pool.grantedBytes.Add(grant.ByteCount)
	}
	return grant, isGranted
}

// AcquireBytes waits for byteCount bytes. If ctx ends first, it returns the cause.
func (pool *Pool) AcquireBytes(ctx context.Context, byteCount int64) (Grant, error) {
	grant, isGranted := pool.TryAcquireBytes(byteCount)
	if isGranted {
		return grant, nil
	}
	defer timing.GetTrace(ctx).StartWait(timing.QueuePhase).Finish()
	pool.waiterCount.Add(1)
	defer pool.waiterCount.Add(-1)
	if pool.turns.runInTurn(ctx, func() error { return pool.available.Acquire(ctx, grant.ByteCount) }) != nil {
		return Grant{}, context.Cause(ctx)
	}
	pool.grantedBytes.Add(grant.ByteCount)
	return grant, nil
}

// IsHalfFree reports whether half of the pool could be granted without a wait.
func (pool *Pool) IsHalfFree() bool { return 2*pool.grantedBytes.Load() <= pool.capacityBytes }

// HasWaiters reports whether a holder that is stalled delays another request.
func (pool *Pool) HasWaiters() bool { return pool.waiterCount.Load() > 0 }
