package replica

import (
	"reflect"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

// A quorum read needs no leader. Each member answers from its applied state, unless an unapplied entry of its log could
// change the answer, and the answer holds once a quorum of one membership has given it. docs/design/metadata.md has the safety argument.

// maxTailBytes bounds the entries that a member decodes for one read.
const maxTailBytes = 256 << 10

// LogTail is the part of a log that follows the applied state. Its entries may or may not be committed.
type LogTail struct {
	Applied    uint64
	Membership Membership
	Fences     []Fence
	entries    [][]byte
}

// GetLogTail reports false if the replica may lack an entry that it has acknowledged, if its membership may be
// about to change or has changed, or if the tail is too long.
func (r *Replica) GetLogTail() (tail LogTail, isUsable bool) {
	s := r.storage
	if r.recovery != nil || s.hasDiverged || r.isRemoved || r.newestMembership.Index > s.Membership.Index {
		return tail, false
	}
	lastIndex := s.getLastID().Index
	entries, err := s.Entries(s.Applied+1, lastIndex+1, maxTailBytes)
	if err != nil || uint64(len(entries)) < lastIndex-s.Applied {
		return tail, false
	}
	tail = LogTail{Applied: s.Applied, Membership: s.Membership, Fences: r.listFences()}
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) > maxTailBytes {
			return LogTail{}, false
		}
		if len(entry.GetData()) > 0 {
			tail.entries = append(tail.entries, entry.GetData())
		}
	}
	return tail, true
}

// MayChange reports whether an entry of the tail could change a key of reads.
func (tail LogTail) MayChange(reads *kv.ReadSet) bool {
	return slices.ContainsFunc(tail.entries, reads.MayBeChangedBy)
}

// ReadTally collects the answers to one quorum read. The zero value is empty.
type ReadTally struct {
	votes map[topology.NodeID]readVote
	// ownFenceTerms holds the fence that each member has reported of itself, and maxFenceTerms the highest that any has reported of it.
	ownFenceTerms, maxFenceTerms map[topology.NodeID]uint64
}

type readVote struct {
	membership Membership
	answer     any
}

// AddFences takes those of the tail of member, before its answer. The answer of a superseded member does not count.
func (tally *ReadTally) AddFences(member topology.NodeID, fences []Fence) {
	if tally.maxFenceTerms == nil {
		tally.ownFenceTerms, tally.maxFenceTerms = map[topology.NodeID]uint64{}, map[topology.NodeID]uint64{}
	}
	for _, fence := range fences {
		if tally.maxFenceTerms[fence.Member] = max(tally.maxFenceTerms[fence.Member], fence.Term); fence.Member == member {
			tally.ownFenceTerms[member] = fence.Term
		}
	}
}

// AddAnswer reports whether a quorum of membership has now given answer under that membership. Each member must have
// taken its tail after the read began, and must have computed answer from a state at or after that tail's Applied, on keys that the tail cannot change.
func (tally *ReadTally) AddAnswer(member topology.NodeID, membership Membership, answer any) (isConfirmed bool) {
	if tally.votes == nil {
		tally.votes = map[topology.NodeID]readVote{}
	}
	tally.votes[member] = readVote{membership, answer}
	return membership.HasQuorum(func(id topology.NodeID) bool {
		return tally.ownFenceTerms[id] == tally.maxFenceTerms[id] && reflect.DeepEqual(tally.votes[id], tally.votes[member])
	})
}
