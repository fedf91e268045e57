package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
)

// Two committed logs can conflict only after more faults than recovery tolerates. Raft assumes that they never do: it
// would acknowledge the leader's entries in place of its own, or install a snapshot over them. A replica that finds
// such a conflict may hold the only copy of acknowledged writes, so it stops for good and keeps its data.

// maxTermHistoryLength bounds the elections after which a conflict with a snapshot is still detected.
const maxTermHistoryLength = 128

// termHistory holds the first known applied entry of each of the latest terms, in order. It outlives the truncation of
// the log. Each applied entry at or after the first element has the term of the nearest element at or before it.
// A value is never modified in place.
type termHistory []EntryID

// appendEntry requires that id follows the last applied entry, and has another term.
func (history termHistory) appendEntry(id EntryID) termHistory {
	return slices.Concat(history[max(0, len(history)+1-maxTermHistoryLength):], termHistory{id})
}

// conflictsWith requires that id.Index is applied. It reports whether the entry at that index is certainly not id.
func (history termHistory) conflictsWith(id EntryID) bool {
	for _, start := range slices.Backward(history) {
		if start.Index <= id.Index {
			return start.Term != id.Term
		}
	}
	return len(history) > 0 && history[0].Term < id.Term
}

// conflictsWithAppend reports whether the append implies another entry than an applied one, at an index of at most
// limit.
func (r *Replica) conflictsWithAppend(message *raftpb.Message, limit uint64) bool {
	if message.GetIndex() > limit {
		return false
	}
	// By Raft's log matching, the last common index decides for all earlier ones.
	last := EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if count := min(uint64(len(message.GetEntries())), limit-last.Index); count > 0 {
		last = getEntryID(message.GetEntries()[count-1])
	}
	return r.storage.history.conflictsWith(last)
}

func (r *Replica) conflictsWithSnapshot(header SnapshotHeader) bool {
	if header.Last.Index <= r.storage.Applied {
		return r.storage.history.conflictsWith(header.Last)
	}
	return !r.storage.isEmpty() && header.History.conflictsWith(r.storage.getID(r.storage.Applied))
}

// admitLeaderMessage reports whether Raft may see a message of a leader whose term is not lower than this replica's.
func (r *Replica) admitLeaderMessage(message *raftpb.Message) bool {
	switch kind, applied := message.GetType(), r.storage.Applied; {
	case r.storage.hasDiverged:
	case kind == raftpb.MsgSnap && r.conflictsWithSnapshot(r.stagedSnapshot.header),
		kind == raftpb.MsgApp && r.conflictsWithAppend(message, min(applied, message.GetCommit())):
		r.options.Logger.Error(
			"stopped a replica whose committed log conflicts with the leader's; its data is kept",
			"leader",
			r.getPeer(topology.NodeID(message.GetFrom())).Address,
			"leader_term",
			message.GetTerm(),
			"applied_index",
			applied,
		)
		r.storage.markDiverged()
		r.needsSync, r.recovery = true, nil
		r.forgetLeader()
	default:
		// A conflict with an entry that the sender has not committed proves nothing: it may be a deposed leader.
		return kind != raftpb.MsgApp || !r.conflictsWithAppend(message, applied)
	}
	return false
}
