package pebblefs

import (
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// CompactionMarginBytes is the free space that a compaction leaves, so that the disk does not count as full.
	CompactionMarginBytes = 8 << 20
	// spaceCheckIntervalBytes is the output of a compaction between two checks of the free space.
	spaceCheckIntervalBytes = 256 << 10
)

// ErrCompactionTooLarge aborts a compaction that would leave less than its margin.
var ErrCompactionTooLarge = fmt.Errorf("the output of the compaction would fill the disk: %w", syscall.ENOSPC)

// compactionFile is an output table of a compaction. Its writes fail below CompactionMarginBytes of free space.
type compactionFile struct {
	vfs.File
	fileSystem     *RetryingFS
	directory      string
	uncheckedBytes int
}

func (file *compactionFile) Write(data []byte) (int, error) {
	file.uncheckedBytes += len(data)
	marginBytes := CompactionMarginBytes - file.fileSystem.usableMarginBytes.Load()
	if marginBytes > 0 && file.uncheckedBytes >= spaceCheckIntervalBytes {
		if usage, err := file.fileSystem.GetDiskUsage(
			file.directory,
		); err == nil &&
			usage.AvailBytes < marginBytes+uint64(len(data)) {
			file.fileSystem.abortCount.Add(1)
			return 0, ErrCompactionTooLarge
		}
		file.uncheckedBytes = 0
	}
	return file.File.Write(data)
}

func (fileSystem *RetryingFS) createCompactionFile(name string) (vfs.File, error) {
	create := func() (vfs.File, error) { return fileSystem.FS.Create(name, CompactionCategory) }
	var file vfs.File
	var err error
	if fileSystem.isServing.Load() {
		file, err = create()
	} else {
		file, err = fileSystem.openForWriting(name, create)
	}
	if err != nil {
		return nil, err
	}
	// The first write is checked too.
	return &compactionFile{
		File:           file,
		fileSystem:     fileSystem,
		directory:      fileSystem.PathDir(name),
		uncheckedBytes: spaceCheckIntervalBytes,
	}, nil
}

// LendMargin lets compactions leave only marginBytes free, until restore is called.
func (fileSystem *RetryingFS) LendMargin(marginBytes uint64) (restore func()) {
	fileSystem.usableMarginBytes.Store(CompactionMarginBytes - marginBytes)
	return func() { fileSystem.usableMarginBytes.Store(0) }
}

// CountAbortedCompactions returns the number of writes that have failed with ErrCompactionTooLarge.
func (fileSystem *RetryingFS) CountAbortedCompactions() int64 { return fileSystem.abortCount.Load() }
