package tablet

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/tablet/pebblefs"
)

const (
	reserveFileCount = 8
	reserveFileBytes = pebblefs.CompactionMarginBytes / 2
	// The reserve takes at most 1/minCapacityRatio of a file system.
	minCapacityRatio = 8
	// minAvailableBytes must be free for a file to be allocated, so that a released one stays released.
	minAvailableBytes = 4 * reserveFileBytes
)

// spaceReserve holds disk blocks in empty files, for the time when the file system is full.
type spaceReserve struct {
	fileSystem vfs.FS
	directory  string

	mutex sync.Mutex
	// allocatedCount leading files have been allocated by this process.
	allocatedCount int
	// fileCount includes the files of an earlier process. Writers hold mutex.
	fileCount atomic.Int64
}

// getBytes does not block.
func (reserve *spaceReserve) getBytes() uint64 {
	return uint64(reserve.fileCount.Load()) * reserveFileBytes
}

// countStoredFiles precedes the first allocateFiles.
func (reserve *spaceReserve) countStoredFiles() {
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	for index := range reserveFileCount {
		if _, err := reserve.fileSystem.Stat(reserve.getPath(index)); err != nil {
			return
		}
		reserve.fileCount.Store(int64(index + 1))
	}
}

func (reserve *spaceReserve) getPath(index int) string {
	return reserve.fileSystem.PathJoin(reserve.directory, fmt.Sprintf("reserve-%d", index))
}

// allocateFiles completes the reserve as far as the free space allows. The next call retries a failure.
func (reserve *spaceReserve) allocateFiles() {
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	for ; reserve.allocatedCount < reserveFileCount; reserve.allocatedCount++ {
		usage, err := reserve.fileSystem.GetDiskUsage(reserve.directory)
		if err != nil || usage.AvailBytes < minAvailableBytes ||
			uint64(reserve.allocatedCount+1)*reserveFileBytes > usage.TotalBytes/minCapacityRatio {
			return
		}
		file, err := reserve.fileSystem.OpenReadWrite(reserve.getPath(reserve.allocatedCount), vfs.WriteCategoryUnspecified)
		if err != nil || errors.Join(file.Preallocate(0, reserveFileBytes), file.Close()) != nil {
			return
		}
		reserve.fileCount.Store(max(reserve.fileCount.Load(), int64(reserve.allocatedCount+1)))
	}
}

// releaseFile reports false if no file is left. It also finds those of an earlier process.
func (reserve *spaceReserve) releaseFile() bool {
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	for index := reserveFileCount - 1; index >= 0; index-- {
		if reserve.fileSystem.Remove(reserve.getPath(index)) == nil {
			reserve.allocatedCount = min(reserve.allocatedCount, index)
			reserve.fileCount.Store(min(reserve.fileCount.Load(), int64(index)))
			slog.Warn(
				"the file system is full; released reserved space for metadata", "directory", reserve.directory,
				"remaining_bytes", index*reserveFileBytes,
			)
			return true
		}
	}
	return false
}

// releaseForCompaction frees as many files as allocateFiles will not take back.
func (reserve *spaceReserve) releaseForCompaction() {
	for reserve.fileCount.Load() > 0 {
		usage, err := reserve.fileSystem.GetDiskUsage(reserve.directory)
		if err != nil || usage.AvailBytes+reserveFileBytes >= minAvailableBytes || !reserve.releaseFile() {
			return
		}
	}
}
