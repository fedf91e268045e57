package tablet

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/pebblefs"
	"restripe/internal/tablet/replica"
)

const (
	maintenancePassesPerRetention = 12
	// The database is compacted when it exceeds maxSpaceAmplification times its live bytes, plus minGarbageBytes.
	maxSpaceAmplification = 4
	minGarbageBytes       = 1 << 20
	// idleFactor is the pause after a pass, as a multiple of its duration.
	idleFactor           = 10
	maxPauseRetentions   = 5
	shortagePassInterval = time.Second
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
	if errors.Is(err, pebblefs.ErrCompactionTooLarge) {
		counter.abortedCompactionCount++
	}
	if err == nil || counter.abortedCompactionCount == maxAbortedCompactions {
		counter.byteCount, counter.abortedCompactionCount = 0, 0
	}
}

// maintainer frees and reserves the disk space of a host. Its passes run in one goroutine.
type maintainer struct {
	tasks       *taskGroup
	options     *HostOptions
	database    *hostDatabase
	reserve     *spaceReserve
	space       *spaceMonitor
	listDrivers func() []*driver

	incomingSnapshotCount atomic.Int32
	// erasedVersions has the last version of HostOptions.ErasureKey that this process has served in each tablet.
	erasedVersions map[ID]uint64
	// isDeletedReplicaErased is explained at eraseDeletedReplica.
	isDeletedReplicaErased bool
}

// runMaintenance refills the reserve, and frees the space of deleted keys, which Pebble does only under further writes.
func (m *maintainer) runMaintenance() {
	defer m.tasks.failOnPanic()
	// The garbage that an earlier process left is unknown, so it is assumed to be worth a compaction.
	garbage := garbageCounter{byteCount: minGarbageBytes}
	interval := max(m.options.Retention/maintenancePassesPerRetention, replica.TickInterval)
	for duration := time.Duration(0); m.waitForNextPass(interval, duration); {
		startedAt := time.Now()
		m.reserve.allocateFiles()
		liveBytes, err := m.countLiveBytes()
		m.space.liveBytes.Store(liveBytes)
		garbage.recordSample(m.database.countWrittenBytes(), liveBytes)
		// A snapshot is not counted as live until it is installed.
		mayCompact := m.incomingSnapshotCount.Load() == 0 || m.space.isExhausted.Load()
		if err == nil && mayCompact && m.needsCompaction(liveBytes, garbage.byteCount) {
			if garbage.abortedCompactionCount > 0 {
				m.reserve.releaseForCompaction()
			}
			err := m.database.compactDatabase()
			garbage.recordCompaction(err)
			if err != nil && m.tasks.ctx.Err() == nil {
				slog.Warn("compacting the metadata database failed", "error", err)
			}
		}
		m.eraseHistory()
		duration = time.Since(startedAt)
	}
}

// waitForNextPass follows a pass that took duration, and reports false if the host has stopped. A shortage of space
// shortens the pause.
func (m *maintainer) waitForNextPass(interval, duration time.Duration) bool {
	pause := min(max(interval, idleFactor*duration), maxPauseRetentions*m.options.Retention)
	for end := time.Now().Add(pause); time.Now().Before(end); {
		if clock.Sleep(m.tasks.ctx, min(shortagePassInterval, time.Until(end))) != nil {
			return false
		}
		if m.space.isLow.Load() && m.space.budget.hasShortage() {
			break
		}
	}
	return true
}

func (m *maintainer) countLiveBytes() (liveBytes uint64, err error) {
	source := &pebbleSource{reader: m.database}
	for _, d := range m.listDrivers() {
		status := d.status.Load()
		view := kv.View{Source: source, Prefix: replica.GetDataPrefix(getTabletPrefix(d.id), status.Generation)}
		liveBytes += uint64(view.GetByteCount()) + status.LogBytes
	}
	return liveBytes, source.err
}

// needsCompaction also accepts little garbage on a disk that is low on space, so that deletions let writes resume.
func (m *maintainer) needsCompaction(liveBytes, garbageBytes uint64) bool {
	metrics := m.database.Metrics()
	if metrics.Table.Local.LiveSize+metrics.WAL.Size > maxSpaceAmplification*liveBytes+minGarbageBytes {
		return true
	}
	if !m.space.isLow.Load() {
		return false
	}
	usage, err := m.database.fileSystem.GetDiskUsage(m.options.Directory)
	minBytes := getMinAvailableBytes(usage.TotalBytes, uint64(m.options.ReservedBytes))
	if err != nil || usage.AvailBytes >= minBytes {
		return false
	}
	// Only the flush has to fit. A compaction that does not is aborted before the disk is full.
	return garbageBytes >= min(minGarbageBytes, minBytes-usage.AvailBytes) &&
		metrics.WAL.Size < usage.AvailBytes+m.reserve.getBytes()
}

// eraseHistory removes the overwritten values of a tablet from the files of a host, after each write of
// HostOptions.ErasureKey. Such a value stays in the Raft log until its truncation, and in Pebble's logs and tables
// until their compaction. The request is replicated with the tablet, so a host that was down serves it later.
func (m *maintainer) eraseHistory() {
	if m.options.ErasureKey == nil {
		return
	}
	m.eraseDeletedReplica()
	for _, d := range m.listDrivers() {
		status, prefix := d.status.Load(), getTabletPrefix(d.id)
		view := kv.View{
			Source: &pebbleSource{reader: m.database}, Prefix: replica.GetDataPrefix(prefix, status.Generation),
		}
		// A version is the index of its log entry.
		_, version := view.Get(m.options.ErasureKey)
		if version == 0 || version == m.erasedVersions[d.id] || version > status.TruncatedIndex {
			continue
		}
		err := m.database.flushAndCompact(func() error { return m.database.runCompaction(prefix, prefix.GetEnd()) })
		if err == nil {
			m.erasedVersions[d.id] = version
			slog.Info("erased the overwritten records of a tablet", "tablet", d.id)
		} else if m.tasks.ctx.Err() == nil {
			slog.Warn("erasing the overwritten records of a tablet failed", "tablet", d.id, "error", err)
		}
	}
}
