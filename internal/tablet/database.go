package tablet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"restripe/internal/base/clock"
	"restripe/internal/tablet/pebblefs"
)

// hostDatabase is the Pebble database of all replicas of a host, with the operations that free its space.
type hostDatabase struct {
	*pebble.DB
	tasks      *taskGroup
	fileSystem *pebblefs.RetryingFS
	directory  string
	// sparseRanges is read by compactSparseRanges.
	sparseRanges chan keyRange
}

// syncDatabase makes all committed batches durable. It replaces a detached log by a flush, because stopping would lose
// the batches that now exist only in memory, on every server whose log was removed.
func (db *hostDatabase) syncDatabase() error {
	err := db.LogData(nil, pebble.Sync)
	if err != nil || !db.fileSystem.TakeDetachedLog() {
		return err
	}
	slog.Warn(
		"the metadata write-ahead log has been removed, renamed or truncated, so the database is flushed", "directory",
		db.directory,
	)
	return db.flushDatabase()
}

// countWrittenBytes returns the size of all batches and ingested tables since the database was opened.
func (db *hostDatabase) countWrittenBytes() uint64 {
	metrics := db.Metrics()
	writtenBytes := metrics.WAL.BytesIn
	for level := range metrics.Levels {
		writtenBytes += metrics.Levels[level].TableBytesIngested
	}
	return writtenBytes
}

// flushDatabase writes all committed batches to tables, and starts a new write-ahead log.
func (db *hostDatabase) flushDatabase() error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	db.fileSystem.ForgetClosedLogs()
	select {
	case <-flushed:
		return nil
	case <-db.tasks.ctx.Done():
		return errHostStopped
	}
}

func (db *hostDatabase) compactDatabase() error { return db.flushAndCompact(db.compactTables) }

func (db *hostDatabase) flushAndCompact(compact func() error) error {
	flushErr, emptyErr := db.fileSystem.EmptyLogs(db.directory, db.flushDatabase)
	if flushErr != nil {
		return flushErr
	}
	return errors.Join(emptyErr, compact())
}

// compactTables drops the deleted and overwritten values of all tablets.
func (db *hostDatabase) compactTables() error {
	return db.compactRange([]byte{tabletTag}, []byte{tabletTag + 1})
}

func (db *hostDatabase) compactRange(start, end []byte) error {
	usage, err := db.fileSystem.GetDiskUsage(db.directory)
	if err != nil {
		return db.runCompaction(start, end)
	}
	// This compaction frees space, so it may use most of the margin if little else is left.
	marginBytes := min(pebblefs.CompactionMarginBytes, usage.AvailBytes/4)
	defer db.fileSystem.LendMargin(marginBytes)()
	if db.Metrics().Table.Local.LiveSize < usage.AvailBytes-marginBytes {
		return db.runCompaction(start, end)
	}
	return db.compactInSteps(start, end, usage.AvailBytes)
}

// runCompaction gives up with pebblefs.ErrCompactionTooLarge after maxAbortedCompactions. Pebble repeats a compaction of
// its own that does not fit, and always prefers it, so a manual one would wait without end.
func (db *hostDatabase) runCompaction(start, end []byte) error {
	ctx, cancel := context.WithCancelCause(db.tasks.ctx)
	defer cancel(nil)
	maxAbortCount := db.fileSystem.CountAbortedCompactions() + maxAbortedCompactions
	go func() {
		for clock.Sleep(ctx, minCompactionPause) == nil {
			if db.fileSystem.CountAbortedCompactions() >= maxAbortCount {
				cancel(pebblefs.ErrCompactionTooLarge)
			}
		}
	}()
	if err := db.Compact(ctx, start, end, false); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// compactInSteps compacts consecutive key ranges, because Pebble frees the input of a compaction only at its end.
// Pebble extends each range to the tables that overlap it, and the size of the output depends on compression and
// open snapshots. A range is therefore a quarter of availableBytes, and the file system aborts an output that is too
// large.
func (db *hostDatabase) compactInSteps(start, end []byte, availableBytes uint64) error {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(start, end))
	if err != nil {
		return err
	}
	stepBytes := availableBytes / 4
	var rangeBytes uint64
	for _, table := range levels[len(levels)-1] {
		rangeBytes += table.Size
		boundary := table.Largest.UserKey
		if rangeBytes < stepBytes || bytes.Compare(boundary, start) <= 0 || bytes.Compare(boundary, end) >= 0 {
			continue
		}
		if err := db.runCompaction(start, boundary); err != nil {
			return err
		}
		start, rangeBytes = boundary, 0
	}
	return db.runCompaction(start, end)
}

func (db *hostDatabase) compactSparseRanges() {
	defer db.tasks.failOnPanic()
	for {
		select {
		case <-db.tasks.ctx.Done():
			return
		case sparse := <-db.sparseRanges:
			startedAt := time.Now()
			if err := db.runCompaction(sparse.start, sparse.end); err != nil && db.tasks.ctx.Err() == nil {
				slog.Warn("compacting a range of the metadata database failed", "error", err)
			}
			_ = clock.Sleep(db.tasks.ctx, max(minCompactionPause, idleFactor*time.Since(startedAt)))
		}
	}
}
