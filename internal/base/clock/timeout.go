package clock

import (
	"context"
	"sync"
	"time"
)

// timeoutStepCount is the number of steps in which a long timeout samples the scheduling delay.
const timeoutStepCount = 8

// DiscountStarvation returns how much of a wait for step counts toward a timeout, if it ended lateness too late.
// A late timer shows that this process lacks CPU or was paused, so an awaited answer may be in its own queues.
func DiscountStarvation(step, lateness time.Duration) time.Duration {
	if lateness < step/maxTimeoutStretch {
		return step
	}
	return max(step-latenessFactor*lateness, step/maxTimeoutStretch)
}

// AfterRunningFor is time.AfterFunc for a timeout that starvation and pauses of this process extend.
func AfterRunningFor(timeout time.Duration, onTimeout func()) (stop func()) {
	return startCountdown(timeout, onTimeout).stopTimer
}

func startCountdown(timeout time.Duration, onTimeout func()) *countdown {
	stepCount := min(max(timeout/TickInterval, 1), timeoutStepCount)
	countdown := &countdown{remaining: timeout, step: (timeout + stepCount - 1) / stepCount, onTimeout: onTimeout}
	countdown.mutex.Lock()
	defer countdown.mutex.Unlock()
	countdown.dueAt = time.Now().Add(countdown.step)
	countdown.timer = time.AfterFunc(countdown.step, countdown.finishStep)
	return countdown
}

// WithRunningTimeout is context.WithTimeout for the timeout of AfterRunningFor. The context's cause is then
// context.DeadlineExceeded.
func WithRunningTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := AfterRunningFor(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

type progressKey struct{}

// WithProgressTimeout is WithRunningTimeout for a timeout that each RecordProgress restarts.
func WithProgressTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	countdown := startCountdown(timeout, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, progressKey{}, func() { countdown.restartTimer(timeout) }), func() {
		countdown.stopTimer()
		cancel(nil)
	}
}

// RecordProgress restarts the timeout of the innermost WithProgressTimeout of ctx, if it has one.
func RecordProgress(ctx context.Context) {
	if restartTimer, exists := ctx.Value(progressKey{}).(func()); exists {
		restartTimer()
	}
}

type countdown struct {
	step      time.Duration
	onTimeout func()

	mutex sync.Mutex
	timer *time.Timer
	dueAt time.Time
	// remaining is positive until the countdown has expired or been stopped.
	remaining time.Duration
}

func (countdown *countdown) finishStep() {
	countdown.mutex.Lock()
	wasRunning := countdown.remaining > 0
	countdown.remaining -= DiscountStarvation(countdown.step, time.Since(countdown.dueAt))
	isRunning := countdown.remaining > 0
	if isRunning {
		countdown.dueAt = time.Now().Add(countdown.step)
		countdown.timer.Reset(countdown.step)
	}
	countdown.mutex.Unlock()
	if wasRunning && !isRunning {
		countdown.onTimeout()
	}
}

// restartTimer has no effect after the expiry. The running step does not count.
func (countdown *countdown) restartTimer(timeout time.Duration) {
	countdown.mutex.Lock()
	defer countdown.mutex.Unlock()
	if countdown.remaining > 0 {
		countdown.remaining = timeout + countdown.step
	}
}

func (countdown *countdown) stopTimer() {
	countdown.mutex.Lock()
	defer countdown.mutex.Unlock()
	countdown.remaining = 0
	countdown.timer.Stop()
}
