package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// An idle bucket saves up the tokens of bucketDepth, which makes up for a late timer, or else bucketDepthShare of a
// burst, which makes up for a wait at the other end. That share is below 1, so two full bursts of a low cap are never
// adjacent.
const (
	bucketDepth      = 20 * time.Millisecond
	bucketDepthShare = 0.9
)

// turnQueue is a lock that serves its waiters in order of arrival. Its capacity is 1.
type turnQueue chan struct{}

func (queue turnQueue) acquireTurn(ctx context.Context) error {
	select {
	case queue <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (queue turnQueue) releaseTurn() { <-queue }

// tokenBucket admits a burst whenever it has no debt. Unlike rate.Limiter it promises no waiter a time, so a new
// rate or a refund applies to those that already wait. Only the first waiter runs a timer.
type tokenBucket struct {
	turn turnQueue
	// changed wakes the first waiter after its delay has become shorter.
	changed chan struct{}
	// queuedBytes is the sum of what the waiters will be charged.
	queuedBytes atomic.Int64

	mutex sync.Mutex
	// bytesPerSecond is 0 for a bucket that admits everything.
	bytesPerSecond, burstBytes float64
	// tokens was the balance at updatedAt. It is negative in debt.
	tokens    float64
	updatedAt time.Time
}

func (bucket *tokenBucket) setRate(bytesPerSecond, burstBytes float64) {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	bucket.refillLocked()
	if bytesPerSecond == 0 || bytesPerSecond > bucket.bytesPerSecond {
		sendSignal(bucket.changed)
	}
	if burstBytes < bucket.burstBytes {
		// A much lower rate would need many seconds to pay for the last burst.
		bucket.tokens = max(bucket.tokens, -burstBytes)
	}
	bucket.bytesPerSecond, bucket.burstBytes = bytesPerSecond, burstBytes
}

// sendSignal does not wait for room in signals.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (bucket *tokenBucket) refillLocked() {
	now := time.Now()
	if bucket.bytesPerSecond == 0 {
		bucket.tokens = 0
	} else {
		maxTokens := max(bucketDepth.Seconds()*bucket.bytesPerSecond, bucketDepthShare*bucket.burstBytes)
		bucket.tokens = min(bucket.tokens+now.Sub(bucket.updatedAt).Seconds()*bucket.bytesPerSecond, maxTokens)
	}
	bucket.updatedAt = now
}

// addTokens refunds a positive byteCount and charges a negative one.
func (bucket *tokenBucket) addTokens(byteCount int) {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	bucket.refillLocked()
	bucket.tokens += float64(byteCount)
	if byteCount > 0 {
		sendSignal(bucket.changed)
	}
}

// getDelay returns the time until the debt is at most maxDebtBytes.
func (bucket *tokenBucket) getDelay(maxDebtBytes int64) time.Duration {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	bucket.refillLocked()
	if excessBytes := -bucket.tokens - float64(maxDebtBytes); excessBytes > 0 && bucket.bytesPerSecond > 0 {
		return time.Duration(excessBytes / bucket.bytesPerSecond * float64(time.Second))
	}
	return 0
}

// estimateWait returns how long a new caller of takeTokens would wait if the rate stayed the same.
func (bucket *tokenBucket) estimateWait() time.Duration {
	return bucket.getDelay(-bucket.queuedBytes.Load())
}

// takeTokens waits for the caller's turn and for the end of the debt, and then charges and returns
// byteCount, or the size of a burst if that is now smaller.
func (bucket *tokenBucket) takeTokens(ctx context.Context, byteCount int) (int, error) {
	bucket.queuedBytes.Add(int64(byteCount))
	defer bucket.queuedBytes.Add(-int64(byteCount))
	if err := bucket.turn.acquireTurn(ctx); err != nil {
		return 0, err
	}
	defer bucket.turn.releaseTurn()
	for delay := bucket.getDelay(0); delay > 0; delay = bucket.getDelay(0) {
		select {
		case <-time.After(delay):
		case <-bucket.changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	if bucket.burstBytes > 0 {
		byteCount = min(byteCount, int(bucket.burstBytes))
	}
	bucket.tokens -= float64(byteCount)
	return byteCount, nil
}
