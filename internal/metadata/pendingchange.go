package metadata

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// pendingChangeInterval is how long the root's leader leaves a change to the gateway that has begun it.
const pendingChangeInterval = time.Second

// FinishAbandonedChanges runs on the root's leader until ctx ends. It finishes the changes of bucket configurations whose
// gateway has stopped, so that none takes effect much later. They cannot be undone, because some tablets may have them already.
func FinishAbandonedChanges(ctx context.Context, leader *tablet.Leader, router *tablet.Router) {
	isIndexComplete := false
	var previousVersions map[string]uint64
	clock.RunPeriodically(ctx, "finish changes of bucket configurations", pendingChangeInterval, func(ctx context.Context) error {
		if !isIndexComplete {
			if err := indexPendingChanges(ctx, leader); err != nil {
				return err
			}
			isIndexComplete = true
		}
		versions, err := tablet.ViewUnconfirmed(leader, listPendingChanges)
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

// listPendingChanges returns the version of each record of pendingChangeTable, by bucket name.
func listPendingChanges(reader tablet.Reader) (map[string]uint64, error) {
	versions := map[string]uint64{}
	return versions, pendingChangeTable.Scan(reader, table.Span{}, func(row table.Row[Empty]) (bool, error) {
		versions[string(row.Key)] = row.Version
		return true, nil
	})
}

// indexPendingChanges covers the records of formats 1 and 2, which have no pendingChangeTable.
func indexPendingChanges(ctx context.Context, leader *tablet.Leader) error {
	return scanPages(ctx, leader, bucketTable, func(rows []table.Row[Bucket]) (bool, error) {
		for _, row := range rows {
			if !row.Record.IsChanging {
				continue
			}
			err := UpdateLocally(ctx, leader, row.Record.getLockKey(), func(transaction *tablet.Transaction) error {
				bucket, _, err := bucketTable.Get(transaction, row.Key)
				if bucket.IsChanging {
					pendingChangeTable.Put(transaction, row.Key, Empty{})
				}
				return err
			})
			if err != nil {
				return false, err
			}
		}
		return true, nil
	})
}
