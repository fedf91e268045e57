package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/rpc"
)

// tickElection replaces Raft's own election timer, which draws from an unseeded source and cannot
// be held during recovery.
func (r *Replica) tickElection() {
	if r.leaderID != 0 && r.tick-r.leaderTick >= leaderLeaseTicks {
		r.forgetLeader()
	}
	if isEager := r.tick < r.eagerTick && r.leaderID == 0 && r.role != raft.StateCandidate; isEager || r.tick >= r.campaignTick {
		r.startCampaign()
	}
}

func (r *Replica) forgetLeader() {
	_ = r.node.ForgetLeader()
	r.observeNode()
}

func (r *Replica) resetElectionTimer() {
	r.campaignTick = r.tick + electionTicks + r.random.Uint64N(electionJitterTicks)
}

func (r *Replica) noteLeaderContact() {
	r.leaderTick, r.removalRound = r.tick, 0
	r.resetElectionTimer()
}

func (r *Replica) startCampaign() {
	r.resetElectionTimer()
	if r.recovery == nil && r.storage.Membership.isVoter(r.options.Self.ID) {
		_ = r.node.Campaign()
		r.observeNode()
	}
}

// raiseTerm makes the replica a follower in term, if its term is lower.
func (r *Replica) raiseTerm(term uint64) {
	if term > r.term {
		// A follower ignores this message apart from its term.
		r.stepNode(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	}
}

func (r *Replica) receiveRaft(message *raftpb.Message) {
	from := rpc.NodeID(message.GetFrom())
	if r.storage.isEmpty() && isLeaderMessage(message) {
		r.leaderTick = r.tick
	}
	if r.recovery != nil && !r.admitDuringRecovery(message) {
		return
	}
	switch kind := message.GetType(); {
	case isLeaderMessage(message) && message.GetTerm() >= r.term:
		r.endTenure()
		r.noteLeaderContact()
	case kind == raftpb.MsgPreVote && message.GetTerm() > r.term:
		if from == r.leaderID {
			r.forgetLeader()
		}
		// Recovery relies on this: a candidate for term T exists only after a quorum reached T-1.
		r.raiseTerm(message.GetTerm() - 1)
	case kind == raftpb.MsgTimeoutNow:
		r.timeoutNow = message
		return
	case r.tenure != nil && (kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp):
		r.tenure.responseTicks[from] = r.tick
	}
	r.stepNode(message)
	if message.GetType() == raftpb.MsgVote && r.node.BasicStatus().GetVote() == uint64(from) {
		r.endTenure()
		r.resetElectionTimer()
	}
}

// acceptHandover runs when all committed entries are applied, or Raft would refuse to campaign.
func (r *Replica) acceptHandover() {
	if message := r.timeoutNow; message != nil && r.recovery == nil && message.GetTerm() == r.term {
		r.resetElectionTimer()
		r.stepNode(message)
	}
	r.timeoutNow = nil
}
