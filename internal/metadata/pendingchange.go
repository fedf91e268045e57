package metadata

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

const markerConcurrency = 32

// FinishChange returns once the configuration in bucket, a record that the root has returned, has taken effect.
func FinishChange(ctx context.Context, router *routing.Router, bucket bucketmeta.Bucket) error {
	if !bucket.IsChanging {
		return nil
	}
	for _, action := range []MarkerAction{FreezeMarker, ConfigureMarker} {
		if err := UpdateMarkers(ctx, router, bucket, action); err != nil {
			return err
		}
	}
	_, err := bucketmeta.EndChange.Call(
		ctx,
		router,
		RootTablet,
		bucketmeta.Bucket{Name: bucket.Name, ID: bucket.ID, ConfigurationEpoch: bucket.ConfigurationEpoch},
	)
	return err
}

// UpdateMarkers applies action in every tablet of bucket, and returns the first error after all calls have ended.
func UpdateMarkers(ctx context.Context, router *routing.Router, bucket bucketmeta.Bucket, action MarkerAction) error {
	request := MarkerRequest{
		Bucket: bucket.ID, Action: action, DeletionEpoch: bucket.DeletionEpoch,
		Name: bucket.Name, Configuration: bucket.Configuration, ConfigurationEpoch: bucket.ConfigurationEpoch,
	}
	var calls errgroup.Group
	calls.SetLimit(markerConcurrency)
	for _, id := range bucket.Tablets {
		calls.Go(func() error {
			_, err := UpdateMarker.Call(ctx, router, id, request)
			return err
		})
	}
	return calls.Wait()
}

// pendingChangeInterval is how long the root's leader leaves a change to the gateway that has begun it.
const pendingChangeInterval = time.Second

// FinishAbandonedChanges runs on the root's leader until ctx ends. It finishes the changes of bucket configurations
// whose gateway has stopped, so that none takes effect much later. They cannot be undone, because some tablets may have
// them already.
func FinishAbandonedChanges(ctx context.Context, leader *tablet.Leader, router *routing.Router) {
	var previousVersions map[string]uint64
	clock.RunPeriodically(
		ctx,
		"finish changes of bucket configurations",
		pendingChangeInterval,
		func(ctx context.Context) error {
			versions, err := bucketmeta.ListPendingChanges(ctx, leader)
			var changes errgroup.Group
			changes.SetLimit(markerConcurrency)
			for name, version := range versions {
				if version == previousVersions[name] {
					changes.Go(func() error { return finishChangeByName(ctx, router, name) })
				}
			}
			previousVersions = versions
			return errors.Join(err, changes.Wait())
		},
	)
}

func finishChangeByName(ctx context.Context, router *routing.Router, name string) error {
	bucket, err := bucketmeta.GetBucket.Call(ctx, router, RootTablet, name)
	if err != nil {
		return err
	}
	return FinishChange(ctx, router, bucket)
}
