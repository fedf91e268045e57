package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"restripe/internal/base/topology"
)

const (
	// IdleTickFactor is the number of intervals between two ticks of an idle replica. Its heartbeats and
	// timeouts stretch by that factor, which is safe because nothing rests on the length of a tick.
	IdleTickFactor = 20
	// alertTicks is how long a tablet stays active after an election, a probe or any other sign of a fault.
	alertTicks = 30
	// writeActiveTicks is how long it stays active after a write. The heartbeats of alertTicks would cost 15 times as
	// many messages as a lone write. See journal/message-batching.md.
	writeActiveTicks = 2
	// wakeCreditTicks count toward the timeouts of a follower that is woken: a caller has waited that long.
	wakeCreditTicks = 2
)

// IsIdle reports whether the driver may skip all but every IdleTickFactor-th tick.
func (r *Replica) IsIdle() bool { return r.isIdle }

// ReportSkippedTicks keeps the retention of an idle replica in real time.
func (r *Replica) ReportSkippedTicks(tickCount int) {
	for ; tickCount > 0 && r.isIdle; tickCount-- {
		r.tickRetention()
	}
}

// Wake ends idleness, on any sign that the tablet is needed or that its leader has failed.
func (r *Replica) Wake() {
	if r.role == raft.StateFollower && r.leaderID != 0 {
		r.unansweredWakeTerm = r.term
	}
	switch {
	case r.isIdle && r.role == raft.StateFollower && r.leaderID != 0:
		r.sendMessage(r.leaderID, Message{KeepAliveTerm: r.term})
		// The ticks between two idle heartbeats are no silence of the leader, so they count as a part of the credit.
		creditTicks := wakeCreditTicks - min(r.tick-min(r.tick, r.leaderTick), wakeCreditTicks)
		r.leaderTick -= min(r.leaderTick, creditTicks)
		r.campaignTick -= creditTicks
	case r.isIdle && r.role == raft.StateLeader:
		r.ageIdleResponses()
		// The timers of woken followers are running, and the next periodic heartbeat may be two ticks away.
		r.stepNode(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.noteActivity()
}

// ageIdleResponses gives the responses to the last idle heartbeat the highest age that they can have at a wake. A leader
// that cannot receive holds off an election until they expire, which then does not depend on the heartbeats' phase.
func (r *Replica) ageIdleResponses() {
	if r.leaderState == nil {
		return
	}
	for id, responseTick := range r.leaderState.responseTicks {
		r.leaderState.responseTicks[id] = min(responseTick, r.tick-(heartbeatTicks-1))
	}
}

// ignoresWake reports whether message is from a leader that is still idle although this replica has been woken. That
// leader may be unable to receive, so the message must not postpone an election.
func (r *Replica) ignoresWake(message Message) bool {
	return message.IsIdle && message.Raft != nil && message.Raft.Body.GetTerm() == r.unansweredWakeTerm
}

func (r *Replica) noteActivity() { r.extendActivePeriod(alertTicks) }

func (r *Replica) extendActivePeriod(tickCount uint64) {
	r.isIdle, r.activeUntilTick = false, max(r.activeUntilTick, r.tick+tickCount)
}

// noteMessage follows the handling of each message. Only those without entries or their progress preserve idleness.
func (r *Replica) noteMessage(from topology.NodeID, message Message) {
	var body *raftpb.Message
	if message.Raft != nil {
		body = message.Raft.Body
	}
	isToLeader := r.role == raft.StateLeader && body != nil
	switch {
	case message.IsIdle && from == r.leaderID && r.recovery == nil:
		r.isIdle = true
	case isToLeader && body.GetType() == raftpb.MsgHeartbeatResp:
	case isToLeader && body.GetType() == raftpb.MsgAppResp && !body.GetReject():
		if body.GetIndex() != r.storage.Applied {
			r.extendActivePeriod(writeActiveTicks)
		}
	case from == r.leaderID && message.IsFromLeader():
		// Appends have their own link, so an empty one can arrive after the heartbeat that has announced idleness.
		if body.GetType() != raftpb.MsgApp || len(body.GetEntries()) > 0 {
			r.extendActivePeriod(writeActiveTicks)
			r.unansweredWakeTerm = 0
		}
	default:
		r.Wake()
	}
}

// tickIdleness runs on a leader. It becomes idle only in a tick with heartbeats, which carry that to the followers.
func (r *Replica) tickIdleness() {
	hasHeartbeats := r.raftTickCount%heartbeatTicks == 0
	r.isIdle = (r.isIdle || hasHeartbeats) && r.tick >= r.activeUntilTick && r.isSettled()
}

// isSettled reports whether each follower either has the whole log and answers, or is known to be silent.
func (r *Replica) isSettled() bool {
	if !r.isLeading() || r.leaderState.change != nil || r.storage.Applied < r.leaderState.lastIndex ||
		len(r.leaderState.queuedProposals) > 0 {
		return false
	}
	isSettled := true
	r.node.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := topology.NodeID(progressID); id != r.options.Self.ID && r.isResponsive(id) {
			isSettled = isSettled && progress.Match == r.storage.Applied &&
				r.tick-r.leaderState.responseTicks[id] <= heartbeatTicks+1
		}
	})
	return isSettled
}
