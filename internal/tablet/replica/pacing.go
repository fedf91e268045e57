package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"restripe/internal/base/topology"
)

// minAppendBytesPerTick is the lowest speed at which a follower is expected to receive and sync an append.
const minAppendBytesPerTick = 256 << 10

// pacing saves a leader's messages during one term. It only drops and delays them, as a network may.
type pacing struct {
	followers map[topology.NodeID]*followerPacing
	// appendQuorum gets its appends at once.
	appendQuorum fastestQuorum
}

type followerPacing struct {
	// appendTick and sentCommit are those of the last append that was sent.
	appendTick, sentCommit uint64
	// largeAppendIndex precedes the entries of the last large append, which is not repeated before resendTick.
	largeAppendIndex, resendTick uint64
	// largeAppendTicks is how long that append may take to arrive.
	largeAppendTicks uint64
	// missing is nil unless the follower's latest report lacked an entry.
	missing *delivery
	// match and isReplicating mirror Raft's progress.
	match         uint64
	isReplicating bool
}

// fastestQuorum is the shortest prefix of the members, by descending position, that is a quorum.
// Another member enters it by overtaking one that has become slow.
type fastestQuorum struct {
	ranking []uint64
	size    int
}

func (quorum *fastestQuorum) rankMembers(membership Membership, getPosition func(topology.NodeID) uint64) {
	if quorum.ranking == nil {
		quorum.ranking = listIDs(membership.Peers)
	}
	slices.SortStableFunc(quorum.ranking, func(a, b uint64) int {
		return cmp.Compare(getPosition(topology.NodeID(b)), getPosition(topology.NodeID(a)))
	})
	for quorum.size = 1; quorum.size < len(quorum.ranking) && !membership.HasQuorum(quorum.hasMember); {
		quorum.size++
	}
}

func (quorum *fastestQuorum) hasMember(id topology.NodeID) bool {
	return slices.Contains(quorum.ranking[:quorum.size], uint64(id))
}

func (p *pacing) getFollower(id topology.NodeID) *followerPacing {
	if p.followers == nil {
		p.followers = map[topology.NodeID]*followerPacing{}
	}
	if p.followers[id] == nil {
		p.followers[id] = &followerPacing{}
	}
	return p.followers[id]
}

func (r *Replica) rankAppendQuorum() {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		follower := r.pacing.getFollower(topology.NodeID(id))
		follower.match, follower.isReplicating = progress.Match, progress.State == tracker.StateReplicate
	})
	r.pacing.appendQuorum.rankMembers(r.storage.Membership, func(id topology.NodeID) uint64 { return r.pacing.getFollower(id).match })
}

func (r *Replica) sendHeartbeatResponse(message *raftpb.Message) {
	r.output.Envelopes = append(r.output.Envelopes, Envelope{
		To: r.getPeer(topology.NodeID(message.GetTo())), MayWait: true,
		Message: Message{Raft: &RaftMessage{Body: message}, Last: r.getDeliveryReport(message)},
	})
}

// sendAppend requires rankAppendQuorum since Raft's last step.
func (r *Replica) sendAppend(message *raftpb.Message) {
	to := topology.NodeID(message.GetTo())
	follower := r.pacing.getFollower(to)
	// Elections and handovers wait for the commit of a term's first entry and of membership changes.
	isSteady := r.isLeading() && follower.isReplicating && follower.sentCommit >= max(r.leaderState.termStartIndex, r.leaderState.changeIndex)
	// The next append or heartbeat carries the commit index. One append in a tick suffices to detect a loss.
	mayRevealLoss := follower.appendTick != r.tick && follower.match < message.GetIndex()
	if isSteady && len(message.GetEntries()) == 0 && !mayRevealLoss || r.isRepetition(follower, message) {
		return
	}
	follower.appendTick, follower.sentCommit = r.tick, message.GetCommit()
	r.sendPaced(message, isSteady && !r.pacing.appendQuorum.hasMember(to))
}

// isRepetition detects a large append that may still be under way. While Raft probes a follower, it
// repeats the append on every heartbeat response.
func (r *Replica) isRepetition(follower *followerPacing, message *raftpb.Message) bool {
	var byteCount uint64
	for _, entry := range message.GetEntries() {
		byteCount += uint64(len(entry.GetData()))
	}
	if byteCount < minAppendBytesPerTick {
		return false
	}
	if follower.largeAppendIndex == message.GetIndex() && r.tick < follower.resendTick {
		return true
	}
	follower.largeAppendTicks = byteCount / minAppendBytesPerTick
	follower.largeAppendIndex, follower.resendTick = message.GetIndex(), r.tick+follower.largeAppendTicks
	return false
}

func (r *Replica) sendPaced(message *raftpb.Message, mayWait bool) {
	isHeartbeat := message.GetType() == raftpb.MsgHeartbeat
	wrapped := Message{Raft: &RaftMessage{Body: message}, IsIdle: r.isIdle && isHeartbeat}
	r.output.Envelopes = append(r.output.Envelopes, Envelope{To: r.getPeer(topology.NodeID(message.GetTo())), Message: wrapped, MayWait: mayWait})
}
