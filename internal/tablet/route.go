package tablet

import (
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/errkind"
	"restripe/internal/rpc"
)

const (
	probeInterval = 100 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// failingPathDelay is how long a probe may be unanswered before other paths are tried.
	failingPathDelay = 400 * time.Millisecond
	// abandonPathDelay is how long it may be unanswered before calls move to another path to the same leader.
	abandonPathDelay = 1200 * time.Millisecond
	noLeaderTimeout  = 5 * time.Second
	// For quorumLossMemory after a call found no leader, calls wait only quickFailureTimeout.
	quorumLossMemory    = 10 * time.Second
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

type probeState struct {
	// startedAt is zero unless a probe is in flight.
	startedAt time.Time
	hasFailed bool
}

// route tracks the leader of one tablet. While any call waits, one goroutine probes the members.
type route struct {
	router *Router
	id     ID

	mutex  sync.Mutex
	target *target
	// changed is closed and replaced when waiting calls have something new to see.
	changed chan struct{}
	// term is the highest in which a leader has answered since the tablet last had none.
	term            uint64
	members         []rpc.Peer
	membershipIndex uint64
	baseIndex       uint64
	baseIndexAt     time.Time

	waiterCount  int
	isMonitoring bool
	probes       map[path]*probeState
	// silence is the probing time since a leader last answered. It leaves out pauses of this process.
	silence time.Duration
	// quorumLostAt is when the tablet was last found without a leader, or zero if one has answered since.
	quorumLostAt time.Time
}

func newRoute(router *Router, id ID) *route {
	return &route{router: router, id: id, changed: make(chan struct{}), probes: map[path]*probeState{}}
}

// waitForTarget also returns a recent applied index of the tablet, or 0.
func (r *route) waitForTarget(ctx context.Context) (*target, uint64, error) {
	destination, baseIndex, changed := r.getTarget()
	if destination != nil {
		return destination, baseIndex, nil
	}
	defer r.addWaiter()()
	quickFailure := time.After(quickFailureTimeout)
	for mayFail := false; ; {
		select {
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		case <-quickFailure:
			mayFail = true
		case <-changed:
		}
		if destination, baseIndex, changed = r.getTarget(); destination != nil {
			return destination, baseIndex, nil
		}
		if mayFail && r.confirmQuorumLoss() {
			return nil, 0, errkind.Unavailable.Errorf("tablet %d has no leader: a quorum of its members is unreachable", r.id)
		}
	}
}

// getTarget returns a nil target if calls have to wait.
func (r *route) getTarget() (destination *target, baseIndex uint64, changed <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if t := r.target; t != nil && t.path.relay != (rpc.Peer{}) && r.waiterCount == 0 && time.Since(t.createdAt) > relayLifetime {
		r.replaceTarget(nil)
	}
	if r.target != nil && !r.target.isSuspect {
		destination = r.target
	}
	if time.Since(r.baseIndexAt) < baseIndexLifetime {
		baseIndex = r.baseIndex
	}
	return destination, baseIndex, r.changed
}

func (r *route) confirmQuorumLoss() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.quorumLostAt) > quorumLossMemory {
		return false
	}
	r.quorumLostAt = time.Now()
	return true
}

func (r *route) suspectTarget(destination *target) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	destination.isSuspect = true
}

func (r *route) noteLeaderReply(reply callReply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.baseIndex, r.baseIndexAt = reply.Applied, time.Now()
}

// addWaiter keeps the probes running until removeWaiter is called.
func (r *route) addWaiter() (removeWaiter func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiterCount++
	if !r.isMonitoring {
		r.isMonitoring, r.silence = true, 0
		go r.runMonitor()
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.waiterCount--
	}
}

func (r *route) runMonitor() {
	for r.startProbeRound(r.router.listCandidates(r.id)) {
		time.Sleep(probeInterval)
	}
}

// startProbeRound reports false, and ends the monitoring, if no call waits.
func (r *route) startProbeRound(candidates []rpc.Peer) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waiterCount == 0 {
		r.isMonitoring = false
		for p, state := range r.probes {
			if state.startedAt.IsZero() {
				delete(r.probes, p)
			}
		}
		return false
	}
	if r.silence += probeInterval; r.silence > noLeaderTimeout {
		r.quorumLostAt, r.term, r.membershipIndex = time.Now(), 0, 0
		r.replaceTarget(nil)
	}
	if r.target != nil {
		r.startProbe(r.target.path)
	}
	for _, member := range r.members {
		r.startProbe(path{node: member})
	}
	if len(r.members) == 0 || r.silence > failingPathDelay {
		for _, candidate := range candidates {
			if !slices.ContainsFunc(r.members, func(member rpc.Peer) bool {
				return member == candidate || candidate == rpc.Peer{Address: member.Address}
			}) {
				r.startProbe(path{node: candidate})
			}
		}
	}
	return true
}

// The methods below require r.mutex.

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

func (r *route) isFailing(p path, delay time.Duration) bool {
	state := r.probes[p]
	return state != nil && (state.hasFailed || !state.startedAt.IsZero() && time.Since(state.startedAt) > delay)
}

// startProbe keeps at most one probe in flight on each path.
func (r *route) startProbe(p path) {
	state := r.probes[p]
	if state == nil {
		state = &probeState{}
		r.probes[p] = state
	}
	if !state.startedAt.IsZero() {
		return
	}
	state.startedAt = time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		reply, err := r.sendRequest(ctx, p, callRequest{})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		*state = probeState{hasFailed: err != nil}
		if err == nil {
			r.handleProbeReply(p, reply)
		}
	}()
}

func (r *route) handleProbeReply(p path, reply callReply) {
	if reply.MembershipIndex > r.membershipIndex {
		r.members, r.membershipIndex = reply.Members, reply.MembershipIndex
	}
	if reply.Leader.ID == 0 || reply.Term < r.term {
		return
	}
	if reply.IsLeader {
		p.node.ID = reply.Leader.ID
		r.confirmLeader(p, reply)
		return
	}
	if p.relay != (rpc.Peer{}) || reply.Leader.Address == p.node.Address {
		return
	}
	direct := path{node: reply.Leader}
	if r.isFailing(direct, failingPathDelay) {
		r.startProbe(path{node: reply.Leader, relay: p.node})
	}
	r.startProbe(direct)
}

// confirmLeader keeps a working path to the same leader, so that its slow calls go on.
func (r *route) confirmLeader(p path, reply callReply) {
	now := time.Now()
	r.term, r.silence, r.quorumLostAt = reply.Term, 0, time.Time{}
	r.baseIndex, r.baseIndexAt = reply.Applied, now
	switch t := r.target; {
	case t != nil && t.path == p:
		if t.isSuspect {
			t.isSuspect = false
			r.wakeWaiters()
		}
	case t == nil || t.path.node.ID != p.node.ID || t.isSuspect || r.isFailing(t.path, abandonPathDelay):
		next := &target{path: p, createdAt: now}
		next.ctx, next.cancel = context.WithCancel(context.Background())
		r.replaceTarget(next)
	}
}
