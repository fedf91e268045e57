package replica

import (
	"slices"

	"restripe/internal/base/topology"
)

// A read is linearizable if a quorum was still in the leader's term after the read began: no later leader can then have
// committed anything before it. The leader's store holds every other visible write, because Flush applies all committed
// entries, and the driver commits the store's writes before any message or completion leaves.
//
// Both sides need only the Status of their last Flush, so a confirmation waits for neither replica. The driver must
// publish that Status before the messages of the same Flush, which may be votes or acknowledgements in a later term.

// Confirmation asks whether the recipient is in Term, or answers that it is.
type Confirmation struct {
	Term, Round uint64
	IsResponse  bool
}

// AnswerConfirmation reports false if the replica with status must not answer request.
func (status *Status) AnswerConfirmation(request Confirmation) (response Message, isConfirmed bool) {
	request.IsResponse = true
	return Message{Confirmation: &request}, status.mayConfirm && status.Term == request.Term
}

// mayConfirm holds if Raft would see a heartbeat. The term of a replica that recovers may be below one in which it has
// voted.
func (r *Replica) mayConfirm() bool {
	return !r.storage.hasDiverged && (r.recovery == nil || r.isFenced())
}

// ConfirmerOutput is the work that a ReadConfirmer leaves to its caller.
type ConfirmerOutput struct {
	Envelopes   []Envelope
	Completions []func()
	// IsRoundStarted asks for calls of RepeatRequest, the first after at least ReadRepeatDelay, while IsConfirming
	// holds.
	IsRoundStarted bool
}

// ReadConfirmer confirms the reads of one leadership, with one round in flight. It is not safe for concurrent use.
type ReadConfirmer struct {
	self   topology.NodeID
	status *Status
	// confirmingReads wait for round, and queuedReads for the next one.
	confirmingReads, queuedReads []func()
	round                        uint64
	// confirmedRounds holds the last round that each member has confirmed before its end.
	confirmedRounds map[topology.NodeID]uint64
	quorum          fastestQuorum
	// spareCount further members are asked, in turn.
	spareCount int
}

// NewReadConfirmer takes the status of the Flush that has started the leadership.
func NewReadConfirmer(self topology.NodeID, status *Status) *ReadConfirmer {
	return &ReadConfirmer{self: self, status: status, confirmedRounds: map[topology.NodeID]uint64{}}
}

// SetSpareCount makes later rounds ask count members beyond the fastest quorum. A round then does without its slowest
// responses, and faster members replace their senders in that quorum.
func (c *ReadConfirmer) SetSpareCount(count int) { c.spareCount = count }

// IsConfirming reports whether a round is in flight.
func (c *ReadConfirmer) IsConfirming() bool { return len(c.confirmingReads) > 0 }

func (c *ReadConfirmer) isLeading() bool { return c.status.Leader.ID == c.self }

// SetStatus takes the status of each later Flush that does not end the leadership.
func (c *ReadConfirmer) SetStatus(status *Status) ConfirmerOutput {
	previous := c.status
	c.status = status
	if !c.isLeading() || status.Term != previous.Term || status.Membership.Index != previous.Membership.Index {
		c.queuedReads, c.confirmingReads = append(c.confirmingReads, c.queuedReads...), nil
		c.quorum = fastestQuorum{}
	}
	return c.advanceRound()
}

// AddRead yields complete once the store holds every write that was committed before this call.
func (c *ReadConfirmer) AddRead(complete func()) ConfirmerOutput {
	c.queuedReads = append(c.queuedReads, complete)
	return c.advanceRound()
}

// ReceiveResponse takes a Confirmation with IsResponse. Round numbers are unique within a term, which has one leadership.
func (c *ReadConfirmer) ReceiveResponse(from topology.NodeID, response Confirmation) ConfirmerOutput {
	if c.IsConfirming() && response.Term == c.status.Term && response.Round == c.round {
		c.confirmedRounds[from] = c.round
	}
	return c.advanceRound()
}

// RepeatRequest asks all voters that have not confirmed the round in flight.
func (c *ReadConfirmer) RepeatRequest() (output ConfirmerOutput) {
	if c.IsConfirming() {
		output.Envelopes = c.listRequests(func(topology.NodeID) bool { return true })
	}
	return output
}

func (c *ReadConfirmer) hasConfirmed(id topology.NodeID) bool {
	return c.confirmedRounds[id] == c.round
}

func (c *ReadConfirmer) listRequests(isAsked func(topology.NodeID) bool) []Envelope {
	membership, request := c.status.Membership, &Confirmation{Term: c.status.Term, Round: c.round}
	envelopes := make([]Envelope, 0, c.quorum.size+c.spareCount)
	for _, peer := range c.status.Peers {
		if isAsked(peer.ID) && membership.isVoter(peer.ID) && !c.hasConfirmed(peer.ID) {
			envelopes = append(envelopes, Envelope{To: peer, Message: Message{Confirmation: request}})
		}
	}
	return envelopes
}

func (c *ReadConfirmer) isAskedFirst(id topology.NodeID) bool {
	others := c.quorum.ranking[c.quorum.size:]
	index := slices.Index(others, uint64(id))
	return index < 0 || (c.round+uint64(index))%uint64(len(others)) < uint64(c.spareCount)
}

// advanceRound does not ask all members. Any quorum's responses confirm the round.
func (c *ReadConfirmer) advanceRound() (output ConfirmerOutput) {
	for {
		if c.IsConfirming() && c.status.Membership.HasQuorum(c.hasConfirmed) {
			output.Completions = slices.Concat(output.Completions, c.confirmingReads)
			c.confirmingReads = nil
		}
		if c.IsConfirming() || len(c.queuedReads) == 0 || !c.isLeading() {
			return output
		}
		c.confirmingReads, c.queuedReads = c.queuedReads, nil
		c.round++
		c.confirmedRounds[c.self] = c.round
		c.quorum.rankMembers(c.status.Membership, func(id topology.NodeID) uint64 { return c.confirmedRounds[id] })
		output.Envelopes, output.IsRoundStarted = c.listRequests(c.isAskedFirst), true
	}
}
