package replica

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

// Tags of the keys under a replica's prefix.
const (
	dataTag      = 'd'
	fencesTag    = 'f'
	historyTag   = 'h'
	logTag       = 'l'
	recordTag    = 'r'
	tombstoneTag = 't'
	divergedTag  = 'x'
)

// discardedGeneration is the generation of a replica that has deleted its data: see Replica.DiscardOutdatedData. The first
// generation is 0, and those of snapshots are odd. It needs release.Level5.
const discardedGeneration = 2

// entryHeaderSize covers the term and the entry type that precede an entry's data.
const entryHeaderSize = 9

// EntryID names a log entry. Its order is that of Raft's election rule.
type EntryID struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

func (id EntryID) isBefore(other EntryID) bool {
	return id.Term < other.Term || id.Term == other.Term && id.Index < other.Index
}

// record is the stored state of a replica apart from its log and its data.
type record struct {
	_                         struct{} `cbor:",toarray"`
	CurrentTerm, Vote, Commit uint64
	Applied                   uint64
	// Truncated is the entry before the first one of the log. It is zero in an empty replica.
	Truncated EntryID
	// Generation selects the data prefix. One write of it installs a snapshot.
	Generation uint64
	Membership Membership
}

type logSlot struct {
	term uint64
	// endOffset is the total size of this entry and those before it, from an arbitrary origin.
	endOffset uint64
	// cached is nil once the entry has to be read from the store.
	cached *raftpb.Entry
}

// storage implements raft.Storage on a kv.Store.
type storage struct {
	store  kv.Store
	prefix kv.Prefix
	record
	isDirty bool
	// slots[i] describes the entry at Truncated.Index+1+i.
	slots []logSlot
	// history ends with the term of the entry at Applied.
	history termHistory
	// hasDiverged means that the applied entries conflict with a leader's committed ones. It is never cleared.
	hasDiverged bool
}

// GetDataPrefix returns the prefix of one generation of a replica's kv state.
func GetDataPrefix(prefix kv.Prefix, generation uint64) kv.Prefix {
	return prefix.AppendTag(dataTag).AppendNumber(generation)
}

// IsStored reports whether a replica exists under prefix.
func IsStored(source kv.Source, prefix kv.Prefix) bool {
	return source.Get(prefix.AppendTag(recordTag)) != nil
}

// ReadDataPrefix returns the prefix of the current generation of the replica that is stored under prefix. It fails if
// the replica has discarded its data.
func ReadDataPrefix(source kv.Source, prefix kv.Prefix) (dataPrefix kv.Prefix, appliedIndex uint64, err error) {
	stored, err := codec.Decode[record](source.Get(prefix.AppendTag(recordTag)))
	if stored.Generation == discardedGeneration {
		err = errkind.Unavailable.Errorf("the replica has discarded its outdated data, and awaits a snapshot")
	}
	return GetDataPrefix(prefix, stored.Generation), stored.Applied, err
}

// FindAppliedEntries returns the keys of the log entries that the stored replica under prefix can lose, or nil. The
// last applied entry stays, because loadStorage needs its term.
func FindAppliedEntries(source kv.Source, prefix kv.Prefix) (start, end []byte, err error) {
	if !IsStored(source, prefix) {
		return nil, nil, nil
	}
	stored, err := codec.Decode[record](source.Get(prefix.AppendTag(recordTag)))
	if err != nil || stored.Applied <= stored.Truncated.Index {
		return nil, nil, err
	}
	return prefix.AppendTag(logTag), prefix.AppendTag(logTag).AppendNumber(stored.Applied), nil
}

// HasTombstone reports whether a replica under prefix was once removed from its tablet.
func HasTombstone(source kv.Source, prefix kv.Prefix) bool {
	return source.Get(prefix.AppendTag(tombstoneTag)) != nil
}

// DeleteTombstone deletes the tombstone under prefix, if there is one.
func DeleteTombstone(store kv.Store, prefix kv.Prefix) { store.Delete(prefix.AppendTag(tombstoneTag)) }

// loadStorage reads the replica under prefix, and deletes the data of interrupted snapshots.
func loadStorage(store kv.Store, prefix kv.Prefix) (*storage, error) {
	s := &storage{store: store, prefix: prefix, isDirty: true}
	if encoded := store.Get(prefix.AppendTag(recordTag)); encoded != nil {
		var err error
		if s.record, err = codec.Decode[record](encoded); err != nil {
			return nil, errkind.Corrupt.Errorf("replica record: %w", err)
		}
	}
	deleteRangeUnlessEmpty(store, prefix.AppendTag(dataTag), s.getDataPrefix())
	deleteRangeUnlessEmpty(store, s.getDataPrefix().GetEnd(), prefix.AppendTag(dataTag+1))
	isIntact := true
	store.Scan(s.encodeLogKey(s.Truncated.Index+1), prefix.AppendTag(logTag+1), func(key, value []byte) bool {
		switch index := binary.BigEndian.Uint64(key[len(key)-8:]); {
		case len(value) < entryHeaderSize:
			isIntact = false
		case index == s.getLastID().Index+1:
			s.appendSlot(binary.BigEndian.Uint64(value), len(value), nil)
		case len(s.slots) == 0 && index <= s.Applied:
			// A start on a full disk has deleted the result of FindAppliedEntries.
			s.Truncated = EntryID{Term: binary.BigEndian.Uint64(value), Index: index}
		default:
			isIntact = false
		}
		return isIntact
	})
	if last := s.getLastID().Index; !isIntact || last < s.Commit {
		return nil, errkind.Corrupt.Errorf("log entry %d is missing; the commit index is %d", last+1, s.Commit)
	}
	if key := s.encodeLogKey(s.Truncated.Index); store.Get(key) != nil {
		// That entry may be the only stored evidence of Truncated, so one batch must hold both writes.
		store.Delete(key)
		s.saveRecord()
	}
	s.hasDiverged = store.Get(prefix.AppendTag(divergedTag)) != nil
	return s, s.loadHistory()
}

