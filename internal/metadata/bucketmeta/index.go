package bucketmeta

import (
	"cmp"
	"context"
	"errors"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// The indexes of bucketTable are bucketNameTable, ownerTable and pendingChangeTable. Older records formats lack some of
// them, so their readers call requireBucketIndexes within runWithBucketIndexes.

// errBucketIndexesIncomplete has no errkind, so that it is never stored as the outcome of a request.
var errBucketIndexesIncomplete = errors.New("the indexes of the buckets are incomplete")

func indexBucket(transaction *tablet.Transaction, bucket Bucket) {
	bucketNameTable.Put(transaction, bucket.ID[:], bucket.Name)
	ownerTable.Put(transaction, bucket.getOwnerKey(), bucket.CreatedAt)
	if bucket.IsChanging {
		pendingChangeTable.Put(transaction, []byte(bucket.Name), struct{}{})
	} else {
		pendingChangeTable.Delete(transaction, []byte(bucket.Name))
	}
}

func unindexBucket(transaction *tablet.Transaction, bucket Bucket) error {
	bucketNameTable.Delete(transaction, bucket.ID[:])
	ownerTable.Delete(transaction, bucket.getOwnerKey())
	pendingChangeTable.Delete(transaction, []byte(bucket.Name))
	return decrementBucketCount(transaction, bucket.Owner)
}

func requireBucketIndexes(reader tablet.Reader) error {
	if version, err := bucketNameTable.GetVersion(reader, nil); version == 0 {
		return cmp.Or(err, errBucketIndexesIncomplete)
	}
	return nil
}

// buildBucketIndexes may be interrupted, or run concurrently with itself, because every change of a bucket maintains
// the indexes meanwhile.
func buildBucketIndexes(ctx context.Context, leader *tablet.Leader) error {
	err := table.ScanPages(ctx, leader, bucketTable, func(rows []table.Row[Bucket]) (bool, error) {
		return true, tablet.UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
			for _, row := range rows {
				// The bucket may have been deleted or created again since the scan.
				bucket, exists, err := bucketTable.Get(transaction, row.Key)
				if err != nil {
					return err
				}
				if exists {
					indexBucket(transaction, bucket)
				}
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return tablet.UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
		bucketNameTable.Put(transaction, nil, "")
		return nil
	})
}

// runWithBucketIndexes builds the indexes and repeats operation if that has found them incomplete.
func runWithBucketIndexes[Response any](
	ctx context.Context, leader *tablet.Leader, operation func() (Response, error),
) (Response, error) {
	response, err := operation()
	if !errors.Is(err, errBucketIndexesIncomplete) {
		return response, err
	}
	if err := buildBucketIndexes(ctx, leader); err != nil {
		return response, err
	}
	return operation()
}

// serveIndexedView returns the handler of a linearizable read that calls requireBucketIndexes.
func serveIndexedView[Request, Response any](
	read func(tablet.Reader, Request) (Response, error),
) func(context.Context, *tablet.Leader, tablet.RequestID, Request) (Response, error) {
	return func(ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, request Request) (Response, error) {
		return runWithBucketIndexes(ctx, leader, func() (Response, error) {
			return tablet.View(ctx, leader, func(reader tablet.Reader) (Response, error) { return read(reader, request) })
		})
	}
}

// ListPendingChanges returns the buckets that have IsChanging set, by name, each with a version that identifies the
// change.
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
	return versions, pendingChangeTable.Scan(reader, table.Span{}, func(row table.Row[struct{}]) (bool, error) {
		versions[string(row.Key)] = row.Version
		return true, nil
	})
}
