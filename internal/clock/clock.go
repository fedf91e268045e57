// Package clock provides the cluster time, and waits and periodic calls that end with a context.
package clock

import (
	"context"
	"sync"
	"time"
)

// Sleep waits for duration or until ctx ends, and returns the context's error.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// StartRepeating calls task after each interval, until task returns false, ctx ends or stop is called. stop
// cancels the context of a running task and waits for it. No goroutine is started before the first call.
func StartRepeating(ctx context.Context, interval time.Duration, task func(context.Context) (more bool)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan struct{})
	timer := time.AfterFunc(interval, func() {
		defer close(finished)
		for more := ctx.Err() == nil; more; {
			more = task(ctx) && Sleep(ctx, interval) == nil
		}
	})
	return sync.OnceFunc(func() {
		if cancel(); !timer.Stop() {
			<-finished
		}
	})
}
