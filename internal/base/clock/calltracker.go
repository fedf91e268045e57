package clock

import (
	"container/list"
	"sync"
	"time"
)

// CallTracker measures the age of running calls. Its zero value has none, and it is safe for concurrent use.
type CallTracker struct {
	mutex sync.Mutex
	// startTimes holds the time.Time of each running call, the oldest first.
	startTimes list.List
}

// TrackedCall is a running call of a CallTracker.
type TrackedCall struct {
	tracker *CallTracker
	entry   *list.Element
}

// StartCall tracks a call until its Finish.
func (tracker *CallTracker) StartCall() TrackedCall {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return TrackedCall{tracker, tracker.startTimes.PushBack(time.Now())}
}

// Finish ends the call.
func (call TrackedCall) Finish() {
	call.tracker.mutex.Lock()
	defer call.tracker.mutex.Unlock()
	call.tracker.startTimes.Remove(call.entry)
}

// GetOldestAge returns how long the oldest running call has taken, or 0 if none runs.
func (tracker *CallTracker) GetOldestAge() time.Duration {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	oldest := tracker.startTimes.Front()
	if oldest == nil {
		return 0
	}
	return time.Since(oldest.Value.(time.Time))
}
