package bucketmeta

import (
	"context"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// maxBucketCount is the limit per owner, and S3's default quota per account.
const maxBucketCount = 10_000

// ErrTooManyBuckets means that the owner of a new bucket has maxBucketCount buckets.
const ErrTooManyBuckets errkind.Kind = "too many buckets"

func newOwnerPrefix(owner string) []byte {
	return append(table.AppendInteger(nil, len(owner)), owner...)
}

func (bucket Bucket) getOwnerKey() []byte {
	return append(newOwnerPrefix(bucket.Owner), bucket.Name...)
}

func listBuckets(reader tablet.Reader, owner string) (buckets []Bucket, err error) {
	if err := requireBucketIndexes(reader); err != nil {
		return nil, err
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
		return ErrTooManyBuckets.Errorf(
			"customer %q has %d buckets, and the maximum is %d",
			owner,
			bucketCount,
			maxBucketCount,
		)
	}
	bucketCountTable.Put(transaction, []byte(owner), bucketCount+1)
	return nil
}

func rewriteBucketCount(transaction *tablet.Transaction, owner string) error {
	bucketCount, err := countBuckets(transaction, owner)
	if err == nil {
		bucketCountTable.Put(transaction, []byte(owner), bucketCount)
	}
	return err
}

// decrementBucketCount leaves an absent count absent, because the index may be incomplete.
func decrementBucketCount(transaction *tablet.Transaction, owner string) error {
	bucketCount, exists, err := bucketCountTable.Get(transaction, []byte(owner))
	if exists {
		bucketCountTable.Put(transaction, []byte(owner), bucketCount-1)
	}
	return err
}

// ServeCreateBucket serializes the creations of one owner, which conflict on that owner's bucket count.
func ServeCreateBucket(
	ctx context.Context,
	leader *tablet.Leader,
	id tablet.RequestID,
	bucket Bucket,
) (struct{}, error) {
	return runWithBucketIndexes(ctx, leader, func() (struct{}, error) {
		lockKey := bucket.getOwnerLockKey()
		return tablet.Update(ctx, leader, id, lockKey, func(transaction *tablet.Transaction) (struct{}, error) {
			return withSpaceCheck(createBucket)(transaction, bucket)
		})
	})
}

// Methods of the root tablet that make the collection of markers safe. A marker without a bucket may belong
// to a creation in progress. Advancing the creation epoch makes every such creation fail, so a bucket that is
// still unpublished afterwards will never be published.
const (
	GetCreationEpoch     tablet.Method[struct{}, uint64]       = "metadata.GetCreationEpoch"
	AdvanceCreationEpoch tablet.Method[EpochRequest, struct{}] = "metadata.AdvanceCreationEpoch"
	SelectUnpublished    tablet.Method[[]BucketID, []BucketID] = "metadata.SelectUnpublished"
)

// EpochRequest has no content.
type EpochRequest struct{}

func (EpochRequest) getLockKey() string { return "creation epoch" }

func getCreationEpoch(reader tablet.Reader, _ struct{}) (uint64, error) {
	epoch, _, err := creationEpochTable.Get(reader, nil)
	return epoch, err
}

func incrementCreationEpoch(transaction *tablet.Transaction, _ EpochRequest) (struct{}, error) {
	epoch, err := getCreationEpoch(transaction, struct{}{})
	creationEpochTable.Put(transaction, nil, epoch+1)
	return struct{}{}, err
}

func selectUnpublishedBuckets(reader tablet.Reader, ids []BucketID) (unpublished []BucketID, err error) {
	if err := requireBucketIndexes(reader); err != nil {
		return nil, err
	}
	for _, id := range ids {
		version, err := bucketNameTable.GetVersion(reader, id[:])
		if err != nil {
			return nil, err
		}
		if version == 0 {
			unpublished = append(unpublished, id)
		}
	}
	return unpublished, nil
}
