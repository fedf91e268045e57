package pebblefs

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An open file is detached once its path no longer leads to what was written to it. Its syncs still succeed, and a
// restart does not read it.

// fileIdentity is the path and the initial status of a file that is open for writing.
type fileIdentity struct {
	path   string
	status vfs.FileInfo
}

// isSameInode is true on a file system without inodes. os.SameFile does not accept a vfs.FileInfo.
func isSameInode(first, second vfs.FileInfo) bool {
	firstStatus, hasFirst := first.Sys().(*syscall.Stat_t)
	secondStatus, hasSecond := second.Sys().(*syscall.Stat_t)
	return !hasFirst || !hasSecond || firstStatus.Dev == secondStatus.Dev && firstStatus.Ino == secondStatus.Ino
}

// isDetached also reports a file that is shorter than minSize.
func (fileSystem *ChecksumFS) isDetached(file fileIdentity, minSize int64) bool {
	status, err := fileSystem.Stat(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return true
	}
	fileSystem.stopOnError(err)
	return !isSameInode(status, file.status) || status.Size() < minSize
}

// checkManifestPath stops the host if the manifest is detached, as it is after the directory has been moved. No later
// write could be read again.
func (fileSystem *ChecksumFS) checkManifestPath() {
	if manifest := fileSystem.manifest.Load(); manifest != nil && fileSystem.isDetached(*manifest, 0) &&
		fileSystem.manifest.Load() == manifest {
		fileSystem.stopOnError(fmt.Errorf("%s or its directory has been removed, renamed or replaced", manifest.path))
	}
}

func (file logFile) checkPath() {
	if file.fileSystem.isDetached(file.identity, file.checksum.byteCount) {
		file.fileSystem.hasDetachedLog.Store(true)
	}
}

// checkClosedLogs ignores a log that Pebble has removed or reused meanwhile.
func (fileSystem *ChecksumFS) checkClosedLogs() {
	for name, value := range fileSystem.closedLogs.Range {
		if file := value.(logFile); fileSystem.isDetached(file.identity, file.checksum.byteCount) &&
			fileSystem.closedLogs.CompareAndDelete(name, file) {
			fileSystem.hasDetachedLog.Store(true)
		}
	}
}

// Write checks the path first, because writing at the descriptor's offset would hide a truncation.
func (file logFile) Write(data []byte) (int, error) {
	file.checkPath()
	return file.checksumFile.Write(data)
}

func (file logFile) SyncData() error {
	err := file.File.SyncData()
	file.fileSystem.checkManifestPath()
	file.checkPath()
	file.fileSystem.checkClosedLogs()
	return err
}

// TakeDetachedLog reports, once, that a write-ahead log at its path lacks batches that no flush has covered yet.
func (fileSystem *RetryingFS) TakeDetachedLog() bool { return fileSystem.hasDetachedLog.Swap(false) }

// ForgetClosedLogs follows the start of a flush, which covers them.
func (fileSystem *RetryingFS) ForgetClosedLogs() { fileSystem.closedLogs.Clear() }
