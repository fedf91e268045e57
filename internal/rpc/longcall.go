package rpc

import (
	"context"
	"sync/atomic"
)

type longCallKey struct{}

// ExpectLongCalls returns a context whose calls may wait for a throttle or a queue.
// frameCount counts the frames that they receive.
func ExpectLongCalls(ctx context.Context, frameCount *atomic.Int64) context.Context {
	return context.WithValue(ctx, longCallKey{}, frameCount)
}

// getFrameCount returns nil unless ctx is from ExpectLongCalls.
func getFrameCount(ctx context.Context) *atomic.Int64 {
	frameCount, _ := ctx.Value(longCallKey{}).(*atomic.Int64)
	return frameCount
}
