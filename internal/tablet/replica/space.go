package replica

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
)

// An exhausted disk takes exhaustedBytesPerTick of each tablet, which leaves the host time to reclaim space. The pause
// for one append stays below deliveryTicks, so the leader does not step down.
const (
	exhaustedBytesPerTick  = 32 << 10
	minExhaustedPauseTicks = 3
	maxExhaustedPauseTicks = deliveryTicks * 3 / 4
)

func getExhaustedPauseTicks(byteCount int) uint64 {
	return uint64(min(max(byteCount/exhaustedBytesPerTick, minExhaustedPauseTicks), maxExhaustedPauseTicks))
}

// Disk is the space that the replicas of a host share. No method may block.
type Disk interface {
	// GetLogAllowance returns the size up to which the applied part of one replica's log may grow.
	GetLogAllowance() uint64
	// IsExhausted reports that little space remains beyond that for elections and compactions, and IsCritical that none
	// does.
	IsExhausted() bool
	IsCritical() bool
	// ChargeEntries precedes the append and the application of entries whose data has byteCount bytes.
	ChargeEntries(byteCount int)
}

type unlimitedDisk struct{}

func (unlimitedDisk) GetLogAllowance() uint64 { return math.MaxUint64 }
func (unlimitedDisk) IsExhausted() bool       { return false }
func (unlimitedDisk) IsCritical() bool        { return false }
func (unlimitedDisk) ChargeEntries(int)       {}

// refusedAppend is the first append that a follower has dropped at its leader's current commit index.
type refusedAppend struct{ commitIndex, tick uint64 }

// admitAppend reports whether a follower may store the entries of message. One whose disk is exhausted drops them, as a
// network may, during the pause after an append. One whose disk is critical falls behind. It accepts only entries that
// stay uncommitted for such a pause, which shows that the quorum needs this follower for a deletion or an election.
// One that has discarded its data accepts none, because it could not apply them.
func (r *Replica) admitAppend(message *raftpb.Message) bool {
	entries, byteCount := message.GetEntries(), 0
	if len(entries) > 0 && r.storage.hasDiscardedData() {
		// Raft rejects entries that do not continue the log, from which a new leader learns where the log ends.
		if !r.storage.containsEntry(EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}) {
			return true
		}
		r.sendMessage(topology.NodeID(message.GetFrom()), Message{RefusedIndex: entries[0].GetIndex()})
		return false
	}
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal {
			byteCount += len(entry.GetData())
		}
	}
	if byteCount == 0 {
		return true
	}
	if !r.mayAppend() || r.options.Disk.IsCritical() {
		if entries[len(entries)-1].GetIndex() <= message.GetCommit() {
			return false
		}
		if r.refusedAppend == nil || r.refusedAppend.commitIndex != message.GetCommit() {
			r.refusedAppend = &refusedAppend{commitIndex: message.GetCommit(), tick: r.tick}
		}
		if r.tick < r.refusedAppend.tick+getExhaustedPauseTicks(byteCount) {
			return false
		}
	}
	r.refusedAppend = nil
	r.chargeAppend(byteCount)
	return true
}

// mayAppend is false during the pause of a replica whose disk is exhausted.
func (r *Replica) mayAppend() bool {
	return !r.options.Disk.IsExhausted() || r.tick >= r.nextAppendTick
}

func (r *Replica) chargeAppend(byteCount int) {
	r.options.Disk.ChargeEntries(byteCount)
	r.nextAppendTick = r.tick + getExhaustedPauseTicks(byteCount)
}
