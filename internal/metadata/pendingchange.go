package metadata

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/table"
)

// pendingChangeInterval is how long the root's leader leaves a change to the gateway that has begun it.
const pendingChangeInterval = time.Second

// FinishAbandonedChanges runs on the root's leader until ctx ends. It finishes the changes of bucket configurations whose
// gateway has stopped, so that none takes effect much later. They cannot be undone, because some tablets may have them already.
func FinishAbandonedChanges(ctx context.Context, leader *tablet.Leader, router *routing.Router) {
	var previousVersions map[string]uint64
	clock.RunPeriodically(ctx, "finish changes of bucket configurations", pendingChangeInterval, func(ctx context.Context) error {
		versions, err := ListPendingChanges(ctx, leader)
		var changes errgroup.Group
		changes.SetLimit(markerConcurrency)
		for name, version := range versions {
			if version == previousVersions[name] {
				changes.Go(func() error { return finishChangeByName(ctx, router, name) })
			}
		}
		previousVersions = versions
		return errors.Join(err, changes.Wait())
	})
}

// ListPendingChanges returns the buckets that have IsChanging set, by name, each with a version that identifies the change.
func ListPendingChanges(ctx context.Context, root *tablet.Leader) (map[string]uint64, error) {
	return runWithBucketIndexes(ctx, root, func() (map[string]uint64, error) {
		return tablet.ViewUnconfirmed(root, listPendingChanges)
	})
}

func listPendingChanges(reader tablet.Reader) (map[string]uint64, error) {
	if err := requireBucketIndexes(reader); err != nil {
		return nil, err
	}
	versions := map[string]uint64{}
	return versions, pendingChangeTable.Scan(reader, table.Span{}, func(row table.Row[Empty]) (bool, error) {
		versions[string(row.Key)] = row.Version
		return true, nil
	})
}

func finishChangeByName(ctx context.Context, router *routing.Router, name string) error {
	bucket, err := GetBucket.Call(ctx, router, RootTablet, name)
	if err != nil {
		return err
	}
	return FinishChange(ctx, router, bucket)
}
