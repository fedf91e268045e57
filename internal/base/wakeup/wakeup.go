// Package wakeup lets goroutines wake another without blocking.
package wakeup

// Signal wakes one goroutine. Notifications coalesce.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// NotifyReceiver reports false if the previous notification has not been received yet.
func (s Signal) NotifyReceiver() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

// DiscardNotification removes a pending notification.
func (s Signal) DiscardNotification() {
	select {
	case <-s:
	default:
	}
}
