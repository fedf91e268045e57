package routing

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/latency"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const (
	// quickFailureTimeout is how long a call waits even if the tablet was last found without a leader.
	quickFailureTimeout = 250 * time.Millisecond
	// relayLifetime is how long a relay is used before the direct path is tried again.
	relayLifetime = 30 * time.Second
)

// target is the path to the presumed leader.
type target struct {
	path path
	// ctx is cancelled, which abandons the calls in flight, when the target is replaced.
	ctx       context.Context
	cancel    context.CancelFunc
	createdAt time.Time
	// isSuspect holds new calls until a probe confirms or replaces the target.
	isSuspect bool
}

// route tracks the leader of one tablet. While any call waits, one goroutine probes the members.
type route struct {
	router *Router
	id     wire.ID

	mutex  sync.Mutex
	target *target
	// changed is closed and replaced when waiting calls have something new to see.
	changed chan struct{}
	// term is the highest in which a leader has answered since the tablet last had none.
	term       uint64
	membership replica.Membership
	// baseIndex is from the last reply of a leader, which arrived at leaderRepliedAt.
	baseIndex       uint64
	leaderRepliedAt time.Time
	// readerID has answered the last quorum read.
	readerID topology.NodeID
	// releasedIDs await the next call of releaseMethod.
	releasedIDs []kv.RequestID

	waiterCount  int
	isMonitoring bool
	probes       map[path]*probeState
	outage       outage
	hasProbed    bool
	// deferredCandidates are those that the first round has left to the quick probes. Until they are due, probes have
	// wire.CallRequest.IsFirstSearch.
	deferredCandidates []topology.Peer
	// probedMemberIndex rotates the probes of watchSlowLeader over the members.
	probedMemberIndex int
	// probeRoundTrip is that of the probes that a leader has answered. Its timeout applies to calls.
	probeRoundTrip latency.Estimate
}

func newRoute(router *Router, id wire.ID) *route {
	return &route{
		router: router, id: id, changed: make(chan struct{}), probes: map[path]*probeState{},
		probeRoundTrip: latency.Estimate{MinTimeout: minSlowCallDelay, MaxTimeout: probeTimeout},
	}
}

// waitForTarget also returns a recent applied index of the tablet, or 0.
func (r *route) waitForTarget(ctx context.Context) (*target, uint64, error) {
	destination, baseIndex, changed := r.getTarget()
	if destination != nil {
		return destination, baseIndex, nil
	}
	defer r.addWaiter()()
	quickFailure := time.After(max(quickFailureTimeout, r.router.outageTimeout))
	for mayFail := false; ; {
		select {
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		case <-quickFailure:
			mayFail = true
		case <-changed:
		}
		destination, baseIndex, changed = r.getTarget()
		if destination != nil {
			return destination, baseIndex, nil
		}
		if cause := r.getOutageCause(); mayFail && cause != nil {
			return nil, 0, errkind.Unavailable.Errorf("tablet %d has no leader: %w", r.id, cause)
		}
	}
}

// getTarget returns a nil target if calls have to wait.
func (r *route) getTarget() (destination *target, baseIndex uint64, changed <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if t := r.target; t != nil && t.path.relay != (topology.Peer{}) && r.waiterCount == 0 &&
		time.Since(t.createdAt) > relayLifetime {
		r.replaceTarget(nil)
	}
	if r.target != nil && !r.target.isSuspect {
		destination = r.target
	}
	if time.Since(r.leaderRepliedAt) < baseIndexLifetime {
		baseIndex = r.baseIndex
	}
	return destination, baseIndex, r.changed
}

func (r *route) getOutageCause() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.outage.cause
}

func (r *route) suspectTarget(destination *target) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	destination.isSuspect = true
}

func (r *route) noteLeaderReply(reply wire.CallReply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.baseIndex, r.leaderRepliedAt = reply.Applied, time.Now()
}

func (r *route) getSlowCallDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.probeRoundTrip.GetTimeout()
}

// noteCallDuration lets the estimate fall after an overload, when no probes run. A probe would have been no slower than
// the call.
func (r *route) noteCallDuration(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.probeRoundTrip.AddSample(min(duration, r.probeRoundTrip.GetMean()))
}

// addWaiter keeps the probes running until removeWaiter is called.
func (r *route) addWaiter() (removeWaiter func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiterCount++
	if !r.isMonitoring {
		r.isMonitoring = true
		r.resumeProbing()
		go r.runMonitor()
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.waiterCount--
	}
}

// The methods below require r.mutex.

// getLeaderID returns 0 while calls have to wait.
func (r *route) getLeaderID() topology.NodeID {
	if r.target == nil || r.target.isSuspect {
		return 0
	}
	return r.target.path.node.ID
}

func (r *route) replaceTarget(next *target) {
	if r.target != nil {
		r.target.cancel()
	}
	r.target = next
	r.wakeWaiters()
}

func (r *route) wakeWaiters() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// confirmLeader keeps a working path to the same leader, so that its slow calls go on.
func (r *route) confirmLeader(p path, reply wire.CallReply) {
	now := time.Now()
	r.term, r.outage = reply.Term, outage{}
	r.baseIndex, r.leaderRepliedAt = reply.Applied, now
	switch t := r.target; {
	case t != nil && t.path == p:
		if t.isSuspect {
			t.isSuspect = false
			r.wakeWaiters()
		}
	case t == nil || t.path.node.ID != p.node.ID || t.isSuspect || r.isFailing(t.path, abandonPathDelay) ||
		r.router.packetChecks.dropsLargePackets(t.path) && !r.router.packetChecks.dropsLargePackets(p):
		next := &target{path: p, createdAt: now}
		next.ctx, next.cancel = context.WithCancel(context.Background())
		r.replaceTarget(next)
	}
}
