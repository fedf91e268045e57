package routing

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"restripe/internal/base/topology"
)

const (
	// refusalTimeout is how long too many members must refuse connections, all at the same time.
	refusalTimeout = 3 * probeInterval
	// noQuorumTimeout is how long too many members must be silent, for a quorum or for the recovery of the others.
	noQuorumTimeout = 5 * time.Second
	// noElectionTimeout is how long a quorum may answer without a leader. It covers a cold start.
	noElectionTimeout = 20 * time.Second
	// outageMemory is how long a reported outage holds for later calls.
	outageMemory = 10 * time.Second
)

// outage is the evidence that has gathered since a leader last answered. Durations are probing time.
type outage struct {
	duration time.Duration
	// refusalDuration and noQuorumDuration are those of conditions that still hold.
	refusalDuration, noQuorumDuration time.Duration
	// electionDuration is the time during which a quorum has answered. For recoveryDuration of it, they awaited other
	// voters.
	electionDuration, recoveryDuration time.Duration
	// cause, unless it is nil, fails the waiting calls. It was last confirmed at confirmedAt.
	cause       error
	confirmedAt time.Time
}

// resumeProbing keeps recent timeouts, so that not every call has to wait for them again.
func (o *outage) resumeProbing() {
	if time.Since(o.confirmedAt) > outageMemory {
		*o = outage{}
	}
	o.cause, o.refusalDuration = nil, 0
}

// resumeProbing also drops the results of earlier probes, because the members may have returned since. It requires
// r.mutex.
func (r *route) resumeProbing() {
	r.outage.resumeProbing()
	r.dropEndedProbes()
}

// assessOutage accounts for one probe round. It requires r.mutex.
func (r *route) assessOutage() {
	o := &r.outage
	answering, refusing := r.classifyMembers()
	hasQuorum := r.membership.HasQuorum(func(id topology.NodeID) bool { return slices.Contains(answering, id) })
	o.duration += probeInterval
	if hasQuorum {
		o.electionDuration, o.noQuorumDuration = o.electionDuration+probeInterval, 0
	} else {
		o.noQuorumDuration += probeInterval
	}
	o.refusalDuration += probeInterval
	if len(refusing) == 0 ||
		r.membership.HasQuorum(func(id topology.NodeID) bool { return !slices.Contains(refusing, id) }) {
		o.refusalDuration = 0
	}
	awaited, recordFailure := r.listAwaitedAddresses(answering), r.findRecordFailure(answering)
	isRecovering := hasQuorum && (len(awaited) > 0 || recordFailure != nil)
	if isRecovering {
		o.recoveryDuration += probeInterval
	}
	switch memberCount := len(r.membership.Peers); {
	case o.refusalDuration >= refusalTimeout && !r.mayFindLeader():
		o.cause = fmt.Errorf("%d of its %d members refuse connections, which leaves no quorum (no answer from %s)",
			len(refusing), memberCount, r.joinAbsentAddresses(answering))
	case r.awaitsFirstProbe():
		// Only the durations that resumeProbing has kept can have exceeded their timeouts.
		o.cause = nil
		return
	case o.noQuorumDuration > noQuorumTimeout && memberCount == 0:
		o.cause = errors.New("none of its members answers, or it does not exist yet, as before `init` or a restore")
	case o.noQuorumDuration > noQuorumTimeout:
		o.cause = fmt.Errorf("only %d of its %d members answer, which is not a quorum (no answer from %s)",
			len(answering), memberCount, r.joinAbsentAddresses(answering))
	case isRecovering && o.recoveryDuration > noQuorumTimeout && recordFailure != nil:
		o.cause = fmt.Errorf("%d of its %d members answer, and wait for other nodes to rule out old disks: %w",
			len(answering), memberCount, recordFailure)
	case isRecovering && o.recoveryDuration > noQuorumTimeout:
		o.cause = fmt.Errorf("%d of its %d members answer, and wait for %s to rule out an old disk: "+
			"start those servers, or run `restripe node declare-lost %s --risk-losing-writes`",
			len(answering), memberCount, strings.Join(awaited, ", "), strings.Join(awaited, " "))
	case o.electionDuration > noElectionTimeout:
		o.cause = fmt.Errorf(
			"%d of its %d members answer, but they have elected none in %v", len(answering), memberCount,
			noElectionTimeout,
		)
	default:
		o.cause = nil
		return
	}
	o.confirmedAt = time.Now()
}

// awaitsFirstProbe reports whether a member has neither a probe result nor been silent for abandonPathDelay.
func (r *route) awaitsFirstProbe() bool {
	return slices.ContainsFunc(r.membership.Peers, func(member topology.Peer) bool {
		state := r.probes[path{node: member}]
		return state == nil || state.result == resultNone && state.unansweredDuration < abandonPathDelay
	})
}

// classifyMembers counts a member as refusing only if it has done so in the last round.
func (r *route) classifyMembers() (answering, refusing []topology.NodeID) {
	for _, member := range r.membership.Peers {
		switch state := r.probes[path{node: member}]; {
		case state == nil:
		case (state.result == resultFollower || state.result == resultLeader) && state.unansweredDuration < abandonPathDelay:
			answering = append(answering, member.ID)
		case state.result == resultRefused && !state.isInFlight:
			refusing = append(refusing, member.ID)
		}
	}
	return answering, refusing
}

// joinAbsentAddresses lists the members that are not in answering. If the root has no quorum, nothing else can name
// them.
func (r *route) joinAbsentAddresses(answering []topology.NodeID) string {
	var addresses []string
	for _, member := range r.membership.Peers {
		if !slices.Contains(answering, member.ID) {
			addresses = append(addresses, member.Address)
		}
	}
	return strings.Join(addresses, ", ")
}

// listAwaitedAddresses returns the voters that answer neither the recovery of an answering member nor this router.
func (r *route) listAwaitedAddresses(answering []topology.NodeID) (addresses []string) {
	for _, member := range r.membership.Peers {
		if !slices.Contains(answering, member.ID) {
			continue
		}
		for _, voter := range r.probes[path{node: member}].absentVoters {
			if !slices.Contains(answering, voter.ID) {
				addresses = append(addresses, voter.Address)
			}
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// findRecordFailure returns why the recovery of another member cannot count an answering member, or nil.
func (r *route) findRecordFailure(answering []topology.NodeID) error {
	for _, member := range r.membership.Peers {
		if !slices.Contains(answering, member.ID) {
			continue
		}
		if failure := r.probes[path{node: member}].recordFailure; failure != nil {
			return failure
		}
	}
	return nil
}

// mayFindLeader reports whether a probe in flight could still show a newer membership, or a relay.
func (r *route) mayFindLeader() bool {
	for _, state := range r.probes {
		if state.isInFlight && state.result != resultTimeout && state.result != resultRefused {
			return true
		}
	}
	return false
}