// loadHistory starts a history at the last applied entry if none is stored.
func (s *storage) loadHistory() (err error) {
	s.history = termHistory{s.getID(s.Applied)}
	if encoded := s.store.Get(s.prefix.AppendTag(historyTag)); encoded != nil {
		if s.history, err = codec.Decode[termHistory](encoded); err != nil || len(s.history) == 0 {
			return errkind.Corrupt.Errorf("the term history %x is not a non-empty list of entry IDs", encoded)
		}
	}
	return nil
}

func (s *storage) setHistory(history termHistory) {
	s.history = history
	s.store.Set(s.prefix.AppendTag(historyTag), codec.Encode(history))
}

func (s *storage) markApplied(id EntryID) {
	s.Applied, s.isDirty = id.Index, true
	if s.history[len(s.history)-1].Term != id.Term {
		s.setHistory(s.history.appendEntry(id))
	}
}

func (s *storage) markDiverged() {
	s.hasDiverged = true
	s.store.Set(s.prefix.AppendTag(divergedTag), []byte{1})
}

// deleteRangeUnlessEmpty avoids a range tombstone, which would keep the tables of a later snapshot out of Pebble's last
// level.
func deleteRangeUnlessEmpty(store kv.Store, start, end []byte) {
	isEmpty := true
	store.Scan(start, end, func(_, _ []byte) bool {
		isEmpty = false
		return false
	})
	if !isEmpty {
		store.DeleteRange(start, end)
	}
}

// initialize writes the state that all first members share. It acts as a snapshot at index 1, so
// an empty replica can only start from a snapshot, which carries the membership.
func (s *storage) initialize(members []topology.Peer) {
	s.CurrentTerm, s.Commit, s.Applied, s.Truncated = max(s.CurrentTerm, 1), 1, 1, EntryID{Term: 1, Index: 1}
	s.Membership = Membership{Term: 1, Index: 1, Peers: members, Voters: listIDs(members)}
	s.history, s.isDirty = termHistory{s.Truncated}, true
}

func (s *storage) isEmpty() bool { return s.Truncated.Index == 0 }

func (s *storage) hasDiscardedData() bool { return s.Generation == discardedGeneration }

// readTombstone returns the membership that last removed the replica under prefix, or a zero one.
func readTombstone(source kv.Source, prefix kv.Prefix) (Membership, error) {
	encoded := source.Get(prefix.AppendTag(tombstoneTag))
	if encoded == nil {
		return Membership{}, nil
	}
	return codec.Decode[Membership](encoded)
}

// deleteReplica leaves only a tombstone. It makes a late bootstrap harmless, and tells a member
// whose disk predates the removal that its membership is obsolete.
func (s *storage) deleteReplica(successor Membership) {
	s.store.DeleteRange(s.prefix, s.prefix.GetEnd())
	if successor.Index > 0 {
		s.store.Set(s.prefix.AppendTag(tombstoneTag), codec.Encode(successor))
	}
}

func (s *storage) saveRecord() {
	if s.isDirty {
		s.store.Set(s.prefix.AppendTag(recordTag), codec.Encode(&s.record))
		s.isDirty = false
	}
}

func (s *storage) getDataPrefix() kv.Prefix { return GetDataPrefix(s.prefix, s.Generation) }

func (s *storage) deleteGeneration(generation uint64) {
	prefix := GetDataPrefix(s.prefix, generation)
	s.store.DeleteRange(prefix, prefix.GetEnd())
}

func (s *storage) encodeLogKey(index uint64) []byte {
	return s.prefix.AppendTag(logTag).AppendNumber(index)
}

func (s *storage) getSlot(index uint64) *logSlot { return &s.slots[index-s.Truncated.Index-1] }

// getID requires Truncated.Index <= index <= the last index.
func (s *storage) getID(index uint64) EntryID {
	if index == s.Truncated.Index {
		return s.Truncated
	}
	return EntryID{Term: s.getSlot(index).term, Index: index}
}

// containsEntry is false for an entry before Truncated.
func (s *storage) containsEntry(id EntryID) bool {
	term, err := s.Term(id.Index)
	return err == nil && term == id.Term
}

