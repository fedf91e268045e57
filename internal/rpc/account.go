package rpc

import (
	"context"
	"time"

	"restripe/internal/base/clock"
)

const (
	// packetOverheadBytes is what a link carries beside each TCP segment: TCP with timestamps, IPv4, and Ethernet
	// with its preamble and gap.
	packetOverheadBytes = 32 + 20 + 38
	// Bursts alone put a bucket at most one burst in debt. Requests wait from maxDebtBursts on.
	maxDebtBursts = 2
)

// flowAccount accounts for one direction of one connection. A burst is one data frame. It takes tokens in paceBurst,
// then a reservation in reserveBurst, and ends with one of the other methods whose name ends in Burst.
type flowAccount struct {
	meter        *directionMeter
	segmentBytes int
	// limiter is not nil while a burst has paid paidBytes of its tokens.
	limiter   *limiter
	paidBytes int
	// reserved is not nil while the burst is in the window of limiter. It covers the next coveredBytes of the socket.
	reserved     *reservation
	coveredBytes int
}

// countBytes records bytes that have crossed the socket. Those without a reservation delay later bursts.
func (account *flowAccount) countBytes(byteCount int) {
	account.meter.byteCount.Add(int64(byteCount))
	coveredBytes := min(byteCount, account.coveredBytes)
	account.coveredBytes -= coveredBytes
	if limiter := account.meter.getLimiter(); limiter != nil && byteCount > coveredBytes {
		limiter.chargeBytes(account.getWireBytes(byteCount - coveredBytes))
	}
}

// chargeWireBytes records bytes that only the kernel has seen.
func (account *flowAccount) chargeWireBytes(byteCount int) {
	if limiter := account.meter.getLimiter(); limiter != nil && byteCount > 0 {
		limiter.chargeBytes(byteCount)
	}
}

func (account *flowAccount) getWireBytes(socketBytes int) int {
	return socketBytes + (socketBytes+account.segmentBytes-1)/account.segmentBytes*packetOverheadBytes
}

// getSocketBytes returns the ciphertext size of a data frame.
func getSocketBytes(bodyBytes int) int {
	return headerBytes + bodyBytes + (bodyBytes/recordBytes+1)*recordOverheadBytes
}

// getBurstCost returns the bytes at the wire of a data frame.
func (account *flowAccount) getBurstCost(bodyBytes int) int {
	return account.getWireBytes(getSocketBytes(bodyBytes))
}

// fitBurst returns a body size from 1 to maxBytes whose cost is at most wireBytes, and nearly the largest.
func (account *flowAccount) fitBurst(maxBytes, wireBytes int) int {
	if account.getBurstCost(maxBytes) <= wireBytes {
		return maxBytes
	}
	return max(1, 2*wireBytes-account.getBurstCost(wireBytes))
}

// waitForDebt slows the calls of a class whose unannounced bytes alone exceed its rate.
func (account *flowAccount) waitForDebt(ctx context.Context) error {
	for limiter := account.meter.getLimiter(); limiter != nil; {
		delay := limiter.bucket.getDelay(maxDebtBursts * limiter.burstBytes.Load())
		if delay == 0 {
			break
		}
		// The rate may rise in the meantime.
		if err := clock.Sleep(ctx, min(delay, time.Second)); err != nil {
			return err
		}
	}
	return nil
}

// planBurst returns the size of the next burst of at most maxBytes, and an estimate of the wait for its turn.
func (account *flowAccount) planBurst(maxBytes int) (bodyBytes int, wait time.Duration) {
	if account.hasTurn() {
		return account.fitBurst(maxBytes, account.paidBytes), 0
	}
	limiter := account.meter.getLimiter()
	if limiter == nil {
		return maxBytes, 0
	}
	return account.fitBurst(maxBytes, max(minBurstBytes, int(limiter.burstBytes.Load()))), limiter.estimateWait()
}

func (account *flowAccount) hasTurn() bool { return account.limiter != nil && account.reserved == nil }

// paceBurst waits for the turn of a burst whose size is from planBurst, unless it has had its turn.
func (account *flowAccount) paceBurst(ctx context.Context, bodyBytes int) error {
	limiter := account.meter.getLimiter()
	if limiter == nil || account.hasTurn() {
		return nil
	}
	paidBytes, err := limiter.takeTurn(ctx, account.getBurstCost(bodyBytes))
	if err != nil {
		return err
	}
	account.limiter, account.paidBytes = limiter, paidBytes
	return nil
}

// reserveBurst waits until a burst of at most maxBytes fits in the window, and returns its size.
func (account *flowAccount) reserveBurst(ctx context.Context, maxBytes int) (bodyBytes int, isDelayed bool, err error) {
	if account.limiter == nil {
		return maxBytes, false, nil
	}
	cost := min(account.getBurstCost(maxBytes), account.paidBytes)
	if account.reserved, isDelayed, err = account.limiter.reserveBytes(ctx, cost); err != nil {
		return 0, false, err
	}
	bodyBytes = account.fitBurst(maxBytes, account.reserved.byteCount)
	account.coveredBytes = getSocketBytes(bodyBytes)
	return bodyBytes, isDelayed, nil
}

// cancelReservation frees the window of a burst of which no byte was or will be sent. The burst keeps its turn.
func (account *flowAccount) cancelReservation() {
	if account.reserved != nil {
		account.limiter.window.finishReservation(account.reserved, 0)
		account.reserved, account.coveredBytes = nil, 0
	}
}

// recordStall is called for a credit that has expired although its sender has not waited for its own cap.
func (account *flowAccount) recordStall() {
	if account.limiter != nil {
		account.limiter.window.recordStall()
	}
}

// extendReservation keeps the reservation for one second after a time at which its burst may be crossing.
func (account *flowAccount) extendReservation(crossingTime time.Time) {
	if account.reserved != nil {
		account.limiter.window.keepUntil(account.reserved, crossingTime.Add(time.Second))
	}
}

// finishReceivedBurst is called once a data frame has been read.
func (account *flowAccount) finishReceivedBurst(bodyBytes int) {
	if account.reserved != nil {
		cost := min(account.getBurstCost(bodyBytes), account.reserved.byteCount)
		account.limiter.window.finishReservation(account.reserved, cost)
		account.endBurst(cost)
	}
}

// finishSentBurst is called once the kernel has the reserved data frame, or the write has failed.
func (account *flowAccount) finishSentBurst(getDeparture func() (time.Time, bool)) {
	cost := account.reserved.byteCount
	account.limiter.window.watchDeparture(account.reserved, getDeparture)
	account.endBurst(cost)
}

// abandonBurst ends a burst whose call has ended. Its reservation stays until it expires, because the bytes may still
// cross.
func (account *flowAccount) abandonBurst() {
	if account.reserved != nil {
		account.extendReservation(time.Now())
		account.endBurst(account.paidBytes)
	} else if account.limiter != nil {
		account.endBurst(0)
	}
}

func (account *flowAccount) endBurst(cost int) {
	if cost < account.paidBytes {
		account.limiter.bucket.addTokens(account.paidBytes - cost)
	}
	account.limiter, account.paidBytes, account.reserved, account.coveredBytes = nil, 0, nil, 0
}
