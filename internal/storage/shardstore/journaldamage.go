package shardstore

import (
	"errors"
	"fmt"
	"log/slog"

	"restripe/internal/shard"
)

// checkpointSegment is emptySegment that replaces a damaged journal file. A device error is attributed to the file only
// if the disk passes its check, so a failure of the whole disk, which may be transient, discards no record.
func (journal *journal) checkpointSegment(segment *journalSegment, failures shardErrors) (isEmpty bool, err error) {
	isEmpty, err = journal.emptySegment(segment, failures)
	if !matchesAnyError(err, deviceErrors) || journal.store.health.runCheck() != nil {
		return isEmpty, err
	}
	slog.Error("replacing a damaged journal file; the blocks of its unreadable records need a repair",
		"directory", journal.store.path, "file", segment.name, "error", err)
	segment.confirmDamage = journal.store.health.runCheck
	defer func() { segment.confirmDamage = nil }()
	return journal.emptySegment(segment, failures)
}

// retainRecords keeps the records of the shards whose replay has failed, since that failure may be transient. It copies
// them to the other segment if segment is needed for anything else, and reports whether segment may be reset.
func (journal *journal) retainRecords(
	segment *journalSegment,
	failed map[shard.ID][]journalRecord,
) (mayReset bool, err error) {
	journal.markFailedShards(segment, failed)
	if len(failed) == len(segment.shards) && !segment.needsReset && !segment.isDamaged() {
		return false, nil
	}
	// A crash between an earlier copy and its reset has left duplicates.
	var records []journalRecord
	for _, shardRecords := range failed {
		isListed := map[shard.Range]bool{}
		for _, record := range shardRecords {
			if !isListed[record.blocks] {
				records, isListed[record.blocks] = append(records, record), true
			}
		}
	}
	target := journal.segments[0]
	if target == segment {
		target = journal.segments[1]
	}
	if err := journal.copyRecords(target, records); err != nil {
		// The error is not wrapped, because it says nothing about the file of segment.
		return false, fmt.Errorf("copy the records of damaged shards to %s: %s", target.name, err.Error())
	}
	journal.markFailedShards(target, failed)
	return true, nil
}

// copyRecords requires checkpointMutex. It may double the size of the file, so that a full one can take the records of
// the other.
func (journal *journal) copyRecords(target *journalSegment, records []journalRecord) error {
	journal.appendMutex.Lock()
	defer journal.appendMutex.Unlock()
	// The process that wrote the records may have had a larger disk, and thus a larger maxFileBytes.
	limitBytes := 2 * max(journal.maxFileBytes, min(journal.maxLoadedBytes, maxJournalFileBytes))
	batch := &journalBatch{records: records, states: make([]cacheState, len(records))}
	return journal.writeBatchLocked(batch, func(batchBytes int64) (*journalSegment, error) {
		if err := journal.abandonDetachedFileLocked(target); err != nil {
			return nil, err
		}
		switch isDetached, err := target.isDetached(); {
		case err != nil:
			return nil, err
		case isDetached || journal.directory.IsDetached():
			return nil, errJournalDetached
		case target.needsLoad || target.needsReset && len(target.shards) > 0:
			return nil, errors.New("the file awaits a checkpoint")
		case target.endOffset+batchBytes > limitBytes:
			return nil, errJournalFull
		case target.endOffset == 0 || target.needsReset:
			return target, target.resetFile(journal.directory)
		}
		return target, nil
	})
}

func (journal *journal) markFailedShards(segment *journalSegment, failed map[shard.ID][]journalRecord) {
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	for id := range failed {
		if journaled := segment.shards[id]; journaled != nil {
			journaled.hasFailedReplay = true
		}
	}
}

func (journal *journal) hasFailedReplay(id shard.ID) bool {
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	for _, segment := range journal.segments {
		if journaled := segment.shards[id]; journaled != nil && journaled.hasFailedReplay {
			return true
		}
	}
	return false
}