func (s *storage) getLastID() EntryID { return s.getID(s.Truncated.Index + uint64(len(s.slots))) }

// getLogBytes leaves out the first entry.
func (s *storage) getLogBytes() uint64 {
	if len(s.slots) == 0 {
		return 0
	}
	return s.slots[len(s.slots)-1].endOffset - s.slots[0].endOffset
}

func (s *storage) appendSlot(term uint64, size int, cached *raftpb.Entry) {
	slot := logSlot{term: term, endOffset: uint64(size), cached: cached}
	if len(s.slots) > 0 {
		slot.endOffset += s.slots[len(s.slots)-1].endOffset
	}
	s.slots = append(s.slots, slot)
}

// appendEntries replaces the log from the index of entries[0] on.
func (s *storage) appendEntries(entries []*raftpb.Entry) {
	first, oldLast := entries[0].GetIndex(), s.getLastID().Index
	if first <= oldLast {
		s.store.DeleteRange(s.encodeLogKey(first), s.encodeLogKey(oldLast+1))
		s.slots = s.slots[:first-s.Truncated.Index-1]
	}
	var value []byte
	for _, entry := range entries {
		value = binary.BigEndian.AppendUint64(value[:0], entry.GetTerm())
		value = append(append(value, byte(entry.GetType())), entry.GetData()...)
		s.store.Set(s.encodeLogKey(entry.GetIndex()), value)
		s.appendSlot(entry.GetTerm(), len(value), entry)
	}
}

// evictEntries drops the cached copies of applied entries.
func (s *storage) evictEntries() {
	for index := s.Applied; index > s.Truncated.Index && s.getSlot(index).cached != nil; index-- {
		s.getSlot(index).cached = nil
	}
}

// maxPointTruncationCount is the number of entries up to which each is deleted by itself. After each range tombstone,
// the next read of Pebble's memtable sorts those of all tablets again.
const maxPointTruncationCount = 64

// truncateLog deletes the entries up to index, which must be applied.
func (s *storage) truncateLog(index uint64) {
	if index-s.Truncated.Index > maxPointTruncationCount {
		s.store.DeleteRange(s.encodeLogKey(s.Truncated.Index+1), s.encodeLogKey(index+1))
	} else {
		for deleted := s.Truncated.Index + 1; deleted <= index; deleted++ {
			s.store.Delete(s.encodeLogKey(deleted))
		}
	}
	truncated := s.getID(index)
	s.slots = append([]logSlot(nil), s.slots[index-s.Truncated.Index:]...)
	s.Truncated, s.isDirty = truncated, true
}

// installSnapshot switches to the data that is staged under generation.
func (s *storage) installSnapshot(header SnapshotHeader, generation uint64) {
	last := header.Last
	s.store.DeleteRange(s.prefix.AppendTag(logTag), s.prefix.AppendTag(logTag+1))
	s.deleteGeneration(s.Generation)
	s.slots, s.Truncated, s.Applied, s.Commit = nil, last, last.Index, max(s.Commit, last.Index)
	s.Membership, s.Generation, s.isDirty = header.Membership, generation, true
	s.setHistory(header.History)
}

// InitialState implements raft.Storage.
func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := &raftpb.HardState{Term: new(s.CurrentTerm), Vote: new(s.Vote), Commit: new(s.Commit)}
	return hardState, s.Membership.buildConfState(), nil
}

// Entries implements raft.Storage.
func (s *storage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.Truncated.Index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var size uint64
	for index := low; index < high; index++ {
		entry, err := s.readEntry(index)
		if err != nil {
			return nil, err
		}
		size += uint64(len(entry.GetData())) + entryHeaderSize
		if size > maxSize && index > low {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (s *storage) readEntry(index uint64) (*raftpb.Entry, error) {
	slot := s.getSlot(index)
	if slot.cached != nil {
		return slot.cached, nil
	}
	value := s.store.Get(s.encodeLogKey(index))
	if len(value) < entryHeaderSize {
		return nil, fmt.Errorf("log entry %d is unreadable", index)
	}
	entryType := raftpb.EntryType(value[entryHeaderSize-1])
	return &raftpb.Entry{Term: new(slot.term), Index: new(index), Type: &entryType, Data: value[entryHeaderSize:]}, nil
}

// Term implements raft.Storage.
func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.Truncated.Index:
		return 0, raft.ErrCompacted
	case index > s.getLastID().Index:
		return 0, raft.ErrUnavailable
	}
	return s.getID(index).Term, nil
}

// LastIndex implements raft.Storage.
func (s *storage) LastIndex() (uint64, error) { return s.getLastID().Index, nil }

// FirstIndex implements raft.Storage.
func (s *storage) FirstIndex() (uint64, error) { return s.Truncated.Index + 1, nil }

// Snapshot implements raft.Storage. The data travels outside Raft.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return buildSnapshot(s.getID(s.Applied), s.Membership), nil
}

func buildSnapshot(last EntryID, membership Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Term: new(last.Term), Index: new(last.Index), ConfState: membership.buildConfState(),
	}}
}
