package rpc

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"restripe/internal/base/clock"
)

const (
	// Reservations leave headroomShare of the cap plus headroomBytes for handshakes, messages, credits and TCP
	// acknowledgements, which arrive unannounced.
	headroomShare    = 0.035
	headroomBytes    = 32 << 10
	maxHeadroomShare = 0.1
	// paceShare of the window is the rate of the bucket, so that the window rarely blocks.
	paceShare = 0.995
	// A connection moves one quantum, 1/quantaPerSecond of the cap, per turn. Each costs four packets, so a low cap
	// has fewer quanta, of up to smallQuantumBytes; see journal/scale-machines.md.
	quantaPerSecond    = 160
	minQuantaPerSecond = 24
	smallQuantumBytes  = 48 << 10
	minQuantumBytes    = 1 << 10
	maxQuantumBytes    = 1 << 20
	// Calls that find no idle connection start at one per bytesPerDial of the cap, within these limits per second.
	// All nodes would otherwise spend the first second of a wave on handshakes.
	bytesPerDial             = 200 << 10
	minDialRate, maxDialRate = 5, 50
	burstQuanta              = 3
)

// limiter caps one direction of one class. A token bucket spreads the bytes over time and serves connections
// in turn. It cannot bound a window, because a peer or the kernel may delay bytes and then move them at once.
// Bytes therefore also hold room in a window, from before they are sent until one second after they are known
// to have arrived. All bytes that cross the wire within any second hold room at its end.
type limiter struct {
	bytesPerSecond int64
	quantumBytes   int
	windowBytes    int
	bucket, dials  *rate.Limiter
	// turn queues the callers of reserveBytes.
	turn chan struct{}

	mutex     sync.Mutex
	heldBytes int
	// expiries lists the held bytes that have arrived, the oldest first.
	expiries []expiry
}

type expiry struct {
	time      time.Time
	byteCount int
}

func newLimiter(bytesPerSecond int64) *limiter {
	smallBytes := min(bytesPerSecond/minQuantaPerSecond, smallQuantumBytes)
	quantumBytes := int(min(max(bytesPerSecond/quantaPerSecond, smallBytes, minQuantumBytes), maxQuantumBytes))
	capBytes := float64(bytesPerSecond)
	windowBytes := capBytes - min(headroomShare*capBytes+headroomBytes, maxHeadroomShare*capBytes)
	return &limiter{
		bytesPerSecond: bytesPerSecond, windowBytes: int(windowBytes), quantumBytes: quantumBytes, turn: make(chan struct{}, 1),
		bucket: rate.NewLimiter(rate.Limit(paceShare*windowBytes), burstQuanta*quantumBytes),
		dials:  rate.NewLimiter(rate.Limit(min(max(capBytes/bytesPerDial, minDialRate), maxDialRate)), 1),
	}
}

// takeTokens returns the delay after which the bucket has paid for byteCount.
func (limiter *limiter) takeTokens(byteCount int) time.Duration {
	now, burstBytes := time.Now(), limiter.bucket.Burst()
	for ; byteCount > burstBytes; byteCount -= burstBytes {
		limiter.bucket.ReserveN(now, burstBytes)
	}
	return limiter.bucket.ReserveN(now, byteCount).DelayFrom(now)
}

func (limiter *limiter) waitForTokens(ctx context.Context, byteCount int) error {
	if delay := limiter.takeTokens(byteCount); delay > 0 {
		return clock.Sleep(ctx, delay)
	}
	return nil
}

func (limiter *limiter) reserveBytes(ctx context.Context, byteCount int) error {
	select {
	case limiter.turn <- struct{}{}:
		defer func() { <-limiter.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		delay := limiter.tryReserveBytes(byteCount)
		if delay == 0 {
			return nil
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// tryReserveBytes returns 0, or the earliest delay after which the window can have more room.
func (limiter *limiter) tryReserveBytes(byteCount int) time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	now := time.Now()
	limiter.dropExpiredLocked(now)
	// The test for half of a quantum lets a cap below one quantum make progress.
	if limiter.heldBytes+byteCount <= limiter.windowBytes || limiter.heldBytes < minQuantumBytes/2 {
		limiter.heldBytes += byteCount
		return 0
	}
	if len(limiter.expiries) == 0 {
		return time.Second
	}
	return limiter.expiries[0].time.Sub(now)
}

func (limiter *limiter) releaseBytes(byteCount int) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	now := time.Now()
	limiter.dropExpiredLocked(now)
	limiter.expiries = append(limiter.expiries, expiry{now.Add(time.Second), byteCount})
}

// chargeBytes accounts for bytes that have moved without a reservation.
func (limiter *limiter) chargeBytes(byteCount int) {
	limiter.takeTokens(byteCount)
	limiter.mutex.Lock()
	limiter.heldBytes += byteCount
	limiter.mutex.Unlock()
	limiter.releaseBytes(byteCount)
}

func (limiter *limiter) dropExpiredLocked(now time.Time) {
	for len(limiter.expiries) > 0 && !now.Before(limiter.expiries[0].time) {
		limiter.heldBytes -= limiter.expiries[0].byteCount
		limiter.expiries = limiter.expiries[1:]
	}
}
