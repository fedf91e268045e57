package shardstore

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

// rangeLocks orders the writes that share a block. A write holds its lock until it is durable or has failed, so the
// next one finds every block that may have been acknowledged, either in the shard file or in the journal.
type rangeLocks struct {
	mutex sync.Mutex
	// holders has an entry only for a shard with a running write. The ranges of its holders are disjoint.
	holders map[shard.ID][]*rangeLock
}

type rangeLock struct {
	ranges   shard.Ranges
	released chan struct{}
}

// lockRanges waits until no other lock of the shard overlaps ranges.
func (locks *rangeLocks) lockRanges(id shard.ID, ranges shard.Ranges) (unlock func()) {
	lock := &rangeLock{ranges: ranges, released: make(chan struct{})}
	for holder := locks.tryLock(id, lock); holder != nil; holder = locks.tryLock(id, lock) {
		<-holder.released
	}
	return func() {
		locks.mutex.Lock()
		defer locks.mutex.Unlock()
		locks.holders[id] = slices.DeleteFunc(locks.holders[id], func(holder *rangeLock) bool { return holder == lock })
		if len(locks.holders[id]) == 0 {
			delete(locks.holders, id)
		}
		close(lock.released)
	}
}

// tryLock returns nil if it has added lock, and otherwise a lock that overlaps it.
func (locks *rangeLocks) tryLock(id shard.ID, lock *rangeLock) *rangeLock {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, holder := range locks.holders[id] {
		if lock.ranges.SubtractRanges(holder.ranges).CountBlocks() < lock.ranges.CountBlocks() {
			return holder
		}
	}
	locks.holders[id] = append(locks.holders[id], lock)
	return nil
}

// visitEntries passes the stored entry of each block of ranges to visit, with the block's position and index.
// The entry of a hole, and of a block beyond the end of the file, is zero.
func visitEntries(file File, ranges shard.Ranges, visit func(position, blockIndex int64, entry []byte)) error {
	page := pool.Get(checksumPageSize)
	defer pool.Put(page)
	for position, part := range splitAtSegments(ranges) {
		entries := page[:part.Count*entrySize]
		clear(entries)
		if _, err := file.ReadVectors(
			[][]byte{entries},
			getEntryOffset(part.Start),
		); err != nil &&
			!errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		for offset := range part.Count {
			visit(position+offset, part.Start+offset, entries[offset*entrySize:][:entrySize])
		}
	}
	return nil
}

// findConflicts returns the blocks of ranges that the file holds intact, with other content than entries describe.
// A block that is torn or damaged holds no content, so any write may replace it.
//
// An entry is a hash of its block, so a payload is read only if its entry is neither zero nor the new one. A fresh
// block thus costs no disk operation, and no counted read: its checksum page is beyond the end of the file, or a hole,
// or needed by the kernel in any case to merge the new entries into it.
func (store *Store) findConflicts(
	class qos.Class,
	file File,
	id shard.ID,
	ranges shard.Ranges,
	entries []byte,
) (conflicts shard.Ranges, err error) {
	info, err := file.GetInfo()
	if err != nil {
		return nil, err
	}
	var differing shard.Ranges
	withinFile := ranges.SubtractRanges(shard.NewRanges(getBlockLimit(info.SizeBytes), maxBlockCount))
	compareEntries := func() error {
		return visitEntries(file, withinFile, func(position, blockIndex int64, stored []byte) {
			expected := entries[position*entrySize:][:entrySize]
			if [entrySize]byte(stored) != [entrySize]byte{} && !bytes.Equal(stored, expected) {
				differing = differing.AppendRange(shard.Range{Start: blockIndex, Count: 1})
			}
		})
	}
	if isBackgroundClass(class) && len(withinFile) > 0 {
		// The previous write has removed their common checksum page from the cache.
		err = store.gate.runOperation(compareEntries)
	} else {
		err = compareEntries()
	}
	if err != nil || len(differing) == 0 {
		return nil, err
	}
	block := make(shard.Buffer, shard.GetBufferSize(1))
	for _, blockIndex := range differing.IterateBlocks {
		switch err := store.readBlocks(class, file, id, shard.NewRanges(blockIndex, 1), block); {
		case err == nil:
			conflicts = conflicts.AppendRange(shard.Range{Start: blockIndex, Count: 1})
		case !errors.Is(err, errkind.Corrupt) && !errors.Is(err, io.ErrUnexpectedEOF):
			// A block that cannot be read now may still be intact.
			return nil, err
		}
	}
	return conflicts, nil
}

// refuseOverwrite returns shard.ErrReused if findConflicts finds any.
func (store *Store) refuseOverwrite(
	class qos.Class,
	file File,
	id shard.ID,
	ranges shard.Ranges,
	entries []byte,
) error {
	conflicts, err := store.findConflicts(class, file, id, ranges, entries)
	if len(conflicts) > 0 {
		return shard.ErrReused.Errorf(
			"%d blocks from block %d on are already stored with other content",
			conflicts.CountBlocks(),
			conflicts[0].Start,
		)
	}
	return err
}

// planReplay leaves out the blocks of record that conflict with the file, as those of a restored journal file can.
func (store *Store) planReplay(file File, record journalRecord) (transfers []transfer, err error) {
	ranges := shard.Ranges{record.blocks}
	conflicts, err := store.findConflicts(qos.ClassClient, file, record.id, ranges, record.entries)
	if err != nil {
		return nil, err
	}
	if len(conflicts) > 0 {
		slog.Warn(
			"journaled blocks are not replayed, because they are stored with other content",
			"shard",
			record.id,
			"blocks",
			conflicts,
		)
	}
	for _, part := range ranges.SubtractRanges(conflicts) {
		position := part.Start - record.blocks.Start
		transfers = append(
			transfers,
			planWrite(shard.Ranges{part}, record.payload[position*shard.BlockSize:], record.entries[position*entrySize:])...)
	}
	return transfers, nil
}
