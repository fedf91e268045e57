package rpc

import (
	"context"
	"sync/atomic"
)

type (
	frameCountKey      struct{}
	totalFrameCountKey struct{}
)

// withFrameCount returns a context whose call adds the frames that it receives to frameCount, even after its
// cancellation.
func withFrameCount(ctx context.Context, frameCount *atomic.Int64) context.Context {
	return context.WithValue(ctx, frameCountKey{}, frameCount)
}

// WithTotalFrameCount returns a context all of whose calls add the frames that they receive to frameCount. Each burst
// of a throttled payload, in either direction, brings the caller a frame.
func WithTotalFrameCount(ctx context.Context, frameCount *atomic.Int64) context.Context {
	return context.WithValue(ctx, totalFrameCountKey{}, frameCount)
}

// frameCounts holds the counters of a context. Each may be nil.
type frameCounts [2]*atomic.Int64

func getFrameCounts(ctx context.Context) (counts frameCounts) {
	counts[0], _ = ctx.Value(frameCountKey{}).(*atomic.Int64)
	counts[1], _ = ctx.Value(totalFrameCountKey{}).(*atomic.Int64)
	return counts
}

func (counts frameCounts) addFrame() {
	for _, count := range counts {
		if count != nil {
			count.Add(1)
		}
	}
}
