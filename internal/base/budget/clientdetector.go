package budget

import (
	"sync"
	"time"
)

const (
	// Clients count as absent after callGapFactor times the longest recent gap between their calls, within these
	// bounds. A fixed timeout would either delay the work that follows a busy client, or admit bursts between sparse
	// calls.
	callGapFactor    = 8
	minClientTimeout = 100 * time.Millisecond
	maxClientTimeout = 2 * time.Second
	// callGapMemory is the number of calls over which a gap decays.
	callGapMemory = 16
)

// clientDetector says whether a process is serving clients. It is safe for concurrent use.
type clientDetector struct {
	mutex    sync.Mutex
	calledAt time.Time
	timeout  time.Duration
}

func (detector *clientDetector) recordCall() {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	now := time.Now()
	detector.timeout = max(detector.timeout-detector.timeout/callGapMemory, minClientTimeout)
	if gap := now.Sub(detector.calledAt); gap < maxClientTimeout {
		detector.timeout = min(max(detector.timeout, callGapFactor*gap), maxClientTimeout)
	}
	detector.calledAt = now
}

func (detector *clientDetector) hasClients() bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	return time.Since(detector.calledAt) < detector.timeout
}
