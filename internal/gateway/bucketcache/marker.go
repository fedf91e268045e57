package bucketcache

import (
	"context"
	"fmt"

	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// UpdateMarkers applies action to the marker of bucket in each of its tablets.
func (cache *Cache) UpdateMarkers(ctx context.Context, bucket bucketmeta.Bucket, action metadata.MarkerAction) error {
	return tabletcall.ClassifyError(metadata.UpdateMarkers(ctx, cache.cluster.Router, bucket, action))
}

// AdvanceDeletion records step at the root, and returns the new record.
func (cache *Cache) AdvanceDeletion(
	ctx context.Context, bucket bucketmeta.Bucket, step bucketmeta.DeletionStep,
) (bucketmeta.Bucket, error) {
	return tabletcall.Invoke(
		ctx,
		cache.cluster,
		bucketmeta.AdvanceDeletion,
		metadata.RootTablet,
		bucketmeta.DeletionRequest{Bucket: bucket, Step: step},
	)
}

// CancelDeletion reopens the markers only after the root has made the deletion unable to finish.
func (cache *Cache) CancelDeletion(ctx context.Context, bucket bucketmeta.Bucket) error {
	bucket, err := cache.AdvanceDeletion(ctx, bucket, bucketmeta.CancelDeletion)
	if err != nil {
		return err
	}
	return cache.UpdateMarkers(ctx, bucket, metadata.ReopenMarker)
}

// FinishChange makes its calls once for all requests that wait for the same change.
func (cache *Cache) FinishChange(ctx context.Context, bucket bucketmeta.Bucket) error {
	if !bucket.IsChanging {
		return nil
	}
	key := fmt.Sprintf("%x/%d", bucket.ID, bucket.ConfigurationEpoch)
	return tabletcall.ClassifyError(cache.changes.runShared(ctx, key, func(ctx context.Context) error {
		return metadata.FinishChange(ctx, cache.cluster.Router, bucket)
	}))
}
