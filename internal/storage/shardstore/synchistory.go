package shardstore

import (
	"errors"
	"sync"
)

var errDirectorySyncFailed = errors.New("a sync of the shard directory has failed since the file was created")

// syncHistory is a Directory that counts its syncs, so that a change needs none of its own if another has covered it.
type syncHistory struct {
	Directory

	mutex    sync.Mutex
	position syncPosition
	// lastSuccessful is the highest value of position.startedCount with which a successful sync has started.
	lastSuccessful uint64
}

// syncPosition is a point in time, relative to the syncs of a directory.
type syncPosition struct{ startedCount, failedCount uint64 }

func (history *syncHistory) Sync() error {
	history.mutex.Lock()
	history.position.startedCount++
	number := history.position.startedCount
	history.mutex.Unlock()
	err := history.Directory.Sync()
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if err != nil {
		history.position.failedCount++
		return err
	}
	history.lastSuccessful = max(history.lastSuccessful, number)
	return nil
}

func (history *syncHistory) getPosition() syncPosition {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	return history.position
}

// syncChangesBefore returns nil once a sync that started after position has succeeded, unless any has failed since.
func (history *syncHistory) syncChangesBefore(position syncPosition) error {
	history.mutex.Lock()
	isCovered := history.lastSuccessful > position.startedCount
	history.mutex.Unlock()
	if !isCovered {
		if err := history.Sync(); err != nil {
			return err
		}
	}
	if history.getPosition().failedCount != position.failedCount {
		return errDirectorySyncFailed
	}
	return nil
}
