package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"restripe/internal/base/topology"
)

// A network may drop a leader's large packets and deliver its heartbeats. That leader commits nothing, and still holds
// off every election. So a follower that has acknowledged all it has received reports its last entry with each
// heartbeat response, and a leader whose entries do not arrive at a quorum steps down. A follower that waits for its
// disk reports nothing, because no other leader would commit sooner.

const (
	// deliveryTicks is how long a follower may receive no entry that it lacks. It outlasts the replacement of a stalled
	// connection, and doubles up to maxDeliveryBackoff times while a replica commits no proposal, in case the link is only
	// slow.
	deliveryTicks      = 40
	maxDeliveryBackoff = 3
	// abstentionTicks is how long such a leader then leaves the election to the others. Its log is the longest, so it
	// would win.
	abstentionTicks = 30
)

// delivery is a leader's evidence that one follower receives no entries.
type delivery struct {
	// last is the follower's last entry in all of its reports since sinceTick. They all lacked an entry of the leader.
	last      EntryID
	sinceTick uint64
}

// getDeliveryReport returns nil unless message is a heartbeat response that may report the last entry.
func (r *Replica) getDeliveryReport(message *raftpb.Message) *EntryID {
	if message.GetType() != raftpb.MsgHeartbeatResp || r.needsSync || r.syncedSequence < r.syncSequence {
		return nil
	}
	return new(r.storage.getLastID())
}

// noteDeliveryReport takes each heartbeat response and keep-alive of a follower. last is nil if it has no report.
func (r *Replica) noteDeliveryReport(from topology.NodeID, last *EntryID) {
	if r.leaderState == nil || r.role != raft.StateLeader {
		return
	}
	follower := r.pacing.getFollower(from)
	switch {
	case last == nil || *last == r.storage.getLastID():
		follower.missing = nil
	case follower.missing == nil || follower.missing.last != *last:
		follower.missing = &delivery{*last, r.tick}
	}
}

// isReceiving allows for the transfer of a large append, and of a snapshot.
func (r *Replica) isReceiving(id topology.NodeID) bool {
	follower := r.pacing.getFollower(id)
	if follower.missing == nil ||
		r.tick < follower.missing.sinceTick+(deliveryTicks+follower.largeAppendTicks)<<r.deliveryBackoff {
		return true
	}
	isInSnapshot := false
	r.node.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		isInSnapshot = isInSnapshot || progressID == uint64(id) && progress.State == tracker.StateSnapshot
	})
	if isInSnapshot {
		follower.missing = nil
	}
	return isInSnapshot
}

// checkDelivery requires that a quorum satisfies hasResponded. stepDownUnlessAllowed carries out its decision.
func (r *Replica) checkDelivery(hasResponded func(topology.NodeID) bool) {
	if r.storage.Membership.HasQuorum(func(id topology.NodeID) bool { return hasResponded(id) && r.isReceiving(id) }) {
		return
	}
	r.options.Logger.Warn("stepping down, because a quorum answers heartbeats but receives no entries")
	r.abstentionEndTick, r.deliveryBackoff = r.tick+abstentionTicks, min(r.deliveryBackoff+1, maxDeliveryBackoff)
}
