package rpc

import (
	"context"
	"sync/atomic"

	"restripe/internal/base/qos"
)

// packetOverheadBytes is what a link carries beside each TCP segment: TCP with timestamps, IPv4, and Ethernet
// with its preamble and gap.
const packetOverheadBytes = 32 + 20 + 38

// Meter counts and limits the socket bytes of one node, by class. The zero value has no limits.
type Meter struct {
	classes [qos.ClassCount]struct{ sent, received directionMeter }
}

type directionMeter struct {
	byteCount atomic.Int64
	limiter   atomic.Pointer[limiter]
}

// SetLimit caps the bytes that class sends, and those that it receives, in any one second, packet headers
// included. 0 removes the cap. It applies to qos.ClassRepair and qos.ClassConversion only.
func (meter *Meter) SetLimit(class qos.Class, bytesPerSecond int64) {
	meter.classes[class].sent.setLimit(bytesPerSecond)
	meter.classes[class].received.setLimit(bytesPerSecond)
}

// GetByteCounts returns the bytes that class has moved through sockets, TLS and frame headers included.
func (meter *Meter) GetByteCounts(class qos.Class) (sent, received int64) {
	return meter.classes[class].sent.byteCount.Load(), meter.classes[class].received.byteCount.Load()
}

func (direction *directionMeter) setLimit(bytesPerSecond int64) {
	if bytesPerSecond == 0 {
		direction.limiter.Store(nil)
	} else if current := direction.limiter.Load(); current == nil || current.bytesPerSecond != bytesPerSecond {
		direction.limiter.Store(newLimiter(bytesPerSecond))
	}
}

// flowAccount accounts for one direction of one connection.
type flowAccount struct {
	meter        *directionMeter
	segmentBytes int
	// holder is not nil while heldBytes are reserved in its window. They cover the next coveredBytes of the socket.
	holder                  *limiter
	heldBytes, coveredBytes int
	// paidBytes is the payload that the bucket has admitted and that has no reservation yet. A part of it
	// remains if the receiver grants less than was offered.
	paidBytes int
}

// countBytes records bytes that have crossed the socket. Those without a reservation delay later reservations.
func (account *flowAccount) countBytes(byteCount int) {
	account.meter.byteCount.Add(int64(byteCount))
	coveredBytes := min(byteCount, account.coveredBytes)
	account.coveredBytes -= coveredBytes
	if limiter := account.meter.limiter.Load(); limiter != nil && byteCount > coveredBytes {
		limiter.chargeBytes(account.getWireBytes(byteCount - coveredBytes))
	}
}

func (account *flowAccount) getWireBytes(socketBytes int) int {
	return socketBytes + (socketBytes+account.segmentBytes-1)/account.segmentBytes*packetOverheadBytes
}

// getSocketBytes returns the ciphertext size of a data frame.
func getSocketBytes(bodyBytes int) int {
	return headerBytes + bodyBytes + (bodyBytes/recordBytes+1)*recordOverheadBytes
}

// paceFrame waits for the turn of a data frame of at most maxBytes, and returns its size.
func (account *flowAccount) paceFrame(ctx context.Context, maxBytes int) (int, error) {
	limiter := account.meter.limiter.Load()
	if limiter == nil {
		return maxBytes, nil
	}
	if account.paidBytes > 0 {
		return min(maxBytes, account.paidBytes), nil
	}
	account.paidBytes = min(maxBytes, limiter.quantumBytes)
	return account.paidBytes, limiter.waitForTokens(ctx, account.getWireBytes(getSocketBytes(account.paidBytes)))
}

// waitForDebt waits until the bucket has paid for all earlier bytes.
func (account *flowAccount) waitForDebt(ctx context.Context) error {
	if limiter := account.meter.limiter.Load(); limiter != nil {
		return limiter.waitForTokens(ctx, 0)
	}
	return nil
}

// reserveFrame holds room in the window for a data frame until releaseFrame.
func (account *flowAccount) reserveFrame(ctx context.Context, bodyBytes int) error {
	account.paidBytes = max(0, account.paidBytes-bodyBytes)
	limiter := account.meter.limiter.Load()
	if limiter == nil {
		return nil
	}
	socketBytes := getSocketBytes(bodyBytes)
	wireBytes := account.getWireBytes(socketBytes)
	if err := limiter.reserveBytes(ctx, wireBytes); err != nil {
		return err
	}
	account.holder, account.heldBytes, account.coveredBytes = limiter, wireBytes, socketBytes
	return nil
}

// releaseFrame is called once the reserved frame has arrived, or its connection has failed.
func (account *flowAccount) releaseFrame() {
	if account.holder != nil {
		account.holder.releaseBytes(account.heldBytes)
		account.holder, account.coveredBytes = nil, 0
	}
}
