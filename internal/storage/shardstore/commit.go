package shardstore

import (
	"fmt"
	"sync"
)

// shardFile is an open file with group commit.
//
// The kernel reports a writeback error to one sync only, and marks the failed pages clean. A change is
// therefore durable only if a sync that started after it succeeded, and no sync failed since it began.
type shardFile struct {
	File
	// changeMutex serializes changes. It keeps a punch from freeing a checksum page that a write is
	// filling. The kernel serializes buffered writes to one file in any case.
	changeMutex sync.Mutex

	mutex        sync.Mutex
	syncFinished sync.Cond
	// At most one sync runs, so startedCount is finishedCount or finishedCount+1.
	startedCount, finishedCount uint64
	failedCount                 uint64
	lastFailure                 error
}

func newShardFile(file File) *shardFile {
	opened := &shardFile{File: file}
	opened.syncFinished.L = &opened.mutex
	return opened
}

// commitChange runs change and returns nil once its effects are durable. Concurrent calls share syncs.
func (file *shardFile) commitChange(change func() error) error {
	initialFailedCount, err := file.applyChange(change)
	if err != nil {
		return err
	}
	return file.waitForSync(initialFailedCount)
}

// applyChange runs change, and returns the argument for waitForSync.
func (file *shardFile) applyChange(change func() error) (initialFailedCount uint64, err error) {
	file.changeMutex.Lock()
	defer file.changeMutex.Unlock()
	initialFailedCount = file.getFailedCount()
	return initialFailedCount, change()
}

func (file *shardFile) getFailedCount() uint64 {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return file.failedCount
}

func (file *shardFile) waitForSync(initialFailedCount uint64) error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for requiredCount := file.startedCount + 1; file.finishedCount < requiredCount; {
		if file.startedCount > file.finishedCount {
			file.syncFinished.Wait()
		} else {
			file.runSyncLocked()
		}
	}
	if file.failedCount != initialFailedCount {
		return fmt.Errorf("sync failed: %w", file.lastFailure)
	}
	return nil
}

// runSyncLocked releases mutex during the system call.
func (file *shardFile) runSyncLocked() {
	file.startedCount++
	file.mutex.Unlock()
	err := file.Sync()
	if err != nil {
		// The cache may now hold clean pages that differ from the disk.
		file.DropCache(0, 0)
	}
	file.mutex.Lock()
	if err != nil {
		file.failedCount, file.lastFailure = file.failedCount+1, err
	}
	file.finishedCount++
	file.syncFinished.Broadcast()
}
