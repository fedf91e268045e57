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
	// Other calls may wait for a throttle or a queue, so their duration means nothing. Their peer is probed whenever they
	// have received no frame for idleCallTimeout.
	idleCallTimeout = 2 * time.Second
)

// ErrUnreachable marks a call that RunWhileReachable has cancelled.
var ErrUnreachable = errors.New("the call was cancelled")

// Call is one running call.
type Call struct {
	// FrameCount is increased by the transport for each frame that the call receives.
	FrameCount atomic.Int64

	table     *Table
	ctx       context.Context
	peer      topology.Peer
	hasEnded  atomic.Bool
	stopTimer atomic.Pointer[func()]
}

// StartCall watches a call to peer until its Finish.
func (table *Table) StartCall(ctx context.Context, peer topology.Peer) *Call {
	call := &Call{table: table, ctx: ctx, peer: peer}
	if qos.GetClass(ctx) == qos.ClassClient {
		call.startTimer(lateCallTimeout)
	} else {
		call.startTimer(idleCallTimeout)
	}
	return call
}

func (call *Call) startTimer(timeout time.Duration) {
	call.stopTimer.Store(new(clock.AfterRunningFor(timeout, func() {
		if call.hasEnded.Load() {
			return
		}
		if call.FrameCount.Swap(0) == 0 {
			call.table.ReportLate(call.ctx, call.peer, lateCallTimeout)
		}
		call.startTimer(idleCallTimeout)
	})))
}

// Finish records the outcome of the call.
func (call *Call) Finish(outcome Outcome) {
	call.hasEnded.Store(true)
	(*call.stopTimer.Load())()
	if outcome == Failed || outcome == Refused {
		call.table.ReportLate(call.ctx, call.peer, lateCallTimeout)
	}
	if running := call.table.findProber(call.peer.ID); running != nil {
		running.mutex.Lock()
		defer running.mutex.Unlock()
		running.recordOutcome(outcome)
	}
}

type waiter struct {
	id     topology.NodeID
	cancel context.CancelCauseFunc
}

// RunWhileReachable runs calls to peer that have no timeout. It cancels them, and returns ErrUnreachable with kind
// errkind.Unavailable, once a probe finds the peer unreachable or refusing.
func (table *Table) RunWhileReachable(ctx context.Context, peer topology.Peer, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	entry := &waiter{peer.ID, cancel}
	table.mutex.Lock()
	table.waiters[entry] = struct{}{}
	table.mutex.Unlock()
	err := work(ctx)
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
		if entry.id == peer.ID {
			entry.cancel(errkind.Unavailable.Errorf("%w: the node at %s is %s", ErrUnreachable, peer.Address, state))
		}
	}
}
