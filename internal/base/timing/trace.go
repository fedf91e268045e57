// Package timing records where the time of one request goes, and the latency histograms of a node's components.
package timing

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Phase is something that a request waits for.
type Phase int

// The phases of a request can overlap, as when an upload receives one row while it writes another.
const (
	// QueuePhase waits for the gateway's admission or memory.
	QueuePhase Phase = iota
	// MetadataPhase waits for a tablet, across its failovers.
	MetadataPhase
	// StoragePhase waits for a storage node.
	StoragePhase
	// ClientPhase waits for the client to send or receive a body.
	ClientPhase
	// PhaseCount is the number of phases.
	PhaseCount
)

var phaseNames = [PhaseCount]string{"queue", "metadata", "storage", "client"}

func (phase Phase) String() string { return phaseNames[phase] }

// Call is a call to another node.
type Call struct {
	Address, Method string
	Duration        time.Duration
}

// Summary is the result of a Trace.
type Summary struct {
	// Durations has the time in which at least one wait of each phase was running.
	Durations [PhaseCount]time.Duration
	// SlowestCall is zero if the request made no call.
	SlowestCall Call
}

// Trace collects the waits of one request. It is safe for concurrent use, and a nil Trace records nothing.
type Trace struct {
	mutex   sync.Mutex
	summary Summary
	// waitCounts has the running waits of each phase, and waitingSince the time at which it last rose from 0.
	waitCounts   [PhaseCount]int
	waitingSince [PhaseCount]time.Time
	runningCalls []RunningCall
}

type traceKey struct{}

// WithTrace returns a context whose waits are recorded in trace.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// GetTrace returns nil if ctx belongs to no traced request.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(traceKey{}).(*Trace)
	return trace
}

// Wait is a running wait of a phase.
type Wait struct {
	trace *Trace
	phase Phase
}

// StartWait counts the time until the wait's Finish towards phase.
func (trace *Trace) StartWait(phase Phase) Wait {
	if trace != nil {
		trace.mutex.Lock()
		defer trace.mutex.Unlock()
		if trace.waitCounts[phase] == 0 {
			trace.waitingSince[phase] = time.Now()
		}
		trace.waitCounts[phase]++
	}
	return Wait{trace, phase}
}

// Finish ends the wait.
func (wait Wait) Finish() {
	trace := wait.trace
	if trace == nil {
		return
	}
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	trace.waitCounts[wait.phase]--
	if trace.waitCounts[wait.phase] == 0 {
		trace.summary.Durations[wait.phase] += time.Since(trace.waitingSince[wait.phase])
	}
}

// RunningCall is a candidate for the slowest call of a request.
type RunningCall struct {
	trace           *Trace
	address, method string
	startedAt       time.Time
}

// StartCall measures a call of method to the node at address, until its Finish.
func (trace *Trace) StartCall(address, method string) RunningCall {
	call := RunningCall{trace, address, method, time.Now()}
	if trace != nil {
		trace.mutex.Lock()
		defer trace.mutex.Unlock()
		trace.runningCalls = append(trace.runningCalls, call)
	}
	return call
}

// Finish ends the call, and returns its duration even without a trace.
func (call RunningCall) Finish() time.Duration {
	duration := time.Since(call.startedAt)
	if trace := call.trace; trace != nil {
		trace.mutex.Lock()
		defer trace.mutex.Unlock()
		index := slices.Index(trace.runningCalls, call)
		trace.runningCalls = slices.Delete(trace.runningCalls, index, index+1)
		trace.summary.addCall(call, duration)
	}
	return duration
}

func (summary *Summary) addCall(call RunningCall, duration time.Duration) {
	if duration > summary.SlowestCall.Duration {
		summary.SlowestCall = Call{call.address, call.method, duration}
	}
}

// GetSummary includes the waits and calls that are still running, such as a read that the request has routed around.
func (trace *Trace) GetSummary() Summary {
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	summary := trace.summary
	for phase, waitCount := range trace.waitCounts {
		if waitCount > 0 {
			summary.Durations[phase] += time.Since(trace.waitingSince[phase])
		}
	}
	for _, call := range trace.runningCalls {
		summary.addCall(call, time.Since(call.startedAt))
	}
	return summary
}
