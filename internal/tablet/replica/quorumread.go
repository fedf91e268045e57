package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

// A quorum read needs no leader. A log that is at least as high as those of a quorum holds every committed entry, as
// in an election. So any member with such a log can answer from its applied state, unless one of its unapplied entries
// could change the answer. The others only report their positions. docs/design/metadata.md has the safety argument.

// maxTailBytes bounds the entries that a member decodes for one read.
const maxTailBytes = 256 << 10

// LogPosition is a member's part in a quorum read. The zero value means that the member may not take part.
type LogPosition struct {
	_               struct{} `cbor:",toarray"`
	Last            EntryID
	MembershipIndex uint64
	Fences          []Fence
}

// IsValid is false for the zero value.
func (position LogPosition) IsValid() bool { return position.MembershipIndex != 0 }

// IsBefore compares the logs in Raft's election order.
func (position LogPosition) IsBefore(other LogPosition) bool {
	return position.Last.isBefore(other.Last)
}

// getLogPosition returns the zero value if the replica may lack an entry that it has acknowledged, or if its membership
// has changed.
func (r *Replica) getLogPosition() LogPosition {
	s := r.storage
	if r.recovery != nil || s.hasDiverged || r.isRemoved || r.newestMembership.Index > s.Membership.Index {
		return LogPosition{}
	}
	return LogPosition{Last: s.getLastID(), MembershipIndex: s.Membership.Index, Fences: r.listFences()}
}

// LogTail is the part of a log that follows the applied state. Its entries may or may not be committed.
type LogTail struct {
	Applied    uint64
	Membership Membership
	Position   LogPosition
	entries    [][]byte
}

// GetEmptyTail is GetLogTail without access to the replica. It reports false unless all entries are applied.
func (status *Status) GetEmptyTail() (tail LogTail, isUsable bool) {
	tail = LogTail{Applied: status.Applied, Membership: status.Membership, Position: status.Position}
	return tail, status.Position.IsValid() && status.Position.Last.Index == status.Applied
}

// GetLogTail reports false if the replica has no valid position, if its membership may be about to change, or if the
// tail is too long.
func (r *Replica) GetLogTail() (tail LogTail, isUsable bool) {
	s := r.storage
	tail = LogTail{Applied: s.Applied, Membership: s.Membership, Position: r.getLogPosition()}
	if !tail.Position.IsValid() {
		return LogTail{}, false
	}
	lastIndex := tail.Position.Last.Index
	entries, err := s.Entries(s.Applied+1, lastIndex+1, maxTailBytes)
	if err != nil || uint64(len(entries)) < lastIndex-s.Applied {
		return LogTail{}, false
	}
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

// ReadTally collects the positions for one quorum read. Each must have been taken after the read began. The zero value
// is empty.
type ReadTally struct {
	positions map[topology.NodeID]LogPosition
	// maxFenceTerms holds the highest fence that any member has reported of each.
	maxFenceTerms map[topology.NodeID]uint64
}

// AddPosition keeps the first valid position of member, which confirms at least the answers that a later one would.
func (tally *ReadTally) AddPosition(member topology.NodeID, position LogPosition) {
	if tally.positions == nil {
		tally.positions, tally.maxFenceTerms = map[topology.NodeID]LogPosition{}, map[topology.NodeID]uint64{}
	}
	for _, fence := range position.Fences {
		tally.maxFenceTerms[fence.Member] = max(tally.maxFenceTerms[fence.Member], fence.Term)
	}
	if !tally.positions[member].IsValid() {
		tally.positions[member] = position
	}
}

// GetPosition returns the zero value if member has given no position, or is superseded.
func (tally *ReadTally) GetPosition(member topology.NodeID) LogPosition {
	position, ownFenceTerm := tally.positions[member], uint64(0)
	for _, fence := range position.Fences {
		if fence.Member == member {
			ownFenceTerm = fence.Term
		}
	}
	if ownFenceTerm != tally.maxFenceTerms[member] {
		return LogPosition{}
	}
	return position
}

// ConfirmsAnswer reports whether an answer is linearizable. membership and position are those of a LogTail. The answer
// must come from a state at or after that tail's Applied, and from keys that the tail cannot change.
func (tally *ReadTally) ConfirmsAnswer(membership Membership, position LogPosition) bool {
	return position.IsValid() && membership.HasQuorum(func(id topology.NodeID) bool {
		other := tally.GetPosition(id)
		return other.MembershipIndex == position.MembershipIndex && !position.IsBefore(other)
	})
}
