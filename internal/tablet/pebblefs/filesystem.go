// Package pebblefs holds the file system layers under a host's Pebble database.
//
// RetryingFS keeps the errors that Pebble cannot survive away from it: a lack of space or descriptors is retried, and
// any other error on a write-ahead log stops the host. ChecksumFS makes sure that a database never opens with a gap in
// its synced writes.
package pebblefs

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
	resourceRetryInterval   = 100 * time.Millisecond
	compactionRetryInterval = time.Second
	logSuffix               = ".log"
	tableSuffix             = ".sst"
	// minPreallocationRatio is the least free space for a preallocation, as a multiple of its length.
	minPreallocationRatio = 8
)

// CompactionCategory marks a file whose writes may be refused to keep CompactionMarginBytes free.
const CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// IsOutOfSpace reports a full file system or an exceeded quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isOutOfResources(err error) bool {
	return IsOutOfSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// RetryingFS makes a lack of space or file descriptors look like a slow disk, because Pebble cannot
// survive an error on its write-ahead log or manifest. It never repeats a sync, whose failure may have
// dropped the data.
type RetryingFS struct {
	vfs.FS
	// ctx ends the retries.
	ctx  context.Context
	fail func(error)
	// releaseSpace frees some disk space, or reports false.
	releaseSpace func() bool
	// refusals omits the ENOSPC of a compaction, which only shows that its output is too large.
	refusals refusalRecorder
	// isServing is false during the start, which must end with an error instead of waiting.
	isServing atomic.Bool
	// needsBackoff delays the next table, because Pebble repeats a failed flush or compaction at once.
	needsBackoff atomic.Bool
	// abortCount counts the compactions that have failed with ErrCompactionTooLarge.
	abortCount atomic.Int64
	// usableMarginBytes is the part of CompactionMarginBytes that compactions may use. It is 0 outside LendMargin.
	usableMarginBytes atomic.Uint64
	// hasDetachedLog means that the write-ahead log at its path lacks batches that no flush has covered yet.
	hasDetachedLog atomic.Bool
	// closedLogs maps the name of each closed log that may be unflushed to its logFile.
	closedLogs sync.Map
	// logMutex keeps emptyLog from creating a file that Pebble has just renamed or removed.
	logMutex sync.Mutex
}

// NewRetryingFS returns a file system that retries until ctx ends, and passes fatal errors to fail.
func NewRetryingFS(ctx context.Context, base vfs.FS, fail func(error), releaseSpace func() bool) *RetryingFS {
	return &RetryingFS{FS: base, ctx: ctx, fail: fail, releaseSpace: releaseSpace}
}

// StartServing follows the opening of the database, during which every error is fatal.
func (fileSystem *RetryingFS) StartServing() { fileSystem.isServing.Store(true) }

// HandleBackgroundError fails a host that is closing, because writers that wait for a flush would block Close for as
// long as Pebble retries it.
func (fileSystem *RetryingFS) HandleBackgroundError(err error) {
	fileSystem.needsBackoff.Store(true)
	if errors.Is(err, syscall.EDQUOT) {
		fileSystem.refusals.recordRefusal(err)
	}
	isRetried := isOutOfResources(err) && fileSystem.isServing.Load() || errors.Is(err, ErrCompactionTooLarge)
	if isRetried && fileSystem.ctx.Err() == nil {
		slog.Warn("a metadata flush or compaction failed and will be retried", "error", err)
		return
	}
	fileSystem.fail(err)
}

func retryOperation[T any](fileSystem *RetryingFS, operation func() (T, error)) (T, error) {
	for hasWarned := false; ; {
		result, err := operation()
		if IsOutOfSpace(err) && fileSystem.releaseSpace() {
			continue
		}
		if IsOutOfSpace(err) {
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
func (fileSystem *RetryingFS) stopOnError(err error) {
	if err != nil {
		fileSystem.fail(err)
		select {}
	}
}

func (fileSystem *RetryingFS) openForWriting(name string, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := retryOperation(fileSystem, open)
	if strings.HasSuffix(name, logSuffix) || !fileSystem.isServing.Load() {
		fileSystem.stopOnError(err)
		return criticalFile{retryingFile{file, fileSystem}, fileSystem, fileSystem.PathDir(name)}, nil
	}
	if err != nil {
		return nil, err
	}
	return retryingFile{file, fileSystem}, nil
}

func (fileSystem *RetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	needsBackoff := strings.HasSuffix(name, tableSuffix) && fileSystem.needsBackoff.Swap(false)
	if category == CompactionCategory {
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

// ReuseForWrite renames in a step of its own, so that a retry of the open finds the file. oldName is obsolete, so it
// may be missing.
func (fileSystem *RetryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	err := fileSystem.Rename(oldName, newName)
	if errors.Is(err, fs.ErrNotExist) {
		return fileSystem.Create(newName, category)
	}
	fileSystem.stopOnError(err)
	return fileSystem.openForWriting(
		newName, func() (vfs.File, error) { return fileSystem.FS.ReuseForWrite(newName, newName, category) },
	)
}

func (fileSystem *RetryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOperation(fileSystem, func() (vfs.File, error) { return fileSystem.FS.Open(name, options...) })
}

func (fileSystem *RetryingFS) OpenDir(name string) (vfs.File, error) {
	directory, err := retryOperation(fileSystem, func() (vfs.File, error) { return fileSystem.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return criticalFile{directory, fileSystem, name}, nil
}

func (fileSystem *RetryingFS) List(directory string) ([]string, error) {
	return retryOperation(fileSystem, func() ([]string, error) { return fileSystem.FS.List(directory) })
}

func (fileSystem *RetryingFS) Rename(oldName, newName string) error {
	_, err := retryOperation(fileSystem, func() (struct{}, error) {
		fileSystem.logMutex.Lock()
		defer fileSystem.logMutex.Unlock()
		return struct{}{}, fileSystem.FS.Rename(oldName, newName)
	})
	return err
}

func (fileSystem *RetryingFS) Remove(name string) error {
	fileSystem.logMutex.Lock()
	defer fileSystem.logMutex.Unlock()
	return fileSystem.FS.Remove(name)
}

func (fileSystem *RetryingFS) Unwrap() vfs.FS { return fileSystem.FS }

// EmptyLogs calls flush, which must make every existing log of directory obsolete, and then frees their blocks.
// flushErr means that no log has been emptied.
func (fileSystem *RetryingFS) EmptyLogs(directory string, flush func() error) (flushErr, emptyErr error) {
	names, err := fileSystem.List(directory)
	if err == nil {
		err = flush()
	}
	if err != nil {
		return err, nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, logSuffix) {
			emptyErr = errors.Join(emptyErr, fileSystem.emptyLog(fileSystem.PathJoin(directory, name)))
		}
	}
	return nil, emptyErr
}

// emptyLog frees the blocks of an obsolete write-ahead log that Pebble keeps for reuse.
func (fileSystem *RetryingFS) emptyLog(name string) error {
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
	fileSystem *RetryingFS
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
	fileSystem *RetryingFS
	directory  string
}

func (file criticalFile) Write(data []byte) (int, error) {
	byteCount, err := file.File.Write(data)
	file.fileSystem.stopOnError(err)
	return byteCount, nil
}

// Preallocate does nothing unless most of the free space remains. ext4 would also keep the part of a failed allocation.
func (file criticalFile) Preallocate(offset, length int64) error {
	usage, err := file.fileSystem.GetDiskUsage(file.directory)
	if err == nil && usage.AvailBytes < minPreallocationRatio*uint64(length) {
		return nil
	}
	return file.File.Preallocate(offset, length)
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
