package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
)

// campaignSpacing exceeds a round of pre-votes, plus the spread with which members notice a stopped leader.
const campaignSpacing = 10 * time.Millisecond

// ReportStopped says that the process of member id has ended or answers no calls. If that was the leader, the driver
// calls campaign after delay, which differs among the members. A wrong report costs at most an election.
func (r *Replica) ReportStopped(id topology.NodeID) (delay time.Duration, campaign func()) {
	if id != r.leaderID || r.role != raft.StateFollower {
		return 0, nil
	}
	r.forgetLeader()
	others := slices.DeleteFunc(
		listIDs(r.storage.Membership.Peers), func(other uint64) bool { return other == uint64(id) })
	term, rank := r.term, slices.Index(others, uint64(r.options.Self.ID))
	return campaignSpacing/2 + time.Duration(rank)*campaignSpacing, func() {
		switch {
		case r.term != term || r.leaderID != 0:
		case r.preVotedTerm == term+1:
			// The other member asks for votes only after a sync, which can outlast campaignSpacing. A second candidate would
			// split them.
			r.shortenElectionTimer(quickCampaignTicks)
		default:
			r.startCampaign()
		}
	}
}

// tickElection replaces Raft's own election timer, which draws from an unseeded source and cannot
// be held during recovery.
func (r *Replica) tickElection() {
	if r.leaderID != 0 && r.tick-r.leaderTick >= leaderLeaseTicks {
		r.forgetLeader()
	}
	if isEager := r.tick < r.fastCampaignEndTick && r.leaderID == 0 &&
		r.role != raft.StateCandidate; isEager ||
		r.tick >= r.campaignTick {
		r.startCampaign()
	}
}

