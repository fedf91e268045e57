package shardservice

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

const (
	// minSlowErrorDuration separates a sector that the disk has retried from an error that is cheap to repeat.
	minSlowErrorDuration = 200 * time.Millisecond
	// slowErrorExpiry outlasts the backoff of a step, and ends the effect of an error that was transient.
	slowErrorExpiry = time.Hour
)

// errSlowReadError accompanies the error of a read that must not be repeated to locate the damage.
var errSlowReadError = errors.New("the disk was slow to report the error")

// slowErrorCache answers for the reads that have ended in a slow EIO. Their callers may have left, and a repetition
// would occupy the disk again, or make it count as hung.
type slowErrorCache struct {
	mutex   sync.RWMutex
	entries []slowError
}

type slowError struct {
	shard    shard.ID
	ranges   shard.Ranges
	err      error
	failedAt time.Time
}

func (entry slowError) isExpired() bool { return time.Since(entry.failedAt) >= slowErrorExpiry }

// runRead returns the error of read, and records it if it is a slow EIO.
func (cache *slowErrorCache) runRead(id shard.ID, ranges shard.Ranges, read func() error) error {
	startedAt := time.Now()
	err := read()
	if !errors.Is(err, syscall.EIO) || time.Since(startedAt) < minSlowErrorDuration {
		return err
	}
	err = fmt.Errorf("%w: %w", err, errSlowReadError)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.entries = append(slices.DeleteFunc(cache.entries, slowError.isExpired), slowError{id, slices.Clone(ranges), err, time.Now()})
	return err
}

// findError returns a recorded error that a read of ranges is likely to meet, or nil. A scrub judges whole shards, so
// it gets any error of id. Other reads of a single block get none: a reader that cannot do without the shard bisects
// down to those, and only the disk may decide that a block is lost.
func (cache *slowErrorCache) findError(class qos.Class, id shard.ID, ranges shard.Ranges) error {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	for _, entry := range cache.entries {
		if entry.shard == id && !entry.isExpired() &&
			(class == qos.ClassScrub || ranges.CountBlocks() > 1 && len(ranges.IntersectRanges(entry.ranges)) > 0) {
			return entry.err
		}
	}
	return nil
}
