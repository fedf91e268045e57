package budget

import "context"

// reserveDivisors holds, for each size class in ascending order, the divisors of a pool's capacity that give the
// largest request of the class and its reserve. The reserves add up to an eighth of the capacity.
var reserveDivisors = [...]struct{ maxRequest, reserve int64 }{{1024, 64}, {256, 64}, {64, 32}, {16, 16}}

// SizeClassPool is a pool in which a small request does not wait for large ones. All requests queue in order for its
// shared part, so none starves. A small one also queues for the reserve of its size class, and takes the earlier grant.
type SizeClassPool struct {
	capacityBytes int64
	shared        *Pool
	reserves      [len(reserveDivisors)]*Pool
}

// NewSizeClassPool returns a pool whose shared part and reserves have capacityBytes in total.
func NewSizeClassPool(capacityBytes int64) *SizeClassPool {
	pool, sharedBytes := &SizeClassPool{capacityBytes: capacityBytes}, capacityBytes
	for index, divisors := range reserveDivisors {
		pool.reserves[index] = NewPool(capacityBytes / divisors.reserve)
		sharedBytes -= pool.reserves[index].capacityBytes
	}
	pool.shared = NewPool(sharedBytes)
	return pool
}

// AcquireBytes waits for byteCount bytes. If ctx ends first, it returns the cause.
func (pool *SizeClassPool) AcquireBytes(ctx context.Context, byteCount int64) (Grant, error) {
	for index, divisors := range reserveDivisors {
		if byteCount <= pool.capacityBytes/divisors.maxRequest {
			return acquireFromEitherPool(ctx, byteCount, pool.reserves[index], pool.shared)
		}
	}
	return pool.shared.AcquireBytes(ctx, byteCount)
}

// acquireFromEitherPool returns the grant of preferred if both pools grant byteCount bytes.
func acquireFromEitherPool(ctx context.Context, byteCount int64, preferred, other *Pool) (Grant, error) {
	for _, pool := range [...]*Pool{preferred, other} {
		if grant, isGranted := pool.TryAcquireBytes(byteCount); isGranted {
			return grant, nil
		}
	}
	waitCtx, cancel := context.WithCancel(ctx)
	otherGrants := make(chan Grant, 1)
	go func() {
		// After an error the grant has no pool.
		grant, _ := other.AcquireBytes(waitCtx, byteCount)
		cancel()
		otherGrants <- grant
	}()
	grant, err := preferred.AcquireBytes(waitCtx, byteCount)
	cancel()
	if otherGrant := <-otherGrants; otherGrant.Pool != nil {
		if grant.Pool == nil {
			return otherGrant, nil
		}
		otherGrant.ReleaseBytes()
	}
	return grant, err
}
