package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
)

type stagedSnapshot struct {
	header     SnapshotHeader
	generation uint64
}

type snapshotRequest struct {
	to   topology.NodeID
	term uint64
}

// sentSnapshot is a transfer of the state at index. It stays valid when the leadership passes to another term.
type sentSnapshot struct {
	index     uint64
	isRunning bool
}

// sendSnapshot defers the header to the end of Flush, when it matches what the driver will read.
func (r *Replica) sendSnapshot(to topology.NodeID, term uint64) {
	r.snapshotRequests = append(r.snapshotRequests, snapshotRequest{to: to, term: term})
}

func (r *Replica) emitSnapshots() {
	for _, request := range r.snapshotRequests {
		if r.leaderState == nil || r.leaderState.snapshots[request.to].isRunning {
			continue
		}
		r.leaderState.snapshots[request.to] = sentSnapshot{index: r.storage.Applied, isRunning: true}
		header := SnapshotHeader{
			LeaderTerm: request.term,
			Last:       r.storage.getID(r.storage.Applied),
			Membership: r.storage.Membership,
			History:    r.storage.history,
		}
		r.output.Snapshots = append(
			r.output.Snapshots, OutgoingSnapshot{To: r.getPeer(request.to), Header: header, Prefix: r.GetDataPrefix()})
	}
	r.snapshotRequests = nil
}

// ReportSnapshot says whether an OutgoingSnapshot reached its recipient.
func (r *Replica) ReportSnapshot(to topology.NodeID, isDelivered bool) {
	if r.leaderState == nil {
		return
	}
	if snapshots := r.leaderState.snapshots; isDelivered {
		snapshots[to] = sentSnapshot{index: snapshots[to].index}
		r.node.ReportSnapshot(uint64(to), raft.SnapshotFinish)
	} else {
		delete(snapshots, to)
		r.node.ReportSnapshot(uint64(to), raft.SnapshotFailure)
	}
}

// isCurrentSnapshot reports whether from is this replica's leader, and has taken the snapshot after this replica's
// fence. Such a snapshot holds every entry that had committed before this replica started, and only committed ones.
func (r *Replica) isCurrentSnapshot(from topology.NodeID, header SnapshotHeader) bool {
	return from == r.leaderID && r.ownFenceTerm != 0 && r.ownFenceTerm <= header.LeaderTerm && header.LeaderTerm <= r.term
}

// InstallSnapshot offers the data that the driver has written under a new, odd generation.
// The replica either switches to that generation or deletes it.
func (r *Replica) InstallSnapshot(from topology.Peer, header SnapshotHeader, generation uint64) error {
	if err := r.processReady(); err != nil {
		return err
	}
	r.addresses[from.ID] = from.Address
	term := header.LeaderTerm
	if r.isCurrentSnapshot(from.ID, header) {
		// Each start of any member ends the term, and Raft would ignore a snapshot of an earlier one.
		term = r.term
	}
	r.stagedSnapshot = &stagedSnapshot{header: header, generation: generation}
	r.receiveRaft(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(from.ID)), To: new(uint64(r.options.Self.ID)),
		Term: &term, Snapshot: buildSnapshot(header.Last, header.Membership),
	})
	err := r.processReady()
	r.stagedSnapshot = nil
	if r.storage.Generation != generation {
		r.storage.deleteGeneration(generation)
	}
	return err
}

// DiscardOutdatedData deletes the data to make room for the snapshot of header, and reports whether it did. That
// requires a snapshot that the replica would install, and that ends beyond its log.
//
// The snapshot's last entry is committed without this replica, so a quorum of other members holds all that is deleted,
// and this log could win no election. The replica keeps its term, vote and log, because elections and recoveries may need
// its replies. Until it installs a snapshot, it appends no entry, never leads, and serves no data.
func (r *Replica) DiscardOutdatedData(from topology.NodeID, header SnapshotHeader) (isDiscarded bool, err error) {
	if err := r.processReady(); err != nil {
		return false, err
	}
	s, last := r.storage, r.storage.getLastID()
	if s.isEmpty() || s.hasDiscardedData() || s.hasDiverged || r.conflictsWithSnapshot(header) ||
		!r.isCurrentSnapshot(from, header) || last.Index >= header.Last.Index || last.Term > header.Last.Term {
		return false, nil
	}
	s.deleteGeneration(s.Generation)
	s.Generation, s.isDirty = discardedGeneration, true
	return true, nil
}

func (r *Replica) switchToSnapshot() {
	staged := r.stagedSnapshot
	r.storage.installSnapshot(staged.header, staged.generation)
	r.noteMembership()
	r.needsSync = true
}
