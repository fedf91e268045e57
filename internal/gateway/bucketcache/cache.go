// Package bucketcache resolves bucket names for a gateway, and repeats an operation whose bucket record was stale.
//
// A cached record is only a hint: each tablet checks its marker of the bucket. No record of another customer is
// ever returned.
package bucketcache

import (
	"cmp"
	"context"
	"errors"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

const (
	// bucketCacheSize covers the 100,000 buckets of the largest site.
	bucketCacheSize = 1 << 17
	// MaxAttempts bounds the attempts of a request on one state of its bucket.
	MaxAttempts = 8
)

// Cache holds the bucket records of one gateway. It is safe for concurrent use.
type Cache struct {
	cluster *mapclient.Client
	records *lru.Cache[string, bucketmeta.Bucket]
	// noteRequest is called for each request that resolves a bucket.
	noteRequest func(context.Context)
	// changes has the configuration changes that this gateway is finishing.
	changes sharedCalls
	// directoryPolls has the calls of waitForDirectory.
	directoryPolls sharedCalls
}

// New returns an empty cache, whose GetBucket calls noteRequest.
func New(client *mapclient.Client, noteRequest func(context.Context)) *Cache {
	records, _ := lru.New[string, bucketmeta.Bucket](bucketCacheSize)
	return &Cache{cluster: client, records: records, noteRequest: noteRequest}
}

// EvictBucket drops the cached record of a bucket, if there is one.
func (cache *Cache) EvictBucket(name string) { cache.records.Remove(name) }

// EvictAfterOutages drops all records whenever the map has the gateway selfID up again, until ctx ends. No EvictBucket is
// sent to a gateway that is down.
func (cache *Cache) EvictAfterOutages(ctx context.Context, selfID topology.NodeID) {
	generation := cache.cluster.GetMap().Nodes[selfID].GetGeneration()
	for ctx.Err() == nil {
		current, changed := cache.cluster.WatchMap()
		if self := current.Nodes[selfID]; self.GetGeneration() != generation {
			generation = self.GetGeneration()
			cache.records.Purge()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// FetchBucket and GetBucket are the only sources of bucket records. They return only those of the customer in ctx.
func (cache *Cache) FetchBucket(ctx context.Context, name string) (bucketmeta.Bucket, error) {
	known, _ := cache.records.Peek(name)
	request := bucketmeta.RefreshRequest{Name: name, ID: known.ID, DirectoryVersion: known.Directory.Version}
	bucket, err := tabletcall.Invoke(ctx, cache.cluster, bucketmeta.RefreshBucket, metadata.RootTablet, request)
	if errors.Is(err, bucketmeta.ErrNoSuchBucket) {
		cache.records.Remove(name)
	}
	if err != nil {
		return bucket, err
	}
	if bucket.Tablets == nil {
		bucket.Tablets, bucket.Directory = known.Tablets, known.Directory
	}
	if _, err := cache.cluster.SyncMapToVersion(ctx, bucket.MapVersion); err != nil {
		return bucket, tabletcall.ClassifyError(err)
	}
	// A cached configuration could be stale, and its lifecycle rules can have 1 MiB. Each write confirms Encryption.
	cached := bucket
	cached.Configuration = bucketmeta.Configuration{Encryption: bucket.Configuration.Encryption}
	cache.records.Add(name, cached)
	if bucket.Owner != access.GetCustomer(ctx) {
		return bucketmeta.Bucket{}, access.ErrForeignBucket.Errorf("bucket %q belongs to another customer", name)
	}
	access.ConfirmBucket(ctx, name)
	return bucket, nil
}

// GetBucket may return a stale record, whose Configuration has only Encryption.
func (cache *Cache) GetBucket(ctx context.Context, name string) (bucketmeta.Bucket, error) {
	cache.noteRequest(ctx)
	if bucket, isCached := cache.records.Get(name); isCached && bucket.Owner == access.GetCustomer(ctx) {
		access.ConfirmBucket(ctx, name)
		return bucket, nil
	}
	return cache.FetchBucket(ctx, name)
}

// IsBucketError reports whether a tablet has refused a request because of the state of the bucket's marker.
func IsBucketError(err error) bool {
	return errors.Is(err, bucketmeta.ErrNoSuchBucket) || errors.Is(err, metadata.ErrBucketClosed) ||
		errors.Is(err, bucketmeta.ErrBucketFrozen) || errors.Is(err, metadata.ErrKeyMoved)
}

// WithBucket runs operation on the cached record of a bucket, and again if a tablet finds that record stale.
// An attempt that has lost to a transfer, a new deletion or a change of the configuration does not count.
func WithBucket[Result any](
	ctx context.Context, cache *Cache, name string, operation func(bucketmeta.Bucket) (Result, error),
) (result Result, err error) {
	bucket, err := cache.GetBucket(ctx, name)
	var movedAt time.Time
	for attempt := 0; err == nil; attempt++ {
		if attempt == MaxAttempts {
			return result, errkind.Unavailable.Errorf("a deletion or configuration change of bucket %q makes no progress", name)
		}
		result, err = operation(bucket)
		if errors.Is(err, metadata.ErrEncryptionChanged) {
			cache.records.Remove(name)
			return result, errkind.Unavailable.Errorf("%w", err)
		}
		if !IsBucketError(err) {
			return result, tabletcall.ClassifyError(err)
		}
		if errors.Is(err, metadata.ErrKeyMoved) {
			if movedAt.IsZero() {
				movedAt = time.Now()
			}
			bucket, err = cache.waitForDirectory(ctx, bucket, movedAt)
			attempt = 0
			continue
		}
		if errors.Is(err, metadata.ErrBucketClosed) {
			_ = cache.CancelDeletion(ctx, bucket)
		}
		previous, isFrozen := bucket, errors.Is(err, bucketmeta.ErrBucketFrozen)
		if bucket, err = cache.FetchBucket(ctx, name); err == nil && isFrozen {
			err = cache.FinishChange(ctx, bucket)
		}
		if bucket.ID != previous.ID || bucket.DeletionEpoch != previous.DeletionEpoch ||
			bucket.ConfigurationEpoch != previous.ConfigurationEpoch {
			attempt = 0
		}
	}
	return result, err
}

// ConfirmBucket fails with bucketmeta.ErrNoSuchBucket unless the bucket still exists. It then existed during all
// earlier calls, which validates the answers of tablets whose markers were closed.
func (cache *Cache) ConfirmBucket(ctx context.Context, bucket bucketmeta.Bucket) error {
	current, err := cache.FetchBucket(ctx, bucket.Name)
	if err == nil && current.ID != bucket.ID {
		err = bucketmeta.ErrNoSuchBucket.Errorf("bucket %q was deleted", bucket.Name)
	}
	return err
}

// ResolveClosedMarker replaces metadata.ErrBucketClosed with emptyErr, the outcome in a tablet without objects.
// A request that adds no object thereby leaves a deletion of its bucket running.
func (cache *Cache) ResolveClosedMarker(ctx context.Context, bucket bucketmeta.Bucket, err, emptyErr error) error {
	if !errors.Is(err, metadata.ErrBucketClosed) {
		return err
	}
	return cmp.Or(cache.ConfirmBucket(ctx, bucket), emptyErr)
}
