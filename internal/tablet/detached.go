package tablet

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// An open file is detached once its path no longer leads to what was written to it. Its syncs still succeed, and a restart does not read it.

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
func (fileSystem *checksumFS) isDetached(file fileIdentity, minSize int64) bool {
	status, err := fileSystem.Stat(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return true
	}
	fileSystem.stopOnError(err)
	return !isSameInode(status, file.status) || status.Size() < minSize
}

// checkManifestPath stops the host if the manifest is detached, as it is after the directory has been moved. No later write could be read again.
func (fileSystem *checksumFS) checkManifestPath() {
	if manifest := fileSystem.manifest.Load(); manifest != nil && fileSystem.isDetached(*manifest, 0) && fileSystem.manifest.Load() == manifest {
		fileSystem.stopOnError(fmt.Errorf("%s or its directory has been removed, renamed or replaced", manifest.path))
	}
}

func (file logFile) checkPath() {
	if file.fileSystem.isDetached(file.identity, file.checksum.byteCount) {
		file.fileSystem.hasDetachedLog.Store(true)
	}
}

// checkClosedLogs ignores a log that Pebble has removed or reused meanwhile.
func (fileSystem *checksumFS) checkClosedLogs() {
	for name, value := range fileSystem.closedLogs.Range {
		if file := value.(logFile); fileSystem.isDetached(file.identity, file.checksum.byteCount) && fileSystem.closedLogs.CompareAndDelete(name, file) {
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

// syncDatabase makes all committed batches durable. It replaces a detached log by a flush, because stopping would lose
// the batches that now exist only in memory, on every server whose log was removed.
func (host *Host) syncDatabase() error {
	err := host.database.LogData(nil, pebble.Sync)
	if err != nil || !host.fileSystem.hasDetachedLog.Swap(false) {
		return err
	}
	slog.Warn("the metadata write-ahead log has been removed, renamed or truncated, so the database is flushed", "directory", host.options.Directory)
	return host.flushDatabase()
}
