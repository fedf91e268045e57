package replica

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
)

// A replica is superseded if a process on a copy of its directory has recovered under its ID while it was paused or cut
// off. It then lacks what that copy has acknowledged, like an old disk. The copy's fence is above its own, and has
// reached another member of every quorum. Elections and recoveries pass such fences on, so the replica recovers again
// before its vote counts.

// Fence is the highest minimum term that any process has sent in a poll as Member.
type Fence struct {
	_      struct{} `cbor:",toarray"`
	Member topology.NodeID
	Term   uint64
}

func (message Message) carriesFences() bool {
	if message.Raft == nil {
		return message.PollReply != nil
	}
	kind := message.Raft.Body.GetType()
	return kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp ||
		kind == raftpb.MsgTimeoutNow
}

func (r *Replica) listFences() (fences []Fence) {
	for _, peer := range r.getNewestMembership().Peers {
		if term := r.fenceTerms[peer.ID]; term > 0 {
			fences = append(fences, Fence{Member: peer.ID, Term: term})
		}
	}
	return fences
}

func (r *Replica) loadFences() error {
	encoded := r.storage.store.Get(r.storage.prefix.AppendTag(fencesTag))
	if encoded == nil {
		return nil
	}
	fences, err := codec.Decode[[]Fence](encoded)
	if err != nil {
		return errkind.Corrupt.Errorf("fences of the members: %w", err)
	}
	r.mergeFences(fences...)
	r.hasUnsavedFences = false
	return nil
}

func (r *Replica) mergeFences(fences ...Fence) {
	for _, fence := range fences {
		if fence.Term > r.fenceTerms[fence.Member] {
			r.fenceTerms[fence.Member], r.hasUnsavedFences = fence.Term, true
		}
	}
}

// recordFences must precede any other handling of message. It starts a new recovery if the replica is superseded.
func (r *Replica) recordFences(from topology.NodeID, message Message) {
	r.mergeFences(message.Fences...)
	// A poll is answered only once its fence is durable, even if another member has reported that fence before.
	if poll := message.Poll; poll != nil {
		r.mergeFences(Fence{Member: cmp.Or(message.Poller, from), Term: poll.MinTerm})
		if r.hasUnsavedFences {
			r.storage.store.Set(r.storage.prefix.AppendTag(fencesTag), codec.Encode(r.listFences()))
			r.needsSync, r.hasUnsavedFences = true, false
		}
	}
	if r.ownFenceTerm == 0 || r.fenceTerms[r.options.Self.ID] <= r.ownFenceTerm || r.storage.hasDiverged {
		return
	}
	r.options.Logger.Warn("another process has recovered as this member, so the replica recovers again")
	// Delayed replies to the earlier polls must not count.
	r.pollID.Incarnation = r.random.Uint64()
	r.startRecovery()
	r.stepDownUnlessAllowed()
}