// tickLeader steps down after exactly checkQuorumTicks, where Raft's own check takes up to twice its
// period. Until then, a leader that can send but not receive holds off an election.
func (r *Replica) tickLeader() {
	r.node.Tick()
	r.raftTickCount++
	r.observeNode()
	hasResponded := func(id topology.NodeID) bool {
		return id == r.options.Self.ID || r.tick-max(r.leaderState.responseTicks[id], r.leaderTick) < checkQuorumTicks
	}
	if r.leaderState == nil || r.role != raft.StateLeader {
		return
	}
	if r.storage.Membership.HasQuorum(hasResponded) {
		r.checkDelivery(hasResponded)
		return
	}
	// The first check marks every follower as inactive, so the second fails.
	for range 2 {
		r.stepNode(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// TickWithoutTimeouts is a Tick that does not count toward an election or the end of a leadership.
func (r *Replica) TickWithoutTimeouts() {
	r.leaderTick++
	r.campaignTick++
	if t := r.leaderState; t != nil {
		t.suspendedTick++
		for id := range t.responseTicks {
			t.responseTicks[id]++
		}
	}
	for _, follower := range r.pacing.followers {
		if follower.missing != nil {
			follower.missing.sinceTick++
		}
	}
	r.Tick()
}

func (r *Replica) forgetLeader() {
	_ = r.node.ForgetLeader()
	r.observeNode()
}

// resetElectionTimer backs off, since a vote needs two syncs, which can outlast any fixed timeout.
func (r *Replica) resetElectionTimer() {
	backoff := min(max(r.voteCount, 1)-1, maxElectionBackoff)
	r.campaignTick = r.tick + electionTicks<<backoff + r.random.Uint64N(electionJitterTicks<<backoff)
}

func (r *Replica) shortenElectionTimer(tickCount uint64) {
	r.campaignTick = min(r.campaignTick, r.tick+tickCount)
}

func (r *Replica) noteLeaderContact() {
	r.leaderTick, r.removalRound, r.voteCount, r.preVotedTerm = r.tick, 0, 0, 0
	r.resetElectionTimer()
}

func getCandidateLog(request *raftpb.Message) EntryID {
	return EntryID{Term: request.GetLogTerm(), Index: request.GetIndex()}
}

// hasLowerPriorityThan orders candidates by the best log, and then by the lowest ID.
func (r *Replica) hasLowerPriorityThan(request *raftpb.Message) bool {
	own, rival := r.storage.getLastID(), getCandidateLog(request)
	return own.isBefore(rival) || own == rival && request.GetFrom() < uint64(r.options.Self.ID)
}

// deferCampaign gives the sender of request the time to win. Raft grants any number of pre-votes, so overlapping rounds
// would all succeed and split the vote. It applies once per term, because that sender may be unable to win.
func (r *Replica) deferCampaign(request *raftpb.Message) {
	if r.preVotedTerm == request.GetTerm() {
		return
	}
	r.preVotedTerm = request.GetTerm()
	r.campaignTick = max(r.campaignTick, r.tick+quickCampaignTicks)
	if r.role == raft.StatePreCandidate && r.hasLowerPriorityThan(request) {
		r.isPreVoteCanceled = true
		r.shortenElectionTimer(quickCampaignTicks)
	}
}

func (r *Replica) notePreVoteRequest(request *raftpb.Message) {
	if r.leaderID == 0 && !getCandidateLog(request).isBefore(r.storage.getLastID()) {
		r.deferCampaign(request)
	}
	switch {
	case topology.NodeID(request.GetFrom()) == r.leaderID:
		// The leader has stepped down. It wins again within the delay, unless it cannot receive.
		r.forgetLeader()
		r.shortenElectionTimer(quickCampaignTicks + r.random.Uint64N(quickCampaignTicks))
	case r.leaderID == 0 && r.voteCount == 0 && getCandidateLog(request).isBefore(r.storage.getLastID()):
		// The sender may need this replica's vote, which it cannot get. Another member that has its pre-vote goes first.
		if r.preVotedTerm == request.GetTerm() {
			r.shortenElectionTimer(quickCampaignTicks)
		} else {
			r.shortenElectionTimer(1)
		}
	}
}

// noteCompetingCandidate resolves a split vote: only the candidate with the best log, and then the lowest ID, retries
// early.
func (r *Replica) noteCompetingCandidate(request *raftpb.Message) {
	if r.hasLowerPriorityThan(request) {
		r.preemptedTerm = r.term
		r.resetElectionTimer()
	} else if r.preemptedTerm != r.term {
		r.shortenElectionTimer(quickCampaignTicks)
	}
}

func (r *Replica) startCampaign() {
	r.isPreVoteCanceled = false
	r.resetElectionTimer()
	if r.mayLead() && r.storage.Membership.isVoter(r.options.Self.ID) {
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
	from := topology.NodeID(message.GetFrom())
	if r.storage.isEmpty() && isLeaderMessage(message) {
		r.leaderTick = r.tick
	}
	if isLeaderMessage(message) && message.GetTerm() >= r.term && !r.admitLeaderMessage(message) {
		return
	}
	if r.recovery != nil && !r.admitDuringRecovery(message) {
		return
	}
	switch kind := message.GetType(); {
	case isLeaderMessage(message) && message.GetTerm() >= r.term:
		r.endLeadership()
		r.noteLeaderContact()
		if !r.admitAppend(message) {
			return
		}
	case kind == raftpb.MsgPreVote && message.GetTerm() > r.term:
		r.notePreVoteRequest(message)
		// Recovery relies on this: a candidate for term T exists only after a quorum reached T-1.
		r.raiseTerm(message.GetTerm() - 1)
	case kind == raftpb.MsgPreVoteResp && r.isPreVoteCanceled && !message.GetReject():
		return
	case kind == raftpb.MsgVote && message.GetTerm() == r.term && r.role == raft.StateCandidate:
		r.noteCompetingCandidate(message)
	case kind == raftpb.MsgTimeoutNow:
		r.timeoutNow = message
		return
	case r.leaderState != nil && (kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp):
		r.leaderState.responseTicks[from] = r.tick
		delete(r.leaderState.divergedIDs, from)
	}
	r.stepNode(message)
	if message.GetType() == raftpb.MsgVote && r.node.BasicStatus().GetVote() == uint64(from) {
		r.endLeadership()
		r.resetElectionTimer()
	}
}

// acceptHandover runs when all committed entries are applied, or Raft would refuse to campaign.
func (r *Replica) acceptHandover() {
	if message := r.timeoutNow; message != nil && r.mayLead() && message.GetTerm() == r.term {
		r.resetElectionTimer()
		r.stepNode(message)
	}
	r.timeoutNow = nil
}
