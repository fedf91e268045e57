package shardstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

// checkpointInterval is below the 30 seconds after which Linux writes back all files at once. A checkpoint
// syncs one file at a time, so that client I/O does not queue behind all of them.
const checkpointInterval = 20 * time.Second

// checkpointSliceBlocks bounds what a checkpoint gives the disk at once. Staged rows put most of a journal file into
// one shard, and one sync of that delayed the reads of a hard disk by over 100 ms. See journal/small-objects.md.
const checkpointSliceBlocks = 256

var allBlocks = shard.NewRanges(0, math.MaxInt64)

// shardErrors holds the shards whose journaled writes could not be made durable in their files.
type shardErrors map[shard.ID]error

func (failures shardErrors) joinErrors() (err error) {
	for id, cause := range failures {
		err = errors.Join(err, fmt.Errorf("write the journaled blocks of shard %s: %w", id, cause))
	}
	return err
}

// startCheckpoints returns a function that runs a last checkpoint.
func (journal *journal) startCheckpoints() (stop func()) {
	stopped := make(chan struct{})
	var loop sync.WaitGroup
	loop.Go(func() {
		for {
			select {
			case <-stopped:
				journal.runCheckpointOrWarn(true)
				journal.store.intents.removeIdleIntents(journal, false)
				return
			case <-journal.checkpointRequests:
				journal.runCheckpointOrWarn(false)
			case <-time.After(checkpointInterval):
				journal.runCheckpointOrWarn(true)
			}
			journal.store.intents.removeIdleIntents(journal, true)
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		loop.Wait()
	})
}

func (journal *journal) runCheckpointOrWarn(includesActive bool) {
	failures, err := journal.runCheckpoint(includesActive)
	if err = errors.Join(err, failures.joinErrors()); err != nil {
		slog.Warn("the journal keeps its records because a checkpoint failed", "directory", journal.store.path, "error", err)
	}
}

// hasOverlap reports whether a replay could write any of ranges. It accepts a nil journal.
func (journal *journal) hasOverlap(id shard.ID, ranges shard.Ranges) bool {
	if journal == nil {
		return false
	}
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	return slices.ContainsFunc(journal.segments[:], func(segment *journalSegment) bool {
		journaled := segment.shards[id]
		return segment.needsLoad || journaled != nil && slices.ContainsFunc(journaled.ranges, func(written shard.Range) bool {
			return slices.ContainsFunc(ranges, func(other shard.Range) bool {
				return other.Start < written.GetEnd() && written.Start-other.Start < other.Count
			})
		})
	})
}

// flushOverlap returns nil once the earlier writes to ranges are durable in the shard file and have left the journal.
// The exception is a shard for which isAwaitingFile holds. The caller must not hold the shard's file.
func (journal *journal) flushOverlap(id shard.ID, ranges shard.Ranges) error {
	if !journal.hasOverlap(id, ranges) || journal.isAwaitingFile(id) {
		return nil
	}
	failures, err := journal.runCheckpoint(true)
	if err == nil || failures[id] != nil || !journal.hasOverlap(id, ranges) {
		return failures[id]
	}
	// The error is not wrapped, because it says nothing about this shard's data.
	return fmt.Errorf("checkpoint the journal: %s", err.Error())
}

// runCheckpoint empties the closed segments. With includesActive, it first closes all that have records.
// Unless err is set, only the records of the shards in failures remain in them.
func (journal *journal) runCheckpoint(includesActive bool) (failures shardErrors, err error) {
	journal.checkpointMutex.Lock()
	defer journal.checkpointMutex.Unlock()
	var closed []*journalSegment
	journal.appendMutex.Lock()
	for _, segment := range journal.segments {
		segment.isClosed = segment.isClosed || includesActive && len(segment.shards) > 0
		if segment.isClosed {
			closed = append(closed, segment)
		}
	}
	journal.appendMutex.Unlock()
	failures = shardErrors{}
	for _, segment := range closed {
		if isEmpty, emptyErr := journal.checkpointSegment(segment, failures); emptyErr != nil {
			err = errors.Join(err, emptyErr)
		} else if isEmpty {
			journal.reopenSegment(segment)
		}
	}
	return failures, journal.store.health.observeError(err)
}

// EraseJournal removes the bytes of all earlier writes from the journal, once they are durable in their shard files.
// A checkpoint only invalidates them, so without this call a deleted object could stay in a journal file for ever.
func (store *Store) EraseJournal() error {
	journal := store.journal
	if journal == nil {
		return nil
	}
	journal.checkpointMutex.Lock()
	defer journal.checkpointMutex.Unlock()
	var err error
	failures := shardErrors{}
	// The other segment takes the writes meanwhile.
	for _, segment := range journal.segments {
		err = errors.Join(err, journal.eraseSegment(segment, failures))
	}
	return wrapError(
		"erase the journal of",
		store.path,
		errors.Join(store.health.observeError(err), failures.joinErrors()),
	)
}

func (journal *journal) eraseSegment(segment *journalSegment, failures shardErrors) error {
	journal.appendMutex.Lock()
	segment.isClosed = true
	journal.appendMutex.Unlock()
	if isEmpty, err := journal.checkpointSegment(segment, failures); err != nil || !isEmpty {
		return err
	}
	defer journal.reopenSegment(segment)
	return segment.punchBatches()
}

// emptySegment adds the errors of shard files to failures, and returns those of the journal.
func (journal *journal) emptySegment(segment *journalSegment, failures shardErrors) (isEmpty bool, err error) {
	if err := journal.loadSegment(segment); err != nil {
		return false, err
	}
	stale := map[shard.ID][]journalRecord{}
	for id, journaled := range segment.shards {
		// The sync also flushes the writes that arrive meanwhile, so a second pass takes those of the first.
		var writtenOffset int64
		for range 2 {
			writtenOffset = journal.store.writeBackInSlices(id, journal.listRanges(id), writtenOffset)
		}
		if journal.store.syncCachedChanges(id, journaled.cached) != nil {
			stale[id] = nil
		}
	}
	if err := journal.replayShards(segment, stale, failures); err != nil {
		return false, err
	}
	if len(stale) > 0 {
		if mayReset, err := journal.retainRecords(segment, stale); !mayReset {
			return false, err
		}
	}
	switch {
	case segment.isDamaged():
		err = segment.replaceFile(journal.directory)
	case len(segment.shards) == 0 && segment.needsReset && segment.endOffset == 0:
		// A file without a header has no batch, and a full disk would refuse the header. The next append writes it.
		// The sync makes the removal of a failed replaceFile durable.
		err = journal.gate.runOperation(journal.directory.Sync)
	case len(segment.shards) > 0 || segment.needsReset:
		err = journal.gate.runOperation(func() error { return segment.resetFile(journal.directory) })
	}
	return err == nil, err
}

// reopenSegment follows a successful emptySegment.
func (journal *journal) reopenSegment(segment *journalSegment) {
	journal.appendMutex.Lock()
	defer journal.appendMutex.Unlock()
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	clear(segment.shards)
	segment.isClosed, segment.needsLoad = false, false
}

func (journal *journal) loadSegment(segment *journalSegment) error {
	if !segment.needsLoad {
		return nil
	}
	err := segment.loadFile(journal.directory, func(record journalRecord) {
		journal.mutex.Lock()
		defer journal.mutex.Unlock()
		journal.addPendingReplayLocked(record)
		segment.addRecord(record, cacheState{})
	})
	journal.maxLoadedBytes = max(journal.maxLoadedBytes, segment.endOffset)
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	// The records that a damaged file has withheld could be replayed later, unless it is replaced.
	segment.needsLoad = err != nil || segment.isDamaged()
	return err
}

// replayShards collects the records of the shards that are keys of stale, and writes them to their files again.
// Only the shards for which that fails remain in stale.
func (journal *journal) replayShards(
	segment *journalSegment,
	stale map[shard.ID][]journalRecord,
	failures shardErrors,
) error {
	if len(stale) == 0 {
		return nil
	}
	_, err := segment.scanRecords(func(record journalRecord) {
		if records, isStale := stale[record.id]; isStale {
			stale[record.id] = append(records, record)
		}
	})
	if err != nil {
		return err
	}
	for id := range stale {
		if err := journal.finishReplay(id, journal.store.replayRecords(id, stale[id])); err != nil {
			failures[id] = journal.store.health.observeError(err)
		} else {
			delete(stale, id)
		}
	}
	return nil
}

// listRanges returns the blocks of a shard in both segments, unordered.
func (journal *journal) listRanges(id shard.ID) (ranges []shard.Range) {
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	for _, segment := range journal.segments {
		if journaled := segment.shards[id]; journaled != nil {
			ranges = append(ranges, journaled.ranges...)
		}
	}
	return ranges
}

// writeBackInSlices starts at the file offset startOffset. It leaves about one slice of ranges, which are unordered, to
// the next sync of the shard, and returns the offset of that slice.
func (store *Store) writeBackInSlices(id shard.ID, ranges []shard.Range, startOffset int64) int64 {
	var blockCount int64
	for _, blocks := range slices.SortedFunc(slices.Values(ranges), func(a, b shard.Range) int { return cmp.Compare(a.Start, b.Start) }) {
		endOffset := GetBlockOffset(blocks.Start)
		if endOffset < startOffset {
			continue
		}
		// A length of 0 would write back the whole file.
		if blockCount >= checkpointSliceBlocks && endOffset > startOffset {
			store.writeBack(id, startOffset, endOffset)
			startOffset, blockCount = endOffset, 0
		}
		blockCount += blocks.Count
	}
	return startOffset
}

var errCacheLost = errors.New("the page cache may have lost journaled writes")

func (store *Store) syncCachedChanges(id shard.ID, cached cacheState) error {
	return store.handles.runWithFile(id, false, func(file *shardFile) error {
		if file != cached.file {
			return errCacheLost
		}
		return file.waitForSync(cached.failedCount)
	})
}

// replayRecords never creates a file. It existed durably before its first record, so a missing one has been deleted or
// is on another disk.
func (store *Store) replayRecords(id shard.ID, records []journalRecord) error {
	return store.handles.runWithFile(id, false, func(file *shardFile) error {
		return file.commitChange(func() error {
			var transfers []transfer
			for _, record := range records {
				planned, err := store.planReplay(file, record)
				if err != nil {
					return err
				}
				transfers = append(transfers, planned...)
			}
			return errors.Join(store.runWrites(qos.ClassClient, file, transfers), store.space.updateUsage(id, file))
		})
	})
}
