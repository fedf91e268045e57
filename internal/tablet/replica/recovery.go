package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/rpc"
)

const (
	// unreachableTicks is how long a member may leave the polls of a quorum unanswered before recovery
	// goes on without it, which counts it against the fault limit.
	unreachableTicks = 30
	pollTicks        = 2
	// fenceDistance puts the fence above every term that had a candidate: such a term is at most one
	// above the highest polled.
	fenceDistance = 2
	// maxContactCount bounds the leaders outside the known membership that are polled.
	maxContactCount = 8
)

type recoveryStage uint8

const (
	// stageSurvey finds the highest term.
	stageSurvey recoveryStage = iota
	// stageAlign raises a quorum to that term, which bounds the fence for later recoveries.
	stageAlign
	// stageFence raises the members above it, and learns the floor from their logs.
	stageFence
	// stageCatchUp takes part in Raft, but votes for no log below the floor and never campaigns.
	stageCatchUp
)

// recovery assumes that the disk may be old or empty, on every start. It makes the replica's
// forgotten votes and acknowledgements harmless by ending every term in which it can have sent any.
type recovery struct {
	stage   recoveryStage
	minTerm uint64
	// floor is at or above every entry that a term below minTerm has committed or can still commit.
	floor EntryID
	// committed is the last entry that any reply has reported as committed. The floor never goes below it.
	committed EntryID
	// replies holds each member's latest reply, direct or relayed.
	replies       map[rpc.NodeID]timedReply
	directReplies map[rpc.NodeID]directReply
	startTick     uint64
	// candidateLogs holds the log that each member has stated in its latest request for a vote.
	candidateLogs map[rpc.NodeID]timedLog
	// contacts are leaders that have written to this replica, whose own membership may be obsolete.
	contacts []rpc.Peer
	// polledIndex is that of the membership that the last round went to.
	polledIndex uint64
	// isColdStart means that the survey met no recovered member.
	isColdStart bool
	isFinishing bool
}

type timedReply struct {
	PollReply
	tick uint64
}

type directReply struct {
	round, tick uint64
	silent      []rpc.NodeID
}

type timedLog struct {
	last EntryID
	tick uint64
}

func (rec *recovery) recordReply(from rpc.NodeID, message Message, tick uint64) {
	reply, responder := *message.PollReply, cmp.Or(message.Responder, from)
	if responder == from && reply.ID.Round >= rec.directReplies[from].round {
		rec.directReplies[from] = directReply{round: reply.ID.Round, tick: tick, silent: message.Silent}
	}
	if rec.committed.isBefore(reply.Committed) {
		rec.committed = reply.Committed
	}
	if reply.ID.Round >= rec.replies[responder].ID.Round {
		rec.replies[responder] = timedReply{PollReply: reply, tick: tick}
	}
}

func (r *Replica) startRecovery() {
	r.recovery = &recovery{
		replies: map[rpc.NodeID]timedReply{}, directReplies: map[rpc.NodeID]directReply{}, candidateLogs: map[rpc.NodeID]timedLog{}, startTick: r.tick,
	}
	r.pollMembers()
}

func (r *Replica) pollMembers() {
	rec, membership := r.recovery, r.getNewestMembership()
	peers := slices.Clone(membership.Peers)
	for _, contact := range rec.contacts {
		if !containsPeer(peers, contact.ID) {
			peers = append(peers, contact)
		}
	}
	rec.polledIndex = membership.Index
	poll, unreached := r.startPollRound(rec.minTerm), r.listUnreachedVoters(membership)
	for _, peer := range peers {
		message := Message{Poll: poll}
		// Only members that answer are asked to relay, or a slow network would get a multiple of the polls.
		if r.hasDirectReply(peer.ID) {
			message.Unreached = slices.DeleteFunc(slices.Clone(unreached), func(other rpc.Peer) bool { return other.ID == peer.ID })
		}
		r.sendPoll(peer, message)
	}
	r.receivePoll(r.options.Self.ID, Message{Poll: poll, Unreached: unreached})
}

// listUnreachedVoters returns the other voters without a direct reply in the last relayTicks.
func (r *Replica) listUnreachedVoters(membership Membership) []rpc.Peer {
	return slices.DeleteFunc(slices.Clone(membership.Peers), func(peer rpc.Peer) bool {
		replyTick := max(r.recovery.directReplies[peer.ID].tick, r.recovery.startTick)
		return peer.ID == r.options.Self.ID || !membership.isVoter(peer.ID) || r.tick-replyTick < relayTicks
	})
}

func (r *Replica) tickRecovery() {
	if r.recovery != nil && r.tick%pollTicks == 0 {
		r.pollMembers()
	}
}

// admitDuringRecovery reports whether Raft may see message.
func (r *Replica) admitDuringRecovery(message *raftpb.Message) bool {
	rec, from := r.recovery, rpc.NodeID(message.GetFrom())
	if isLeaderMessage(message) && !containsPeer(rec.contacts, from) {
		rec.contacts = append(rec.contacts[max(0, len(rec.contacts)+1-maxContactCount):], r.getPeer(from))
		r.pollMembers()
	}
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	if isVoteRequest {
		rec.candidateLogs[from] = timedLog{getCandidateLog(message), r.tick}
	}
	if rec.stage != stageCatchUp || r.term < rec.minTerm {
		return false
	}
	return !isVoteRequest || !getCandidateLog(message).isBefore(r.getRequiredLog())
}

