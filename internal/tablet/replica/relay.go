package replica

import (
	"maps"

	"restripe/internal/rpc"
)

// A recovering replica cannot tell a member that is down from one that it alone cannot reach. So the members that answer
// it relay its polls to the others, and each of them measures the silence on its own links.

const (
	// relayTicks is how long a member may leave direct polls unanswered before they are relayed too.
	relayTicks = 2 * pollTicks
	// maxPollGapTicks is the time between two polls after which a measurement of silence starts again.
	maxPollGapTicks = 10
)

// silenceKey has the poller's incarnation, so that silence from before its start does not count.
type silenceKey struct {
	incarnation uint64
	member      rpc.NodeID
}

type silence struct {
	unansweredTicks, lastPollTick uint64
}

// relayPoll forwards poll to the unreached members, and returns those that have left it unanswered for unreachableTicks.
func (r *Replica) relayPoll(poller rpc.NodeID, poll Poll, unreached []rpc.Peer) (silent []rpc.NodeID) {
	maps.DeleteFunc(r.silences, func(_ silenceKey, measured silence) bool { return r.tick-measured.lastPollTick > maxPollGapTicks })
	for _, peer := range unreached {
		if poller != r.options.Self.ID {
			r.addAddress(peer)
			r.sendMessage(peer.ID, Message{Poll: &poll, Poller: poller})
		}
		key := silenceKey{poll.ID.Incarnation, peer.ID}
		measured, isFound := r.silences[key]
		if isFound {
			// The limit keeps a few lost polls from counting as a long silence.
			measured.unansweredTicks += min(r.tick-measured.lastPollTick, relayTicks)
		}
		measured.lastPollTick = r.tick
		r.silences[key] = measured
		if measured.unansweredTicks >= unreachableTicks {
			silent = append(silent, peer.ID)
		}
	}
	return silent
}

// routePollReply forwards the reply to a relayed poll, and receives any other.
func (r *Replica) routePollReply(from rpc.NodeID, message Message) {
	reply := message.PollReply
	delete(r.silences, silenceKey{reply.ID.Incarnation, from})
	if message.Poller == 0 {
		r.receivePollReply(from, message)
	} else if _, isKnown := r.addresses[message.Poller]; isKnown {
		r.sendMessage(message.Poller, Message{PollReply: reply, Responder: from})
	}
}
