package rpc

import (
	"context"
	"sync/atomic"
)

type frameCountKey struct{}

// withFrameCount returns a context whose call adds the frames that it receives to frameCount, even after its cancellation.
func withFrameCount(ctx context.Context, frameCount *atomic.Int64) context.Context {
	return context.WithValue(ctx, frameCountKey{}, frameCount)
}

// getFrameCount returns nil unless ctx is from withFrameCount.
func getFrameCount(ctx context.Context) *atomic.Int64 {
	frameCount, _ := ctx.Value(frameCountKey{}).(*atomic.Int64)
	return frameCount
}
