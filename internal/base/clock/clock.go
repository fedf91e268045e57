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
	repeated := &repetition{ctx: ctx, interval: interval, task: task}
	repeated.timer = time.AfterFunc(interval, repeated.runTasks)
	return repeated.stopTasks
}

// repetition creates no context before its first task, because most are stopped sooner, several for each request.
type repetition struct {
	ctx      context.Context
	interval time.Duration
	task     func(context.Context) bool
	timer    *time.Timer
	running  sync.WaitGroup

	mutex     sync.Mutex
	isStopped bool
	// cancel is nil until runTasks has started.
	cancel context.CancelFunc
}

func (repeated *repetition) runTasks() {
	repeated.mutex.Lock()
	if repeated.isStopped {
		repeated.mutex.Unlock()
		return
	}
	ctx, cancel := context.WithCancel(repeated.ctx)
	repeated.cancel = cancel
	repeated.running.Add(1)
	repeated.mutex.Unlock()
	defer repeated.running.Done()
	for more := ctx.Err() == nil; more; {
		more = repeated.task(ctx) && Sleep(ctx, repeated.interval) == nil
	}
}

func (repeated *repetition) stopTasks() {
	repeated.timer.Stop()
	repeated.mutex.Lock()
	repeated.isStopped = true
	if repeated.cancel != nil {
		repeated.cancel()
	}
	repeated.mutex.Unlock()
	repeated.running.Wait()
}

// RunPeriodically runs task, with interval between runs, until ctx ends. It logs each distinct failure once.
func RunPeriodically(
	ctx context.Context, description string, interval time.Duration, task func(context.Context) error,
) {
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
