package shardstore

import (
	"errors"
	"io/fs"
	"slices"

	"restripe/internal/shard"
)

// errFileMissing does not wrap fs.ErrNotExist, which callers take for a deleted file.
var errFileMissing = errors.New(
	"the shard file is missing, so the journal keeps its records until the shard is rebuilt or deleted")

// pendingReplay describes a shard with records of an earlier process. A missing file does not show that the shard has
// been deleted: an operator may have moved it, or formatted a bare mount point, and can put it back.
type pendingReplay struct {
	// isFileMissing is true once a replay has found no file.
	isFileMissing bool
	// isObsolete lets a checkpoint discard the records if the file is missing.
	isObsolete bool
	// unpunched holds the blocks of the records that have not been punched since they were loaded.
	unpunched shard.Ranges
}

func (journal *journal) addPendingReplayLocked(record journalRecord) {
	pending := journal.pendingReplays[record.id]
	pending.unpunched = append(pending.unpunched, record.blocks)
	journal.pendingReplays[record.id] = pending
}

// finishReplay takes the result of replayRecords, and returns nil if the records may be discarded.
func (journal *journal) finishReplay(id shard.ID, err error) error {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	pending, isPending := journal.pendingReplays[id]
	switch {
	case !isPending || pending.isObsolete:
	case err == nil:
		delete(journal.pendingReplays, id)
	default:
		pending.isFileMissing = true
		journal.pendingReplays[id] = pending
		return errFileMissing
	}
	return nil
}

// getPendingReplay accepts a nil journal.
func (journal *journal) getPendingReplay(id shard.ID) pendingReplay {
	if journal == nil {
		return pendingReplay{}
	}
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	return journal.pendingReplays[id]
}

// isAwaitingFile reports whether the journal keeps records of the shard because its file is missing. The caller must
// not hold that file.
func (journal *journal) isAwaitingFile(id shard.ID) bool {
	if pending := journal.getPendingReplay(id); !pending.isFileMissing || pending.isObsolete {
		return false
	}
	exists, err := journal.store.HasShardFile(id)
	return err == nil && !exists
}

// ListSweepCandidates returns all shard files, and then the shards that exist only in the journal, so that a sweep
// deletes the orphans among both. The result does not show that a file exists.
func (store *Store) ListSweepCandidates() ([]shard.ID, error) {
	ids, err := store.ListShards(AllTablets)
	return append(
		ids,
		slices.DeleteFunc(
			store.journal.listMissingShards(),
			func(id shard.ID) bool { return slices.Contains(ids, id) },
		)...), err
}

// listMissingShards returns the shards whose replay has found no file. It accepts a nil journal.
func (journal *journal) listMissingShards() (ids []shard.ID) {
	if journal == nil {
		return nil
	}
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	for id, pending := range journal.pendingReplays {
		if pending.isFileMissing {
			ids = append(ids, id)
		}
	}
	return ids
}

// discardRecords removes all records of a shard whose file is missing. It accepts a nil journal.
func (journal *journal) discardRecords(id shard.ID) error {
	if journal == nil {
		return nil
	}
	journal.mutex.Lock()
	if pending, isPending := journal.pendingReplays[id]; isPending {
		pending.isObsolete = true
		journal.pendingReplays[id] = pending
	}
	journal.mutex.Unlock()
	if err := journal.flushOverlap(id, allBlocks); err != nil {
		return err
	}
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	delete(journal.pendingReplays, id)
	return nil
}

// prepareCreation precedes a call that may create the shard's file, because a replay must not write into a later file
// of the same name.
func (journal *journal) prepareCreation(id shard.ID) error {
	if !journal.getPendingReplay(id).isFileMissing {
		return nil
	}
	return journal.discardRecords(id)
}

// punchMissingFile discards the records of a shard whose file is missing once all of their blocks have been punched.
func (journal *journal) punchMissingFile(id shard.ID, ranges shard.Ranges) error {
	if journal == nil {
		return nil
	}
	journal.mutex.Lock()
	pending := journal.pendingReplays[id]
	if pending.isFileMissing {
		var unpunched shard.Ranges
		for _, blocks := range pending.unpunched {
			remainder := shard.Ranges{blocks}
			for _, punched := range ranges {
				remainder = remainder.SubtractRanges(shard.Ranges{punched})
			}
			unpunched = append(unpunched, remainder...)
		}
		pending.unpunched = unpunched
		journal.pendingReplays[id] = pending
	}
	journal.mutex.Unlock()
	if !pending.isFileMissing || len(pending.unpunched) > 0 {
		return nil
	}
	return journal.discardRecords(id)
}
