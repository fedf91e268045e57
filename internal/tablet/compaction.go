package tablet

import (
	"bytes"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// compactionMarginBytes is the free space that a compaction leaves, so that the disk does not reach SpaceFull.
	compactionMarginBytes = 2 * reserveFileBytes
	// spaceCheckIntervalBytes is the output of a compaction between two checks of the free space.
	spaceCheckIntervalBytes = 256 << 10
)

var errCompactionTooLarge = fmt.Errorf("the output of the compaction would fill the disk: %w", syscall.ENOSPC)

// compactTables drops the deleted and overwritten values of all tablets.
func (host *Host) compactTables() error {
	start, end := []byte{tabletTag}, []byte{tabletTag + 1}
	usage, err := host.fileSystem.GetDiskUsage(host.options.Directory)
	if err != nil {
		return host.database.Compact(host.ctx, start, end, false)
	}
	// This compaction frees space, so it may use most of the margin if little else is left.
	marginBytes := min(compactionMarginBytes, usage.AvailBytes/4)
	host.fileSystem.usableMarginBytes.Store(compactionMarginBytes - marginBytes)
	defer host.fileSystem.usableMarginBytes.Store(0)
	if host.database.Metrics().Table.Local.LiveSize < usage.AvailBytes-marginBytes {
		return host.database.Compact(host.ctx, start, end, false)
	}
	return host.compactInSteps(start, end, usage.AvailBytes)
}

// compactInSteps compacts consecutive key ranges, because Pebble frees the input of a compaction only at its end.
// Pebble extends each range to the tables that overlap it, and the size of the output depends on compression and
// open snapshots. A range is therefore a quarter of availableBytes, and compactionFile aborts an output that is too large.
func (host *Host) compactInSteps(start, end []byte, availableBytes uint64) error {
	levels, err := host.database.SSTables(pebble.WithKeyRangeFilter(start, end))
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
		if err := host.database.Compact(host.ctx, start, boundary, false); err != nil {
			return err
		}
		start, rangeBytes = boundary, 0
	}
	return host.database.Compact(host.ctx, start, end, false)
}

// compactionFile is an output table of a compaction. Its writes fail below compactionMarginBytes of free space.
type compactionFile struct {
	vfs.File
	fileSystem     *retryingFS
	directory      string
	uncheckedBytes int
}

func (file *compactionFile) Write(data []byte) (int, error) {
	file.uncheckedBytes += len(data)
	marginBytes := compactionMarginBytes - file.fileSystem.usableMarginBytes.Load()
	if marginBytes > 0 && file.uncheckedBytes >= spaceCheckIntervalBytes {
		if usage, err := file.fileSystem.GetDiskUsage(file.directory); err == nil && usage.AvailBytes < marginBytes+uint64(len(data)) {
			return 0, errCompactionTooLarge
		}
		file.uncheckedBytes = 0
	}
	return file.File.Write(data)
}

func (fileSystem *retryingFS) createCompactionFile(name string) (vfs.File, error) {
	file, err := fileSystem.FS.Create(name, compactionCategory)
	if err != nil {
		return nil, err
	}
	// The first write is checked too.
	return &compactionFile{File: file, fileSystem: fileSystem, directory: fileSystem.PathDir(name), uncheckedBytes: spaceCheckIntervalBytes}, nil
}
