package routing

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/latency"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

// Delays are counted in probe rounds, which leaves out pauses and starvation of this process.
const (
	probeInterval = 100 * time.Millisecond
	// quickProbeInterval applies for the first quickProbeDuration without a target, in which a handover or
	// the replacement of a stopped leader normally ends.
	quickProbeInterval = 10 * time.Millisecond
	quickProbeDuration = 300 * time.Millisecond
	// A probe is replaced after probeTimeout, because its connection may be dead.
	probeTimeout = 2 * time.Second
	// maxProbeDuration is wall-clock time. It ends a probe that outlives the monitoring.
	maxProbeDuration = 10 * time.Second
	// failingPathDelay is how long a path may be silent before other paths are tried.
	failingPathDelay = 400 * time.Millisecond
	// abandonPathDelay is how long it may be silent before calls move to another path to the same leader.
	abandonPathDelay = time.Second
)

type probeResult uint8

const (
	resultNone probeResult = iota
	resultTimeout
	resultRefused
	resultFailed
	resultNoReplica
	resultFollower
	resultLeader
)

type probeState struct {
	isInFlight bool
	cancel     context.CancelFunc
	// result is that of the last probe that ended.
	result probeResult
	// unansweredDuration is the probing time since the path last gave a reply or an error.
	unansweredDuration time.Duration
	// quickProbeAt follows the last probe by a multiple of its round trip, so that a loaded machine gets few quick
	// probes.
	quickProbeAt time.Time
	// absentVoters are those for which the node's recovery was waiting at its last reply.
	absentVoters []topology.Peer
	// recordFailure is wire.CallReply.RecordFailure of that reply.
	recordFailure error
}

func classifyProbe(reply wire.CallReply, err error) probeResult {
	switch {
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled):
		return resultTimeout
	case errors.Is(err, syscall.ECONNREFUSED):
		return resultRefused
	case err != nil:
		return resultFailed
	case reply.IsLeader:
		return resultLeader
	case reply.Membership.Index == 0:
		return resultNoReplica
	}
	return resultFollower
}

func (r *route) runMonitor() {
	var meter clock.StarvationMeter
	for isHeld := false; r.startProbeRound(r.router.listCandidates(r.id), isHeld); {
		dueAt := time.Now().Add(probeInterval)
		for time.Until(dueAt) > 2*quickProbeInterval {
			time.Sleep(quickProbeInterval)
			r.startQuickProbes()
		}
		time.Sleep(time.Until(dueAt))
		isHeld = meter.RecordTick(time.Since(dueAt))
	}
}

func (r *route) startQuickProbes() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waiterCount == 0 || r.target != nil && !r.target.isSuspect || r.outage.duration >= quickProbeDuration {
		return
	}
	deferred := r.deferredCandidates
	r.deferredCandidates = nil
	for _, candidate := range deferred {
		r.startProbe(path{node: candidate})
	}
	for _, member := range r.membership.Peers {
		if state := r.probes[path{node: member}]; state == nil || time.Now().After(state.quickProbeAt) {
			r.startProbe(path{node: member})
		}
	}
}

// startProbeRound reports false, and ends the monitoring, if no call waits.
func (r *route) startProbeRound(candidates []topology.Peer, areTimeoutsHeld bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deferredCandidates = nil
	if r.waiterCount == 0 {
		r.isMonitoring = false
		r.dropEndedProbes()
		return false
	}
	if r.watchSlowLeader() {
		return true
	}
	if !areTimeoutsHeld {
		r.advanceTimeouts()
	}
	if r.isFirstSearch(candidates) {
		index := rand.IntN(len(candidates))
		r.deferredCandidates = slices.Delete(slices.Clone(candidates), index, index+1)
		r.startProbe(path{node: candidates[index]})
		return true
	}
	if r.target != nil {
		r.startProbe(r.target.path)
	}
	members := r.membership.Peers
	for _, member := range members {
		r.startProbe(path{node: member})
	}
	if len(members) == 0 || r.outage.duration > failingPathDelay || r.outage.refusalDuration > 0 {
		for _, candidate := range candidates {
			if !slices.ContainsFunc(members, func(member topology.Peer) bool {
				return member == candidate || candidate == topology.Peer{Address: member.Address}
			}) {
				r.startProbe(path{node: candidate})
			}
		}
	}
	return true
}

// The methods below require r.mutex.

func (r *route) dropEndedProbes() {
	maps.DeleteFunc(r.probes, func(_ path, state *probeState) bool { return !state.isInFlight })
}

