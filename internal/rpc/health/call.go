package health

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

const (
	// lateCallTimeout is how long a call of the client class runs before its peer is probed.
	lateCallTimeout = 100 * time.Millisecond
	// Other calls may wait for a throttle or a queue, so their duration means nothing. Their peer is probed while they
	// receive no frame, at intervals that double up to maxIdleCallTimeout. Only RunWhileReachable acts on the result at
	// once, so only its calls start at idleCallTimeout.
	idleCallTimeout    = 2 * time.Second
	maxIdleCallTimeout = 8 * time.Second
)

// ErrUnreachable marks a call that RunWhileReachable has cancelled.
var ErrUnreachable = errors.New("the call was cancelled")

// Call is one running call.
type Call struct {
	// FrameCount is increased by the transport for each frame that the call receives.
	FrameCount atomic.Int64

	table *Table
	ctx   context.Context
	peer  topology.Peer
	// firstIdleTimeout applies after each frame.
	firstIdleTimeout time.Duration
	// hasResult implies hasEnded. A cancelled call has ended without a result.
	hasEnded, hasResult atomic.Bool
	stopTimer           atomic.Pointer[func()]
}

type pollDurationKey struct{}

// WithLongPoll returns a context for calls whose handler waits up to duration. They cause no probe before that.
func WithLongPoll(ctx context.Context, duration time.Duration) context.Context {
	return context.WithValue(ctx, pollDurationKey{}, duration)
}

// StartCall watches a call to peer until its Finish.
func (table *Table) StartCall(ctx context.Context, peer topology.Peer) *Call {
	call := &Call{table: table, ctx: ctx, peer: peer, firstIdleTimeout: maxIdleCallTimeout}
	if ctx.Value(waiterKey{}) != nil {
		call.firstIdleTimeout = idleCallTimeout
	}
	pollDuration, _ := ctx.Value(pollDurationKey{}).(time.Duration)
	if qos.GetClass(ctx) == qos.ClassClient {
		call.startTimer(pollDuration, lateCallTimeout, clientDelayFactor)
	} else {
		call.startTimer(pollDuration, call.firstIdleTimeout, backgroundDelayFactor)
	}
	return call
}

// startTimer checks the call after delay plus timeout.
func (call *Call) startTimer(delay, timeout, delayFactor time.Duration) {
	extended := call.table.delays.extendTimeout(timeout, delayFactor)
	call.stopTimer.Store(new(clock.AfterRunningFor(delay+extended, func() {
		nextTimeout := call.firstIdleTimeout
		if call.FrameCount.Swap(0) == 0 && !call.hasResult.Load() {
			nextTimeout = min(max(2*timeout, call.firstIdleTimeout), maxIdleCallTimeout)
			if class := qos.GetClass(
				call.ctx,
			); timeout == maxIdleCallTimeout && class != qos.ClassControl &&
				class != qos.ClassClient {
				call.table.stalled.addPeer(call.peer.ID)
			}
			// An answer to another call shows that the peer runs, but not that its disk does.
			needsDiskStatus := timeout == maxIdleCallTimeout && call.firstIdleTimeout < timeout
			if needsDiskStatus || time.Since(call.table.GetAnswerTime(call.peer.ID)) >= extended {
				call.table.ReportLate(call.ctx, call.peer, lateCallTimeout)
			}
		}
		if !call.hasEnded.Load() {
			call.startTimer(0, nextTimeout, backgroundDelayFactor)
		}
	})))
}

// Finish records the outcome of the call.
func (call *Call) Finish(outcome Outcome) {
	call.hasEnded.Store(true)
	// A hedge cancels a read before it is late. The transport still receives its answer, so the timer keeps running,
	// and finds a peer that sends none.
	if outcome == Cancelled && qos.GetClass(call.ctx) == qos.ClassClient {
		return
	}
	call.hasResult.Store(true)
	(*call.stopTimer.Load())()
	if outcome == Failed || outcome == Refused {
		call.table.ReportLate(call.ctx, call.peer, lateCallTimeout)
	}
	call.table.recordOutcome(call.peer, outcome)
}

// RecordProgress counts a part of an answer as an answer, so that a peer whose transfers are merely long is not
// unreachable.
func (table *Table) RecordProgress(peer topology.Peer) { table.recordOutcome(peer, Answered) }

func (table *Table) recordOutcome(peer topology.Peer, outcome Outcome) {
	if outcome == Answered {
		table.recordAnswerTime(peer.ID)
	}
	if running := table.findProber(peer); running != nil {
		running.mutex.Lock()
		defer running.mutex.Unlock()
		running.recordOutcome(outcome)
	}
}

type waiterKey struct{}

type waiter struct {
	peer   topology.Peer
	cancel context.CancelCauseFunc
}

// RunWhileReachable runs calls to peer that have no timeout. It cancels them, and returns ErrUnreachable with kind
// errkind.Unavailable, once a probe finds the peer unreachable or refusing.
func (table *Table) RunWhileReachable(ctx context.Context, peer topology.Peer, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	entry := &waiter{peer, cancel}
	table.mutex.Lock()
	table.waiters[entry] = struct{}{}
	table.mutex.Unlock()
	err := work(context.WithValue(ctx, waiterKey{}, entry))
	table.mutex.Lock()
	delete(table.waiters, entry)
	table.mutex.Unlock()
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrUnreachable) {
		return cause
	}
	return err
}

func (table *Table) cancelWaiters(peer topology.Peer, state State) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for entry := range table.waiters {
		if entry.peer == peer {
			entry.cancel(errkind.Unavailable.Errorf("%w: the node at %s is %s", ErrUnreachable, peer.Address, state))
		}
	}
}
