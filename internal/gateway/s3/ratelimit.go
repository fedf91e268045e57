package s3

import (
	"context"

	"restripe/internal/cluster/access"
)

// maxPacedBytes is the unit of a transfer under a bandwidth limit. Many connections can then share a low limit without
// a timeout of their clients.
const maxPacedBytes = 32 << 10

// RateLimiter applies the optional limits of customers. Each method is called only for a customer with that limit.
type RateLimiter interface {
	WaitForRequest(context.Context, access.Customer) error
	WaitForBytes(ctx context.Context, customer access.Customer, byteCount int) error
}

// pacer delays a transfer. The zero value does not.
type pacer struct{ waitForBytes func(byteCount int) error }

func (pace pacer) getTransferSize() int {
	if pace.waitForBytes == nil {
		return maxTransferSize
	}
	return maxPacedBytes
}

func (pace pacer) delayBytes(byteCount int) error {
	if pace.waitForBytes == nil || byteCount == 0 {
		return nil
	}
	return pace.waitForBytes(byteCount)
}

// waitForRequestRate precedes the request queue, so that a delayed request holds no slot.
func (call *call) waitForRequestRate() error {
	if call.caller.Limits.RequestsPerSecond == 0 {
		return nil
	}
	return call.limiter.WaitForRequest(call.ctx, call.caller.Limits)
}

// newPacer is for the bytes of objects. An XML document is not delayed, because a slow one loses its memory.
func (call *call) newPacer() pacer {
	ctx, customer := call.ctx, call.caller.Limits
	if customer.BytesPerSecond == 0 {
		return pacer{}
	}
	return pacer{func(byteCount int) error { return call.limiter.WaitForBytes(ctx, customer, byteCount) }}
}
