package auth

import (
	"context"
)

// CheckQuota asks the root before it refuses, so that a raised quota takes effect at once.
func (caller *Caller) CheckQuota(ctx context.Context, byteCount int64) error {
	if caller.key.Limits.CheckQuota(byteCount) != nil {
		caller.RefreshKey(ctx)
	}
	return caller.key.Limits.CheckQuota(byteCount)
}

// HasMaxRecords asks the root before it returns true, like CheckQuota.
func (caller *Caller) HasMaxRecords(ctx context.Context) bool {
	if caller.key.Limits.HasMaxRecords {
		caller.RefreshKey(ctx)
	}
	return caller.key.Limits.HasMaxRecords
}

// WaitForRequestRate precedes the request queue, so that a delayed request holds no slot.
func (caller *Caller) WaitForRequestRate(ctx context.Context) error {
	if caller.key.Limits.RequestsPerSecond == 0 {
		return nil
	}
	return caller.authority.Limiter.WaitForRequest(ctx, caller.key.Limits)
}

// NewByteLimiter returns the function that delays a transfer, or nil if the customer has no bandwidth limit.
func (caller *Caller) NewByteLimiter(ctx context.Context) func(byteCount int) error {
	customer := caller.key.Limits
	if customer.BytesPerSecond == 0 {
		return nil
	}
	return func(byteCount int) error { return caller.authority.Limiter.WaitForBytes(ctx, customer, byteCount) }
}
