package tablet

import (
	"errors"
	"log/slog"
	"strings"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
)

const (
	maintenancePassesPerRetention = 12
	// The database is compacted when it exceeds maxSpaceAmplification times its live bytes, plus minGarbageBytes.
	maxSpaceAmplification = 4
	minGarbageBytes       = 1 << 20
	// idleFactor is the pause after a pass, as a multiple of its duration.
	idleFactor         = 10
	maxPauseRetentions = 5
	// After maxAbortedCompactions whose output did not fit, the next attempt requires new garbage.
	maxAbortedCompactions = 3
)

// garbageCounter estimates the bytes that were deleted or overwritten since the last compaction, as those written
// minus the growth of the live size. The live size alone misses a deletion that follows growth between two samples.
type garbageCounter struct {
	byteCount                       uint64
	lastWrittenBytes, lastLiveBytes uint64
	abortedCompactionCount          int
}

func (counter *garbageCounter) recordSample(writtenBytes, liveBytes uint64) {
	liveBytesWithoutDeletions := counter.lastLiveBytes + writtenBytes - counter.lastWrittenBytes
	counter.byteCount += max(liveBytesWithoutDeletions, liveBytes) - liveBytes
	counter.lastWrittenBytes, counter.lastLiveBytes = writtenBytes, liveBytes
}

func (counter *garbageCounter) recordCompaction(err error) {
	if errors.Is(err, errCompactionTooLarge) {
		counter.abortedCompactionCount++
	}
	if err == nil || counter.abortedCompactionCount == maxAbortedCompactions {
		counter.byteCount, counter.abortedCompactionCount = 0, 0
	}
}

// runMaintenance refills the reserve, and frees the space of deleted keys, which Pebble does only under further writes.
func (host *Host) runMaintenance() {
	defer host.failOnPanic()
	// The garbage that an earlier process left is unknown, so it is assumed to be worth a compaction.
	garbage := garbageCounter{byteCount: minGarbageBytes}
	eraser := historyEraser{host: host, erasedVersions: map[ID]uint64{}}
	interval := max(host.options.Retention/maintenancePassesPerRetention, replica.TickInterval)
	for pause := interval; clock.Sleep(host.ctx, pause) == nil; {
		startedAt := time.Now()
		host.fileSystem.reserve.allocateFiles()
		liveBytes, err := host.countLiveBytes()
		host.space.liveBytes.Store(liveBytes)
		garbage.recordSample(host.countWrittenBytes(), liveBytes)
		// A snapshot is not counted as live until it is installed.
		if err == nil && host.incomingSnapshotCount.Load() == 0 && host.needsCompaction(liveBytes, garbage.byteCount) {
			err := host.compactDatabase()
			garbage.recordCompaction(err)
			if err != nil && host.ctx.Err() == nil {
				slog.Warn("compacting the metadata database failed", "error", err)
			}
		}
		eraser.serveRequests()
		pause = min(max(interval, idleFactor*time.Since(startedAt)), maxPauseRetentions*host.options.Retention)
	}
}

func (host *Host) countLiveBytes() (liveBytes uint64, err error) {
	source := &pebbleSource{reader: host.database}
	for _, d := range host.listDrivers() {
		status := d.status.Load()
		view := kv.View{Source: source, Prefix: replica.GetDataPrefix(getTabletPrefix(d.id), status.Generation)}
		liveBytes += uint64(view.GetByteCount()) + status.LogBytes
	}
	return liveBytes, source.err
}

// countWrittenBytes returns the size of all batches and ingested tables since the database was opened.
func (host *Host) countWrittenBytes() uint64 {
	metrics := host.database.Metrics()
	writtenBytes := metrics.WAL.BytesIn
	for level := range metrics.Levels {
		writtenBytes += metrics.Levels[level].TableBytesIngested
	}
	return writtenBytes
}

// needsCompaction also accepts little garbage on a disk that is low on space, so that deletions let writes resume.
func (host *Host) needsCompaction(liveBytes, garbageBytes uint64) bool {
	metrics := host.database.Metrics()
	if metrics.Table.Local.LiveSize+metrics.WAL.Size > maxSpaceAmplification*liveBytes+minGarbageBytes {
		return true
	}
	if !host.space.isLow.Load() {
		return false
	}
	usage, err := host.fileSystem.GetDiskUsage(host.options.Directory)
	minBytes := getMinAvailableBytes(usage.TotalBytes, uint64(host.options.ReservedBytes))
	if err != nil || usage.AvailBytes >= minBytes {
		return false
	}
	// Only the flush has to fit. A compaction that does not is aborted before the disk is full.
	return garbageBytes >= min(minGarbageBytes, minBytes-usage.AvailBytes) && metrics.WAL.Size < usage.AvailBytes
}

// flushDatabase writes all committed batches to tables, and starts a new write-ahead log.
func (host *Host) flushDatabase() error {
	flushed, err := host.database.AsyncFlush()
	if err != nil {
		return err
	}
	host.fileSystem.closedLogs.Clear()
	select {
	case <-flushed:
		return nil
	case <-host.ctx.Done():
		return errHostStopped
	}
}

func (host *Host) compactDatabase() error { return host.flushAndCompact(host.compactTables) }

func (host *Host) flushAndCompact(compact func() error) error {
	// The flush makes every log that exists before it obsolete.
	names, err := host.fileSystem.List(host.options.Directory)
	if err != nil {
		return err
	}
	if err := host.flushDatabase(); err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, logSuffix) {
			err = errors.Join(err, host.fileSystem.emptyLog(host.fileSystem.PathJoin(host.options.Directory, name)))
		}
	}
	return errors.Join(err, compact())
}
