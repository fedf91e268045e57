package bucketcache

import (
	"context"
	"fmt"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata/bucketmeta"
)

const (
	// The interval between two polls of a directory is a quarter of the time waited so far, within these bounds.
	minDirectoryPollInterval = 2 * time.Millisecond
	maxDirectoryPollInterval = 100 * time.Millisecond
	// directoryTimeout covers an election in each of the three tablets that a batch involves.
	directoryTimeout = 30 * time.Second
)

// waitForDirectory returns the record that follows stale, by which a request has reached a tablet that does not own its
// key. The root ends each batch of a transfer with a new version. All requests that wait for it share one poll.
// firstRefusalAt bounds the wait for a stuck batch while those of other transfers end.
func (cache *Cache) waitForDirectory(
	ctx context.Context, stale bucketmeta.Bucket, firstRefusalAt time.Time,
) (bucketmeta.Bucket, error) {
	if time.Since(firstRefusalAt) > 2*directoryTimeout {
		return stale, newStuckTransferError(stale)
	}
	for {
		if cached, err := cache.GetBucket(ctx, stale.Name); err != nil || hasLaterDirectory(cached, stale) {
			return cached, err
		}
		key := fmt.Sprintf("%x/%d", stale.ID, stale.Directory.Version)
		err := cache.directoryPolls.runShared(ctx, key, func(ctx context.Context) error {
			return cache.pollDirectory(ctx, stale)
		})
		if err != nil {
			return stale, tabletcall.ClassifyError(err)
		}
	}
}

// pollDirectory leaves the later record in the cache.
func (cache *Cache) pollDirectory(ctx context.Context, stale bucketmeta.Bucket) error {
	for startedAt := time.Now(); time.Since(startedAt) < directoryTimeout; {
		if bucket, err := cache.FetchBucket(ctx, stale.Name); err != nil || hasLaterDirectory(bucket, stale) {
			return err
		}
		interval := min(max(time.Since(startedAt)/4, minDirectoryPollInterval), maxDirectoryPollInterval)
		if err := clock.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return newStuckTransferError(stale)
}

func newStuckTransferError(bucket bucketmeta.Bucket) error {
	return errkind.Unavailable.Errorf(
		"a transfer of keys of bucket %q has made no progress for %s", bucket.Name, directoryTimeout)
}

func hasLaterDirectory(bucket, stale bucketmeta.Bucket) bool {
	return bucket.ID != stale.ID || bucket.Directory.Version > stale.Directory.Version
}
