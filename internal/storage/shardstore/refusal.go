package shardstore

import (
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// trialFileName exists only for the first system calls of a trial write.
	trialFileName = "write-trial.tmp"
	// maxTrialBytes exceeds a chunk, so that the space which a failed write leaves behind does not end a refusal.
	maxTrialBytes = 4 << 20
	trialInterval = time.Second
	// reservedInodeCount leaves inodes to the state files and the metadata that may share the file system.
	reservedInodeCount = 128
)

// refusalErrors mean that a file system does not accept a new file or a write.
var refusalErrors = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EPERM, syscall.EACCES}

// ErrNoInodes is the refusal of a file system with DiskSpace.LacksInodes.
var ErrNoInodes = errors.New("the file system has too few free inodes")

// refusalDetector finds out whether a directory refuses new files or writes although its file system reports free
// bytes. No system call reports every quota and limit, so a failed operation starts trial writes, until one succeeds.
type refusalDetector struct {
	// needsTrial is true from a refused operation until the start of the next trial.
	needsTrial atomic.Bool
	// refusal is the error of the latest trial, or nil if that was not refused.
	refusal atomic.Pointer[error]

	// trialMutex is held during a trial, and guards triedAt.
	trialMutex sync.Mutex
	triedAt    time.Time
}

func (detector *refusalDetector) observeError(err error) {
	if matchesAnyError(err, refusalErrors) {
		detector.needsTrial.Store(true)
	}
}

// checkDirectory returns the current refusal. It starts a trial if one is due, and does not wait for it.
func (detector *refusalDetector) checkDirectory(directory Directory) error {
	disk, err := directory.GetDiskSpace()
	if err == nil && disk.LacksInodes {
		return ErrNoInodes
	}
	if err == nil && detector.needsTrial.Load() && detector.trialMutex.TryLock() {
		go func() {
			defer detector.trialMutex.Unlock()
			// The trial must not take the space of concurrent writes.
			detector.runTrialIfDue(directory, min(maxTrialBytes, disk.AvailableBytes/16))
		}()
	}
	if refusal := detector.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

func (detector *refusalDetector) runTrialIfDue(directory Directory, byteCount int64) {
	if time.Since(detector.triedAt) < trialInterval {
		return
	}
	detector.triedAt = time.Now()
	detector.needsTrial.Store(false)
	err := writeTrialFile(directory, byteCount)
	if !matchesAnyError(err, refusalErrors) {
		detector.refusal.Store(nil)
		return
	}
	detector.refusal.Store(&err)
	detector.needsTrial.Store(true)
}

// writeTrialFile writes random bytes, which a compressing file system cannot shrink.
func writeTrialFile(directory Directory, byteCount int64) error {
	file, err := directory.OpenFile(trialFileName, OpenOrCreate)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := directory.RemoveFile(trialFileName); err != nil || byteCount == 0 {
		return err
	}
	content := make([]byte, byteCount)
	_, _ = rand.Read(content)
	if _, err := file.WriteVectors([][]byte{content}, 0); err != nil {
		return err
	}
	return file.Sync()
}

// Refusals holds the reasons why directories refuse new files or writes although bytes are free, such as a lack of
// inodes or a quota. A field is nil if its directory is not known to refuse them.
type Refusals struct {
	// Shards means that the store has no usable space, whatever GetSpace returns.
	Shards error
	// Journal means that small writes sync their shard files.
	Journal error
}

// CheckRefusals waits for no write. Its result follows the disk only if it is called periodically.
func (store *Store) CheckRefusals() Refusals {
	refusals := Refusals{Shards: store.health.shardRefusals.checkDirectory(store.directory)}
	if store.journal != nil {
		refusals.Journal = store.health.journalRefusals.checkDirectory(store.journal.directory)
	}
	return refusals
}
