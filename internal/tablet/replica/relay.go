package replica

import (
	"slices"

	"restripe/internal/base/topology"
)

// The members that answer a recovering replica relay its polls to the others. A relayed poll has the same ID and
// minimum term as a direct one, so its reply is as binding. Relays only save a wait for voters that are running.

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
		return peer.ID == r.options.Self.ID || peer.ID == relay || !membership.isVoter(peer.ID) ||
			r.tick-replyTick < relayTicks
	})
}

// relayRequest forwards the Poll or LogRequest of poller to the members that it cannot reach.
func (r *Replica) relayRequest(poller topology.NodeID, message Message) {
	for _, peer := range message.Unreached {
		r.sendPoll(peer, Message{Poll: message.Poll, LogRequest: message.LogRequest, Poller: poller})
	}
}

// sendResponse answers a Poll or LogRequest that sender has sent or relayed. The link back to a relay may be broken, so
// the response to a relayed request also goes to the requester, and through one other member. Both kinds take the same
// routes, because a member whose replies arrive never counts as lost, and its log may then have to be copied.
func (r *Replica) sendResponse(sender topology.NodeID, message Message) {
	r.sendMessage(sender, message)
	if message.Poller == 0 {
		return
	}
	var relays []topology.Peer
	for _, peer := range r.getNewestMembership().Peers {
		if peer.ID == message.Poller {
			// Responder tells the requester that its own request has not arrived directly.
			r.sendPoll(peer, Message{
				PollReply: message.PollReply, Raft: message.Raft, Responder: r.options.Self.ID,
				ResponderRack: message.ResponderRack,
			})
		} else if peer.ID != sender && peer.ID != r.options.Self.ID {
			relays = append(relays, peer)
		}
	}
	if len(relays) > 0 {
		r.sendPoll(relays[r.random.IntN(len(relays))], message)
	}
}

// routePollReply forwards the reply to a relayed poll, and receives any other.
func (r *Replica) routePollReply(from topology.NodeID, message Message) {
	if message.Poller == 0 {
		r.receivePollReply(from, message)
	} else if _, isKnown := r.addresses[message.Poller]; isKnown {
		r.sendMessage(message.Poller, Message{
			PollReply: message.PollReply, Responder: from, ResponderRack: message.ResponderRack,
		})
	}
}
