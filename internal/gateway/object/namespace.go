package object

import (
	"context"
	"maps"
	"slices"

	"restripe/internal/gateway/bucketcache"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

// DeleteMarkerError is the failure of a read that has found a delete marker.
type DeleteMarkerError struct {
	error
	Marker metadata.Object
}

func (e DeleteMarkerError) Unwrap() error { return e.error }

// HeadObject returns a version of a key, or the current version if versionID is empty.
func (store *Store) HeadObject(
	ctx context.Context, bucketName, key string, versionID metadata.VersionID,
) (metadata.Object, error) {
	version, _, err := store.HeadObjectParts(ctx, bucketName, key, versionID, metadata.PartSelection{})
	return version, err
}

// HeadObjectParts is HeadObject that also returns the selected parts of a multipart version, from the same snapshot.
func (store *Store) HeadObjectParts(
	ctx context.Context, bucketName, key string, versionID metadata.VersionID, selection metadata.PartSelection,
) (metadata.Object, []metadata.Part, error) {
	response, err := bucketcache.WithBucket(
		ctx,
		store.buckets,
		bucketName,
		func(bucket bucketmeta.Bucket) (metadata.GetResponse, error) {
			request := metadata.GetRequest{
				ObjectAddress: metadata.ObjectAddress{Bucket: bucket.ID, Key: key},
				VersionID:     versionID,
				Parts:         selection,
			}
			return store.lookUpObject(ctx, bucket, request)
		},
	)
	return response.Object, response.Parts, err
}

func (store *Store) lookUpObject(
	ctx context.Context, bucket bucketmeta.Bucket, request metadata.GetRequest,
) (metadata.GetResponse, error) {
	response, err := store.lookUpContent(ctx, bucket.SelectTablet(request.Key), request)
	if err != nil {
		err = store.buckets.ResolveClosedMarker(
			ctx, bucket, tabletcall.ClassifyError(err), metadata.NewMissingError(request.Key, request.VersionID))
	} else if response.Object.IsDeleteMarker {
		err = DeleteMarkerError{metadata.NewMarkerError(request.Key, request.VersionID), response.Object}
	}
	return response, err
}

// ChangeAttribute changes the tags, retention or legal hold of a version, and returns its ID unless the bucket is
// unversioned.
func (store *Store) ChangeAttribute(
	ctx context.Context, bucketName, key string, versionID metadata.VersionID, change metadata.AttributeChange,
) (metadata.VersionID, error) {
	return bucketcache.WithBucket(
		ctx,
		store.buckets,
		bucketName,
		func(bucket bucketmeta.Bucket) (metadata.VersionID, error) {
			request := metadata.AttributeRequest{
				ObjectAddress:   metadata.ObjectAddress{Bucket: bucket.ID, Key: key},
				VersionID:       versionID,
				AttributeChange: change,
			}
			changedID, err := tabletcall.Invoke(ctx, store.cluster, metadata.ChangeAttribute, bucket.SelectTablet(key), request)
			return changedID, store.buckets.ResolveClosedMarker(ctx, bucket, err, metadata.NewMissingError(key, versionID))
		},
	)
}

// DeleteResult is the outcome of one target of DeleteObjects.
type DeleteResult struct {
	// Marker is the ID of the delete marker that was added or removed, if any.
	Marker metadata.VersionID
	Err    error
}

// DeleteObjects deletes targets in their order within each tablet, and returns the result of each.
func (store *Store) DeleteObjects(
	ctx context.Context, bucketName string, targets []metadata.DeleteTarget,
) ([]DeleteResult, error) {
	for _, target := range targets {
		if err := store.admitOrigin(ctx, bucketName, target.Origin); err != nil {
			return nil, err
		}
		store.applyFormatLevel(target.Origin)
	}
	// A retry must not delete a key again, because it may have been written in between.
	isFinished, results := make([]bool, len(targets)), make([]DeleteResult, len(targets))
	return bucketcache.WithBucket(ctx, store.buckets, bucketName, func(bucket bucketmeta.Bucket) ([]DeleteResult, error) {
		indexesByTablet := map[tablet.ID][]int{}
		for index, target := range targets {
			if id := bucket.SelectTablet(target.Key); !isFinished[index] {
				indexesByTablet[id] = append(indexesByTablet[id], index)
			}
		}
		return results, tabletcall.RunOnTablets(slices.Collect(maps.Keys(indexesByTablet)), func(_ int, id tablet.ID) error {
			// The later batches share the failure of an earlier one, so that each does not wait for a lost tablet again.
			var err error
			for indexes := range slices.Chunk(indexesByTablet[id], metadata.MaxDeleteTargetCount) {
				request := metadata.DeleteRequest{Bucket: bucket.ID}
				for _, index := range indexes {
					request.Targets = append(request.Targets, targets[index])
				}
				var outcomes []metadata.DeleteOutcome
				if err == nil {
					outcomes, err = store.deleteBatch(ctx, bucket, id, request)
				}
				if bucketcache.IsBucketError(err) {
					return err
				}
				for position, index := range indexes {
					isFinished[index], results[index].Err = true, err
					if err == nil {
						results[index] = DeleteResult{outcomes[position].Marker, outcomes[position].Error.DecodeError()}
					}
				}
			}
			return nil
		})
	})
}

func (store *Store) deleteBatch(
	ctx context.Context, bucket bucketmeta.Bucket, id tablet.ID, request metadata.DeleteRequest,
) ([]metadata.DeleteOutcome, error) {
	response, err := tabletcall.Invoke(ctx, store.cluster, metadata.DeleteObjects, id, request)
	if err == nil && response.IsClosed {
		err = store.buckets.ConfirmBucket(ctx, bucket)
	}
	return response.Outcomes, err
}
