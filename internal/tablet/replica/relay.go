package replica

import (
	"slices"

	"restripe/internal/base/topology"
)

// The members that answer a recovering replica relay its polls to the others. A relayed poll has the same ID and minimum
// term as a direct one, so its reply is as binding. Relays only save a wait for voters that are running.

// relayTicks is how long a member may leave direct polls unanswered before they are relayed too.
const relayTicks = 2 * pollTicks

// listRelayTargets returns the voters to which relay should forward a request: those without a direct reply in the last
// relayTicks. Only a member that answers is asked to relay, or a slow network would get a multiple of the requests.
func (r *Replica) listRelayTargets(relay topology.NodeID) []topology.Peer {
	rec, membership := r.recovery, r.getNewestMembership()
	if rec == nil {
		return nil
	}
	if tick, isFound := rec.directReplyTicks[relay]; !isFound || r.tick-tick > responsiveTicks {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(membership.Peers), func(peer topology.Peer) bool {
		replyTick := max(rec.directReplyTicks[peer.ID], rec.startTick)
		return peer.ID == r.options.Self.ID || peer.ID == relay || !membership.isVoter(peer.ID) || r.tick-replyTick < relayTicks
	})
}

// relayRequest forwards the Poll or LogRequest of poller to the members that it cannot reach.
func (r *Replica) relayRequest(poller topology.NodeID, message Message) {
	for _, peer := range message.Unreached {
		r.sendPoll(peer, Message{Poll: message.Poll, LogRequest: message.LogRequest, Poller: poller})
	}
}

// routePollReply forwards the reply to a relayed poll, and receives any other.
func (r *Replica) routePollReply(from topology.NodeID, message Message) {
	if message.Poller == 0 {
		r.receivePollReply(from, message)
	} else if _, isKnown := r.addresses[message.Poller]; isKnown {
		r.sendMessage(message.Poller, Message{PollReply: message.PollReply, Responder: from})
	}
}