// getRequiredLog raises the floor to the log of each voter that is heard after recovery has gone on without it, in a
// reply or a request for a vote. It may be the last holder of an entry that this replica has forgotten.
func (r *Replica) getRequiredLog() EntryID {
	rec, membership := r.recovery, r.getNewestMembership()
	required := rec.floor
	requireLog := func(id rpc.NodeID, last EntryID) {
		if last.Term < rec.minTerm && membership.isVoter(id) && required.isBefore(last) {
			required = last
		}
	}
	for _, peer := range membership.Peers {
		if reply, isFound := r.getReply(peer.ID); isFound {
			requireLog(peer.ID, reply.Last)
		}
		if candidate := rec.candidateLogs[peer.ID]; r.tick-candidate.tick < unreachableTicks {
			requireLog(peer.ID, candidate.last)
		}
	}
	return required
}

func (r *Replica) advanceRecovery() {
	for r.recovery != nil && r.advanceStage() {
		r.pollMembers()
	}
}

// advanceStage reports whether a new round of polls is due.
func (r *Replica) advanceStage() bool {
	rec, membership := r.recovery, r.getNewestMembership()
	if membership.Index > rec.polledIndex {
		return true
	}
	// A removed replica must not disturb the tablet. It waits for an authoritative reply.
	if !containsPeer(membership.Peers, r.options.Self.ID) {
		return false
	}
	hasQuorum, isComplete := r.assessReplies(membership)
	switch {
	case rec.stage == stageSurvey && isComplete:
		rec.stage, rec.minTerm, rec.isColdStart = stageAlign, r.term, true
		for _, reply := range rec.replies {
			rec.minTerm = max(rec.minTerm, reply.Term)
			rec.isColdStart = rec.isColdStart && !reply.IsRecovered
		}
		// Usually a quorum is at that term already.
		r.advanceStage()
		return true
	case rec.stage == stageAlign && hasQuorum:
		rec.stage, rec.minTerm = stageFence, rec.minTerm+fenceDistance
		return true
	case rec.stage >= stageFence && isComplete:
		// Every complete set of replies gives a valid floor. The lowest frees the replica from
		// waiting for an uncommitted entry whose only holder has died.
		if floor := r.findFloor(membership); rec.stage == stageFence || floor.isBefore(rec.floor) {
			rec.stage, rec.floor = stageCatchUp, floor
		}
	}
	if rec.stage == stageCatchUp && !rec.isFinishing && !r.storage.getLastID().isBefore(r.getRequiredLog()) {
		rec.isFinishing = true
		r.runWhenDurable(func() { r.finishRecovery(rec) })
	}
	return false
}

// getReply returns a member's latest reply unless it has expired. It ignores the relayed replies of a member that is
// silent to a quorum: that member can win no election, so waiting for its log would stop the tablet.
func (r *Replica) getReply(id rpc.NodeID) (PollReply, bool) {
	reply, isFound := r.recovery.replies[id]
	return reply.PollReply, isFound && r.tick-reply.tick < unreachableTicks && (r.hasDirectReply(id) || !r.isSilentToQuorum(id))
}

func (r *Replica) hasDirectReply(id rpc.NodeID) bool {
	reply, isFound := r.recovery.directReplies[id]
	return isFound && r.tick-reply.tick < unreachableTicks
}

// isSilentToQuorum reports whether member is certainly faulty: within the fault limit every quorum has a member
// without a fault, and such members reach each other. This replica's own links have no bearing on that.
func (r *Replica) isSilentToQuorum(member rpc.NodeID) bool {
	return r.getNewestMembership().HasQuorum(func(id rpc.NodeID) bool {
		return r.hasDirectReply(id) && slices.Contains(r.recovery.directReplies[id].silent, member)
	})
}

// assessReplies looks at the replies of non-empty members that have reached minTerm. They are
// complete if they include a quorum that is not stale: certainly so when a quorum has recovered,
// and within the fault limit when every missing voter is silent to a quorum.
func (r *Replica) assessReplies(membership Membership) (hasQuorum, isComplete bool) {
	rec := r.recovery
	isAnswering := func(id rpc.NodeID) bool {
		reply, isFound := r.getReply(id)
		return isFound && reply.Last.Index > 0
	}
	isCounted := func(id rpc.NodeID) bool { return isAnswering(id) && rec.replies[id].Term >= rec.minTerm }
	// A replica without links to a quorum can win no election, so it must not fence or request votes either.
	if !membership.HasQuorum(func(id rpc.NodeID) bool { return isCounted(id) && r.hasDirectReply(id) }) {
		return false, false
	}
	if membership.HasQuorum(func(id rpc.NodeID) bool { return isCounted(id) && rec.replies[id].IsRecovered }) {
		return true, true
	}
	for _, peer := range membership.Peers {
		_, isFound := r.getReply(peer.ID)
		isAwaited := isAnswering(peer.ID) && !isCounted(peer.ID) || !isFound && !r.isSilentToQuorum(peer.ID)
		if isAwaited && membership.isVoter(peer.ID) {
			return true, false
		}
	}
	return true, true
}

func (r *Replica) findFloor(membership Membership) EntryID {
	floor := r.recovery.committed
	for _, peer := range membership.Peers {
		if reply, isFound := r.getReply(peer.ID); isFound && membership.isVoter(peer.ID) && floor.isBefore(reply.Last) {
			floor = reply.Last
		}
	}
	return floor
}

func (r *Replica) finishRecovery(finished *recovery) {
	if r.recovery != finished {
		return
	}
	r.recovery = nil
	// On a cold start the first member campaigns first, which spreads the leaders of many tablets.
	if peers := r.storage.Membership.Peers; r.leaderID == 0 && len(peers) > 0 && peers[0].ID == r.options.Self.ID && finished.isColdStart {
		r.eagerTick = r.tick + electionTicks
		r.startCampaign()
	}
}