// isFirstSearch reports whether the route has never probed, and candidates are the members in a map. Any of them names
// the leader, so the others are probed only if that takes longer than quickProbeInterval.
func (r *route) isFirstSearch(candidates []topology.Peer) bool {
	isSeed := func(candidate topology.Peer) bool { return candidate.ID == 0 }
	return !r.hasProbed && len(candidates) > 0 && !slices.ContainsFunc(candidates, isSeed)
}

// watchSlowLeader reports whether the target still replies as the leader. Its calls are then only slow, and probes of
// all members would add to the load that delays them. One member per round reveals a successor that it does not know.
func (r *route) watchSlowLeader() (isReplying bool) {
	if r.target == nil || r.target.isSuspect || r.router.packetChecks.dropsLargePackets(r.target.path) {
		return false
	}
	if time.Since(r.leaderRepliedAt)+probeInterval < r.probeRoundTrip.GetTimeout() {
		return true
	}
	state, members := r.probes[r.target.path], r.membership.Peers
	if len(members) == 0 || state == nil || state.isInFlight || state.result != resultLeader {
		return false
	}
	r.startProbe(r.target.path)
	for range members {
		r.probedMemberIndex = (r.probedMemberIndex + 1) % len(members)
		if member := members[r.probedMemberIndex]; member.ID != r.target.path.node.ID {
			r.startProbe(path{node: member})
			break
		}
	}
	return true
}

func (r *route) advanceTimeouts() {
	for _, state := range r.probes {
		if !state.isInFlight {
			continue
		}
		state.unansweredDuration += probeInterval
		if state.unansweredDuration%probeTimeout == 0 {
			state.cancel()
		}
	}
	r.assessOutage()
	if r.outage.cause != nil {
		// The tablet may come back from backups, with a lower term and an older membership.
		r.term, r.membership.Index = 0, 0
		r.replaceTarget(nil)
	}
}

func (r *route) isFailing(p path, delay time.Duration) bool {
	state := r.probes[p]
	return state != nil &&
		(state.result == resultRefused || state.result == resultFailed || state.unansweredDuration >= delay)
}

// startProbe keeps at most one probe in flight on each path.
func (r *route) startProbe(p path) {
	state := r.probes[p]
	if state == nil {
		state = &probeState{}
		r.probes[p] = state
	}
	if state.isInFlight {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxProbeDuration)
	state.isInFlight, state.cancel, r.hasProbed = true, cancel, true
	request := wire.CallRequest{IsFirstSearch: len(r.deferredCandidates) > 0}
	go func() {
		defer cancel()
		sentAt := time.Now()
		reply, err := r.sendRequest(ctx, p, request)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		state.isInFlight, state.result = false, classifyProbe(reply, err)
		if state.result != resultTimeout {
			state.unansweredDuration = 0
		}
		roundTrip := time.Since(sentAt)
		state.quickProbeAt = time.Now().Add(latency.LateFactor * roundTrip)
		if state.result == resultLeader {
			r.probeRoundTrip.AddSample(roundTrip)
			if r.router.pinsRestoreEpoch {
				r.router.PinRestoreEpoch(reply.RestoreEpoch)
			}
		}
		if err == nil {
			state.absentVoters, state.recordFailure = reply.AbsentVoters, nil
			if reply.RecordFailure != "" {
				state.recordFailure = errors.New(reply.RecordFailure)
			}
			r.handleProbeReply(p, reply)
		} else if errors.Is(err, rpc.ErrWrongNode) {
			// Members may have exchanged their addresses.
			r.startProbe(path{node: topology.Peer{Address: p.node.Address}})
		}
	}()
}

func (r *route) handleProbeReply(p path, reply wire.CallReply) {
	for _, membership := range []replica.Membership{reply.Membership, reply.RecordedMembership} {
		if membership.Index > r.membership.Index {
			r.membership = membership
		}
	}
	if reply.Leader.ID == 0 || reply.Term < r.term {
		return
	}
	if reply.IsLeader {
		p.node.ID = reply.Leader.ID
		r.confirmLeader(p, reply)
		return
	}
	if p.relay != (topology.Peer{}) || reply.Leader.Address == p.node.Address {
		return
	}
	direct := path{node: reply.Leader}
	if r.isFailing(direct, failingPathDelay) || r.router.packetChecks.dropsLargePackets(direct) {
		r.startProbe(path{node: reply.Leader, relay: p.node})
	}
	r.startProbe(direct)
}
