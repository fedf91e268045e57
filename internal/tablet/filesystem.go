package tablet

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/clock"
)

const (
	resourceRetryInterval                         = 100 * time.Millisecond
	compactionRetryInterval                       = time.Second
	compactionCategory      vfs.DiskWriteCategory = "pebble-compaction"
	logSuffix                                     = ".log"
	tableSuffix                                   = ".sst"
)

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isOutOfResources(err error) bool {
	return isOutOfSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// retryingFS makes a lack of space or file descriptors look like a slow disk, because Pebble cannot
// survive an error on its write-ahead log or manifest. It never repeats a sync, whose failure may have
// dropped the data.
type retryingFS struct {
	vfs.FS
	// ctx ends the retries.
	ctx     context.Context
	fail    func(error)
	reserve *spaceReserve
	// refusals omits the ENOSPC of a compaction, which only shows that its output is too large.
	refusals refusalRecorder
	// isServing is false during the start, which must end with an error instead of waiting.
	isServing atomic.Bool
	// needsBackoff delays the next table, because Pebble repeats a failed flush or compaction at once.
	needsBackoff atomic.Bool
	// usableMarginBytes is the part of compactionMarginBytes that compactions may use. It is 0 outside compactTables.
	usableMarginBytes atomic.Uint64
	// hasDetachedLog means that the write-ahead log at its path lacks batches that no flush has covered yet.
	hasDetachedLog atomic.Bool
	// closedLogs maps the name of each closed log that may be unflushed to its logFile.
	closedLogs sync.Map
	// logMutex keeps emptyLog from creating a file that Pebble has just renamed or removed.
	logMutex sync.Mutex
}

// handleBackgroundError fails a host that is closing, because writers that wait for a flush would block Close for as long as Pebble retries it.
func (fileSystem *retryingFS) handleBackgroundError(err error) {
	fileSystem.needsBackoff.Store(true)
	if errors.Is(err, syscall.EDQUOT) {
		fileSystem.refusals.recordRefusal(err)
	}
	if isOutOfResources(err) && fileSystem.isServing.Load() && fileSystem.ctx.Err() == nil {
		slog.Warn("a metadata flush or compaction failed and will be retried", "error", err)
		return
	}
	fileSystem.fail(err)
}

func retryOperation[T any](fileSystem *retryingFS, operation func() (T, error)) (T, error) {
	for hasWarned := false; ; {
		result, err := operation()
		if isOutOfSpace(err) && fileSystem.reserve.releaseFile() {
			continue
		}
		if isOutOfSpace(err) {
			fileSystem.refusals.recordRefusal(err)
		}
		if !fileSystem.isServing.Load() && !errors.Is(err, fs.ErrNotExist) {
			fileSystem.stopOnError(err)
		}
		if !isOutOfResources(err) || clock.Sleep(fileSystem.ctx, resourceRetryInterval) != nil {
			return result, err
		}
		if !hasWarned {
			hasWarned = true
			slog.Warn("the metadata database waits for disk space or file descriptors", "error", err)
		}
	}
}

// stopOnError never returns from an error, which Pebble would turn into a panic that cannot be recovered: it
// rotates the log with a mutex unlocked, and a failed Open frees the caches of compactions that it has started.
func (fileSystem *retryingFS) stopOnError(err error) {
	if err != nil {
		fileSystem.fail(err)
		select {}
	}
}

func (fileSystem *retryingFS) openForWriting(name string, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := retryOperation(fileSystem, open)
	if strings.HasSuffix(name, logSuffix) || !fileSystem.isServing.Load() {
		fileSystem.stopOnError(err)
		return criticalFile{retryingFile{file, fileSystem}, fileSystem}, nil
	}
	if err != nil {
		return nil, err
	}
	return retryingFile{file, fileSystem}, nil
}

func (fileSystem *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	needsBackoff := strings.HasSuffix(name, tableSuffix) && fileSystem.needsBackoff.Swap(false)
	if category == compactionCategory && fileSystem.isServing.Load() {
		if needsBackoff {
			time.Sleep(compactionRetryInterval)
		}
		// A compaction can be larger than the reserve. Its failure frees what it has written.
		return fileSystem.createCompactionFile(name)
	}
	if needsBackoff {
		time.Sleep(resourceRetryInterval)
	}
	return fileSystem.openForWriting(name, func() (vfs.File, error) { return fileSystem.FS.Create(name, category) })
}

// ReuseForWrite renames in a step of its own, so that a retry of the open finds the file. oldName is obsolete, so it may be missing.
func (fileSystem *retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	err := fileSystem.Rename(oldName, newName)
	if errors.Is(err, fs.ErrNotExist) {
		return fileSystem.Create(newName, category)
	}
	fileSystem.stopOnError(err)
	return fileSystem.openForWriting(newName, func() (vfs.File, error) { return fileSystem.FS.ReuseForWrite(newName, newName, category) })
}

func (fileSystem *retryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOperation(fileSystem, func() (vfs.File, error) { return fileSystem.FS.Open(name, options...) })
}

func (fileSystem *retryingFS) OpenDir(name string) (vfs.File, error) {
	directory, err := retryOperation(fileSystem, func() (vfs.File, error) { return fileSystem.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return criticalFile{directory, fileSystem}, nil
}

func (fileSystem *retryingFS) List(directory string) ([]string, error) {
	return retryOperation(fileSystem, func() ([]string, error) { return fileSystem.FS.List(directory) })
}

func (fileSystem *retryingFS) Rename(oldName, newName string) error {
	_, err := retryOperation(fileSystem, func() (struct{}, error) {
		fileSystem.logMutex.Lock()
		defer fileSystem.logMutex.Unlock()
		return struct{}{}, fileSystem.FS.Rename(oldName, newName)
	})
	return err
}

func (fileSystem *retryingFS) Remove(name string) error {
	fileSystem.logMutex.Lock()
	defer fileSystem.logMutex.Unlock()
	return fileSystem.FS.Remove(name)
}

func (fileSystem *retryingFS) Unwrap() vfs.FS { return fileSystem.FS }

// emptyLog frees the blocks of an obsolete write-ahead log that Pebble keeps for reuse.
func (fileSystem *retryingFS) emptyLog(name string) error {
	fileSystem.logMutex.Lock()
	defer fileSystem.logMutex.Unlock()
	if _, err := fileSystem.Stat(name); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// Create unlinks the file first, so its failure would leave Pebble nothing to reuse.
	replacement := fileSystem.PathJoin(fileSystem.PathDir(name), "empty-log")
	file, err := fileSystem.FS.Create(replacement, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), fileSystem.FS.Rename(replacement, name))
}

type retryingFile struct {
	vfs.File
	fileSystem *retryingFS
}

func (file retryingFile) Write(data []byte) (int, error) {
	total := 0
	return retryOperation(file.fileSystem, func() (int, error) {
		byteCount, err := file.File.Write(data[total:])
		total += byteCount
		return total, err
	})
}

// criticalFile is a write-ahead log, a directory, or a file of the start. An error in writing it stops the host.
type criticalFile struct {
	vfs.File
	fileSystem *retryingFS
}

func (file criticalFile) Write(data []byte) (int, error) {
	byteCount, err := file.File.Write(data)
	file.fileSystem.stopOnError(err)
	return byteCount, nil
}

func (file criticalFile) Sync() error {
	file.fileSystem.stopOnError(file.File.Sync())
	return nil
}

func (file criticalFile) SyncData() error {
	file.fileSystem.stopOnError(file.File.SyncData())
	return nil
}

func (file criticalFile) Close() error {
	file.fileSystem.stopOnError(file.File.Close())
	return nil
}
