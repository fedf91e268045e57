package pebblefs

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minFreeInodeCount covers the logs and tables of a flush and a compaction. Shards leave twice as many.
	minFreeInodeCount = 64
	// refusalLifetime exceeds the interval at which a refused operation is retried.
	refusalLifetime = 2 * compactionRetryInterval
)

var errNoInodes = errors.New("the file system has too few free inodes")

// inodeChecker is implemented by a file system whose inodes can run out.
type inodeChecker interface {
	lacksInodes(directory string) bool
}

// lacksInodes is false on a file system without a limit, which reports a total of 0.
func (osFS) lacksInodes(directory string) bool {
	var status unix.Statfs_t
	return unix.Statfs(directory, &status) == nil && status.Ffree < min(minFreeInodeCount, status.Files/8)
}

// refusalRecorder holds the latest write that was refused for a lack of space or quota. It is safe for concurrent use.
type refusalRecorder struct{ latest atomic.Pointer[refusedWrite] }

type refusedWrite struct {
	err      error
	failedAt time.Time
}

func (recorder *refusalRecorder) recordRefusal(err error) {
	recorder.latest.Store(&refusedWrite{err, time.Now()})
}

// CheckRefusal returns the reason why the free bytes that the file system reports for directory are unusable, or nil.
func (fileSystem *RetryingFS) CheckRefusal(directory string) error {
	if checker, hasInodes := fileSystem.FS.(inodeChecker); hasInodes && checker.lacksInodes(directory) {
		return errNoInodes
	}
	if refused := fileSystem.refusals.latest.Load(); refused != nil && time.Since(refused.failedAt) < refusalLifetime {
		return refused.err
	}
	return nil
}
