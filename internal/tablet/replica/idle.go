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
	// idleTicks is how long a leader waits after the last activity before its tablet becomes idle.
	idleTicks = 30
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
	if r.isIdle && r.role == raft.StateFollower && r.leaderID != 0 {
		r.sendMessage(r.leaderID, Message{KeepAliveTerm: r.term})
		r.leaderTick -= min(r.leaderTick, wakeCreditTicks)
		r.campaignTick -= wakeCreditTicks
	}
	r.noteActivity()
}

func (r *Replica) noteActivity() { r.isIdle, r.activeTick = false, r.tick }

// noteMessage follows the handling of each message. Only heartbeats and their responses preserve idleness.
func (r *Replica) noteMessage(from topology.NodeID, message Message) {
	switch {
	case message.IsIdle && from == r.leaderID && r.recovery == nil:
		r.isIdle = true
	case message.Raft != nil && message.Raft.Body.GetType() == raftpb.MsgHeartbeatResp && r.role == raft.StateLeader:
	case from == r.leaderID && message.IsFromLeader():
		r.noteActivity()
	default:
		r.Wake()
	}
}

// tickIdleness runs on a leader. Heartbeats carry the result to the followers.
func (r *Replica) tickIdleness() {
	wasIdle := r.isIdle
	if r.isIdle = r.tick-r.activeTick >= idleTicks && r.isSettled(); r.isIdle && !wasIdle {
		r.broadcastHeartbeat()
	}
}

// isSettled reports whether each follower either has the whole log and answers, or is known to be silent.
func (r *Replica) isSettled() bool {
	if !r.isLeading() || r.tenure.change != nil || r.storage.Applied < r.tenure.lastIndex || len(r.tenure.queuedProposals) > 0 {
		return false
	}
	isSettled := true
	r.node.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := topology.NodeID(progressID); id != r.options.Self.ID && r.isResponsive(id) {
			isSettled = isSettled && progress.Match == r.storage.Applied && r.tick-r.tenure.responseTicks[id] <= heartbeatTicks+1
		}
	})
	return isSettled
}
