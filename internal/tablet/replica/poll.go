package replica

import "restripe/internal/rpc"

const (
	// removalCheckTicks is the time without a leader after which a replica asks whether it is still
	// a member, and the age at which a leader's membership is authoritative.
	removalCheckTicks = 20
	// maxPendingPollCount bounds the polls that wait for committed entries to be applied.
	maxPendingPollCount = 64
)

// polling is the state of both ends of the poll exchange.
type polling struct {
	// pollID is that of the last round sent.
	pollID       PollID
	pendingPolls []pendingPoll
	// removalRound is the first round sent since a leader was last heard, or 0.
	removalRound     uint64
	isRemoved        bool
	newestMembership Membership
}

type pendingPoll struct {
	from rpc.NodeID
	id   PollID
}

func (r *Replica) sendPolls(peers []rpc.Peer, minTerm uint64) {
	r.pollID.Round++
	if r.removalRound == 0 {
		r.removalRound = r.pollID.Round
	}
	for _, peer := range peers {
		if _, isKnown := r.addresses[peer.ID]; !isKnown {
			r.addresses[peer.ID] = peer.Address
		}
		if peer.ID != r.options.Self.ID {
			r.sendMessage(peer.ID, Message{Poll: &Poll{ID: r.pollID, MinTerm: minTerm}})
		}
	}
}

func (r *Replica) receivePoll(from rpc.NodeID, poll Poll) {
	r.raiseTerm(poll.MinTerm)
	if len(r.pendingPolls) < maxPendingPollCount {
		r.pendingPolls = append(r.pendingPolls, pendingPoll{from: from, id: poll.ID})
	}
}

// answerPolls runs when Raft's state is stored and every entry known to be committed is applied, so
// a reply carries the newest membership that this replica can know.
func (r *Replica) answerPolls() {
	for _, poll := range r.pendingPolls {
		reply := PollReply{
			ID: poll.id, Term: r.storage.CurrentTerm, Last: r.storage.getLastID(), IsRecovered: r.recovery == nil,
			Membership:      r.storage.Membership,
			IsAuthoritative: r.isLeading() && r.tick-r.membershipTick >= removalCheckTicks,
		}
		r.runWhenDurable(func() {
			if poll.from == r.options.Self.ID {
				r.receivePollReply(poll.from, reply)
			} else {
				r.sendMessage(poll.from, Message{PollReply: &reply})
			}
		})
	}
	r.pendingPolls = nil
}

func (r *Replica) receivePollReply(from rpc.NodeID, reply PollReply) {
	if reply.ID.Incarnation != r.pollID.Incarnation {
		return
	}
	if reply.Membership.Index > r.newestMembership.Index {
		r.newestMembership = reply.Membership
	}
	// Had this replica been added again, it would have acknowledged entries only to a leader that
	// this one succeeds, and only before the poll.
	isAfterLastContact := r.removalRound != 0 && reply.ID.Round >= r.removalRound
	if reply.IsAuthoritative && isAfterLastContact && reply.Term >= r.storage.getLastID().Term &&
		reply.Membership.Index >= r.storage.Membership.Index && !containsPeer(reply.Membership.Peers, r.options.Self.ID) {
		r.isRemoved = true
	}
	if r.recovery != nil {
		r.recovery.recordReply(from, reply, r.tick)
	}
}

// getNewestMembership returns the latest membership that was applied here or reported in a reply.
func (r *Replica) getNewestMembership() Membership {
	if r.newestMembership.Index > r.storage.Membership.Index {
		return r.newestMembership
	}
	return r.storage.Membership
}

// tickRemovalCheck covers a replica that no leader talks to. A recovering one polls anyway.
func (r *Replica) tickRemovalCheck() {
	if r.recovery == nil && r.leaderID == 0 && r.tick-r.leaderTick >= removalCheckTicks && r.tick%(removalCheckTicks/2) == 0 {
		r.sendPolls(r.getNewestMembership().Peers, 0)
	}
}
