package tablet

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/wal"

	"restripe/internal/tablet/pebblefs"
	"restripe/internal/tablet/replica"
)

// makeRoomForOpen frees space if the flush of pebble.Open may not fit. It deletes only what no replica needs: obsolete
// files, and then applied log entries. A crash at any point leaves a database that opens with all of its writes.
func makeRoomForOpen(options HostOptions, checksums *pebblefs.ChecksumFS, fail func(error)) error {
	// MemTableStopWritesThreshold keeps the logs below minWorkingBytes.
	if usage, err := checksums.GetDiskUsage(options.Directory); err != nil || usage.AvailBytes >= minWorkingBytes {
		return nil
	}
	liveLogs, err := checksums.RemoveObsoleteLogs()
	if err != nil || len(liveLogs) == 0 {
		return err
	}
	if isFitting, err := canFlushLogs(checksums, options.Directory, liveLogs); isFitting || err != nil {
		return err
	}
	slog.Warn("the metadata disk is too full for a start, so applied log entries are deleted", "directory", options.Directory)
	flushed, err := pebblefs.NewFlushedFS(checksums, liveLogs)
	if err != nil {
		return err
	}
	pebbleOptions := newPebbleOptions()
	pebbleOptions.FS, pebbleOptions.Logger, pebbleOptions.DisableAutomaticCompactions = flushed, pebbleLogger{fail: fail}, true
	// Each compaction returns its error.
	pebbleOptions.EventListener = &pebble.EventListener{BackgroundError: func(error) {}}
	useDatabase := func(isReadOnly bool, use func(*pebble.DB) error) error {
		pebbleOptions.ReadOnly = isReadOnly
		database, err := pebble.Open(options.Directory, pebbleOptions)
		if err != nil {
			return err
		}
		if _, err := readIdentity(database, options.Self.ID); err != nil {
			return errors.Join(err, database.Close())
		}
		return errors.Join(use(database), database.Close())
	}
	// A database that is not read-only writes a manifest before it deletes these tables.
	if err := useDatabase(true, flushed.RemoveUnusedTables); err != nil {
		return err
	}
	defer checksums.LendMargin(minEarlyFlushBytes)()
	return useDatabase(false, deleteAppliedEntries)
}

func canFlushLogs(checksums *pebblefs.ChecksumFS, directory string, logs wal.Logs) (bool, error) {
	neededBytes := uint64(minEarlyFlushBytes)
	for _, log := range logs {
		size, err := log.PhysicalSize()
		if err != nil {
			return false, err
		}
		neededBytes += size
	}
	usage, err := checksums.GetDiskUsage(directory)
	return usage.AvailBytes >= neededBytes, err
}

// deleteAppliedEntries writes no batch. An excision frees the tables that hold only such entries, and makes the others
// virtual. Those are rewritten as far as the space allows.
func deleteAppliedEntries(database *pebble.DB) error {
	ids, err := listTablets(database)
	if err != nil {
		return err
	}
	for _, id := range ids {
		source := &pebbleSource{reader: database}
		start, end, err := replica.FindAppliedEntries(source, getTabletPrefix(id))
		if err = errors.Join(err, source.err); err == nil && start != nil {
			err = database.Excise(context.Background(), pebble.KeyRange{Start: start, End: end})
		}
		if err != nil {
			return err
		}
	}
	for _, id := range ids {
		prefix := getTabletPrefix(id)
		err := database.Compact(context.Background(), prefix, prefix.GetEnd(), true)
		if err != nil && !errors.Is(err, pebblefs.ErrCompactionTooLarge) {
			return err
		}
	}
	return nil
}
