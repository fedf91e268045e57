package clock

import (
	"context"
	"sync"
	"time"
)

// Signal wakes all goroutines that wait for a condition. Its zero value is ready for use.
type Signal struct {
	mutex sync.Mutex
	// notified is nil while nobody waits.
	notified chan struct{}
}

// Notify must follow each change that can make a condition true.
func (signal *Signal) Notify() {
	signal.mutex.Lock()
	defer signal.mutex.Unlock()
	if signal.notified != nil {
		close(signal.notified)
		signal.notified = nil
	}
}

// WaitUntil returns once condition is true, after timeout, or when ctx ends.
func (signal *Signal) WaitUntil(ctx context.Context, timeout time.Duration, condition func() bool) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for notified := signal.getChannel(); !condition(); notified = signal.getChannel() {
		select {
		case <-notified:
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (signal *Signal) getChannel() <-chan struct{} {
	signal.mutex.Lock()
	defer signal.mutex.Unlock()
	if signal.notified == nil {
		signal.notified = make(chan struct{})
	}
	return signal.notified
}
