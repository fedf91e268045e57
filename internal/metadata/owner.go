package metadata

import (
	"cmp"
	"context"
	"errors"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// maxBucketCount is the limit per owner, and S3's default quota per account.
const maxBucketCount = 10_000

// ErrTooManyBuckets means that the owner of a new bucket has maxBucketCount buckets.
const ErrTooManyBuckets errkind.Kind = "too many buckets"

// errOwnerIndexIncomplete has no errkind, so that it is never stored as the outcome of a request.
var errOwnerIndexIncomplete = errors.New("the index of buckets by owner is incomplete")

func newOwnerPrefix(owner string) []byte {
	return append(table.AppendInteger(nil, len(owner)), owner...)
}

func (bucket Bucket) getOwnerKey() []byte {
	return append(newOwnerPrefix(bucket.Owner), bucket.Name...)
}

func indexBucket(transaction *tablet.Transaction, bucket Bucket) {
	ownerTable.Put(transaction, bucket.getOwnerKey(), bucket.CreatedAt)
}

func listBuckets(reader tablet.Reader, owner string) (buckets []Bucket, err error) {
	if version, err := ownerTable.GetVersion(reader, nil); version == 0 {
		return nil, cmp.Or(err, errOwnerIndexIncomplete)
	}
	prefix := newOwnerPrefix(owner)
	err = ownerTable.Scan(reader, table.Span{Prefix: prefix}, func(row table.Row[time.Time]) (bool, error) {
		buckets = append(buckets, Bucket{Name: string(row.Key[len(prefix):]), CreatedAt: row.Record})
		return true, nil
	})
	return buckets, err
}

// countBuckets scans the buckets of owner only if it has no stored count.
func countBuckets(reader tablet.Reader, owner string) (int, error) {
	bucketCount, exists, err := bucketCountTable.Get(reader, []byte(owner))
	if exists || err != nil {
		return bucketCount, err
	}
	buckets, err := listBuckets(reader, owner)
	return len(buckets), err
}

// incrementBucketCount must precede indexBucket for the new bucket.
func incrementBucketCount(transaction *tablet.Transaction, owner string) error {
	bucketCount, err := countBuckets(transaction, owner)
	if err != nil {
		return err
	}
	if bucketCount >= maxBucketCount {
		return ErrTooManyBuckets.Errorf("customer %q has %d buckets, and the maximum is %d", owner, bucketCount, maxBucketCount)
	}
	bucketCountTable.Put(transaction, []byte(owner), bucketCount+1)
	return nil
}

// unindexBucket leaves an absent count absent, because the index may be incomplete.
func unindexBucket(transaction *tablet.Transaction, bucket Bucket) error {
	ownerTable.Delete(transaction, bucket.getOwnerKey())
	bucketCount, exists, err := bucketCountTable.Get(transaction, []byte(bucket.Owner))
	if exists {
		bucketCountTable.Put(transaction, []byte(bucket.Owner), bucketCount-1)
	}
	return err
}

// buildOwnerIndex indexes the buckets of a root tablet or backup that has no ownerTable. Creations and deletions
// maintain the index meanwhile, so it may be interrupted, or run concurrently with itself.
func buildOwnerIndex(ctx context.Context, leader *tablet.Leader) error {
	err := scanPages(ctx, leader, bucketTable, func(rows []table.Row[Bucket]) (bool, error) {
		return true, UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
			for _, row := range rows {
				// The bucket may have been deleted or created again since the scan.
				if bucket, exists, err := bucketTable.Get(transaction, row.Key); err != nil {
					return err
				} else if exists {
					indexBucket(transaction, bucket)
				}
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
		ownerTable.Put(transaction, nil, transaction.GetTime())
		return nil
	})
}

// runWithOwnerIndex builds the index and repeats operation if that has found the index incomplete.
func runWithOwnerIndex[Response any](ctx context.Context, leader *tablet.Leader, operation func() (Response, error)) (Response, error) {
	response, err := operation()
	if !errors.Is(err, errOwnerIndexIncomplete) {
		return response, err
	}
	if err := buildOwnerIndex(ctx, leader); err != nil {
		return response, err
	}
	return operation()
}

func serveListBuckets(ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, owner string) ([]Bucket, error) {
	return runWithOwnerIndex(ctx, leader, func() ([]Bucket, error) {
		return tablet.View(ctx, leader, func(reader tablet.Reader) ([]Bucket, error) { return listBuckets(reader, owner) })
	})
}

// serveCreateBucket serializes the creations of one owner, which conflict on that owner's bucket count.
func serveCreateBucket(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, bucket Bucket) (Empty, error) {
	return runWithOwnerIndex(ctx, leader, func() (Empty, error) {
		return tablet.Update(ctx, leader, id, "owner "+bucket.Owner, func(transaction *tablet.Transaction) (Empty, error) {
			response, err := createBucket(transaction, bucket)
			return response, cmp.Or(err, admitWrites(transaction, bucket))
		})
	})
}
