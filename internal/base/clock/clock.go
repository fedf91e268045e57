// Package clock provides the cluster time, and waits and periodic calls that end with a context.
package clock

import (
	"context"
	"log/slog"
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

// RunPeriodically runs task, with interval between runs, until ctx ends. It logs each distinct failure once.
func RunPeriodically(ctx context.Context, description string, interval time.Duration, task func(context.Context) error) {
	lastFailure := ""
	for ctx.Err() == nil {
		if err := task(ctx); err == nil {
			lastFailure = ""
		} else if ctx.Err() == nil && err.Error() != lastFailure {
			lastFailure = err.Error()
			slog.Warn("failed to "+description, "error", err)
		}
		_ = Sleep(ctx, interval)
	}
}
