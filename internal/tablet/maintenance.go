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
)

// runMaintenance refills the reserve, and frees the space of deleted keys, which Pebble does only under further writes.
func (host *Host) runMaintenance() {
	defer host.failOnPanic()
	// peakLiveBytes is the largest live size since the last compaction.
	var peakLiveBytes uint64
	interval := max(host.options.Retention/maintenancePassesPerRetention, replica.TickInterval)
	for pause := interval; clock.Sleep(host.ctx, pause) == nil; {
		startedAt := time.Now()
		host.fileSystem.reserve.allocateFiles()
		liveBytes, err := host.countLiveBytes()
		host.space.liveBytes.Store(liveBytes)
		peakLiveBytes = max(peakLiveBytes, liveBytes)
		// A snapshot is not counted as live until it is installed.
		if err == nil && host.incomingSnapshotCount.Load() == 0 && host.needsCompaction(liveBytes, peakLiveBytes-liveBytes) {
			peakLiveBytes = liveBytes
			if err := host.compactDatabase(); err != nil && host.ctx.Err() == nil {
				slog.Warn("compacting the metadata database failed", "error", err)
			}
		}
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

// needsCompaction also accepts little garbage on a disk that is low on space, so that deletions let writes resume.
// The output must then fit. A database too large for that sees enough deletions for Pebble's own compactions.
func (host *Host) needsCompaction(liveBytes, deletedBytes uint64) bool {
	metrics := host.database.Metrics()
	if metrics.Table.Local.LiveSize+metrics.WAL.Size > maxSpaceAmplification*liveBytes+minGarbageBytes {
		return true
	}
	if !host.space.isLow.Load() || deletedBytes < minGarbageBytes {
		return false
	}
	usage, err := host.fileSystem.GetDiskUsage(host.options.Directory)
	return err == nil && metrics.Table.Local.LiveSize < usage.AvailBytes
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

func (host *Host) compactDatabase() error {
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
	return errors.Join(err, host.database.Compact(host.ctx, []byte{tabletTag}, []byte{tabletTag + 1}, false))
}
