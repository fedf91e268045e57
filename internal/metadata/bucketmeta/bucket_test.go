package bucketmeta

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// storeUnindexedBuckets writes only bucketTable, and returns the buckets as a listing has them.
func storeUnindexedBuckets(f *fixture, owner string, bucketCount int) []Bucket {
	buckets := make([]Bucket, bucketCount)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		for index := range buckets {
			name := fmt.Sprintf("%s-%05d", owner, index)
			buckets[index].Name = name
			bucketTable.Put(transaction, []byte(name), Bucket{Name: name, Owner: owner})
		}
		return nil
	})
	return buckets
}

func TestBucketListReadsOnlyRecordsOfOwner(t *testing.T) {
	f := newFixture(t)
	// One owner's name is a prefix of the other's.
	expected := map[string][]Bucket{
		"a":  storeUnindexedBuckets(f, "a", 2),
		"ab": storeUnindexedBuckets(f, "ab", 2*table.PageSize),
	}
	for owner := range expected {
		buckets, err := serveIndexedView(listBuckets)(t.Context(), f.leader, tablet.RequestID{}, owner)
		require.NoError(t, err)
		require.Equal(t, expected[owner], buckets)
	}
	_, readCounts := countReads(f, listBuckets, "a")
	require.Equal(t, map[byte]int{byte(bucketNameTable): 1, byte(ownerTable): 2}, readCounts)
}

func TestBucketCountIsLimitedPerOwner(t *testing.T) {
	f := newFixture(t)
	storeUnindexedBuckets(f, "full", maxBucketCount-1)
	last, excess := Bucket{Name: "last", Owner: "full"}, Bucket{Name: "excess", Owner: "full"}
	require.NoError(t, f.createBucket(last))
	require.ErrorIs(t, f.createBucket(excess), ErrTooManyBuckets)
	require.ErrorIs(t, f.createBucket(last), ErrBucketExists)
	require.NoError(t, f.createBucket(Bucket{Name: "other", Owner: "other"}))

	last, err := runUpdate(f, ApplyDeletionStep, DeletionRequest{last, BeginDeletion})
	require.NoError(t, err)
	require.NoError(t, applyUpdate(f, ApplyDeletionStep, DeletionRequest{last, FinishDeletion}))
	require.NoError(t, f.createBucket(excess))
}

func TestBucketCreationReadsNoOtherBuckets(t *testing.T) {
	f := newFixture(t)
	storeUnindexedBuckets(f, "owner", 50)
	require.NoError(t, f.createBucket(Bucket{Name: "first", Owner: "owner"}))
	bucketCount, readCounts := countReads(f, countBuckets, "owner")
	require.Equal(t, 51, bucketCount)
	require.Equal(t, map[byte]int{byte(bucketCountTable): 1}, readCounts)
}

func TestDeletionBeforeFirstCountKeepsCountExact(t *testing.T) {
	f := newFixture(t)
	buckets := storeUnindexedBuckets(f, "owner", 3)
	deleted, err := runUpdate(f, ApplyDeletionStep, DeletionRequest{Bucket{Name: buckets[0].Name}, BeginDeletion})
	require.NoError(t, err)
	require.NoError(t, applyUpdate(f, ApplyDeletionStep, DeletionRequest{deleted, FinishDeletion}))
	created := Bucket{Name: "created", Owner: "owner"}
	require.NoError(t, f.createBucket(created))
	require.ErrorIs(t, f.createBucket(created), ErrBucketExists)
	bucketCount, _ := countReads(f, countBuckets, "owner")
	require.Equal(t, 3, bucketCount)
}

// The lifecycle rules of 64 buckets can exceed the size limit of a response.
func TestBucketListOmitsConfigurations(t *testing.T) {
	f := newFixture(t)
	require.NoError(
		t,
		f.createBucket(
			Bucket{Name: "name", Owner: "customer", Configuration: Configuration{Lifecycle: lifecycle.Rules{{ID: "rule"}}}},
		),
	)
	buckets, err := runView(f, listBuckets, "customer")
	require.NoError(t, err)
	require.Len(t, buckets, 1)
	require.WithinDuration(t, time.Now(), buckets[0].CreatedAt, time.Minute)
	require.Equal(t, Bucket{Name: "name", CreatedAt: buckets[0].CreatedAt}, buckets[0])
}

func TestDeletionDoesNotAffectRecreatedBucket(t *testing.T) {
	f := newFixture(t)
	original, recreated := Bucket{Name: "name", ID: BucketID{1}}, Bucket{Name: "name", ID: BucketID{2}}
	require.NoError(t, f.createBucket(original))
	require.ErrorIs(t, f.createBucket(recreated), ErrBucketExists)
	original, err := runUpdate(f, ApplyDeletionStep, DeletionRequest{original, BeginDeletion})
	require.NoError(t, err)
	require.NoError(t, applyUpdate(f, ApplyDeletionStep, DeletionRequest{original, FinishDeletion}))
	require.NoError(t, f.createBucket(recreated))
	require.NoError(t, applyUpdate(f, ApplyDeletionStep, DeletionRequest{recreated, BeginDeletion}))
	require.ErrorIs(t, applyUpdate(f, ApplyDeletionStep, DeletionRequest{original, FinishDeletion}), ErrNoSuchBucket)
}

func TestSelectionOfUnpublishedBucketsReadsOnlyTheirRecords(t *testing.T) {
	f := newFixture(t)
	storeUnindexedBuckets(f, "other", 2*table.PageSize)
	unindexed, deleted := Bucket{Name: "unindexed", ID: BucketID{1}}, Bucket{Name: "deleted", ID: BucketID{2}}
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		bucketTable.Put(transaction, []byte(unindexed.Name), unindexed)
		// Records format 3 has only this index.
		ownerTable.Put(transaction, nil, time.Now())
		return nil
	})
	ids := []BucketID{unindexed.ID, deleted.ID, {3}}
	selected, err := serveIndexedView(selectUnpublishedBuckets)(t.Context(), f.leader, tablet.RequestID{}, ids)
	require.NoError(t, err)
	require.Equal(t, ids[1:], selected)

	require.NoError(t, f.createBucket(deleted))
	selected, readCounts := countReads(f, selectUnpublishedBuckets, ids)
	require.Equal(t, ids[2:], selected)
	require.Equal(t, map[byte]int{byte(bucketNameTable): 1 + len(ids)}, readCounts)

	deleted, err = runUpdate(f, ApplyDeletionStep, DeletionRequest{deleted, BeginDeletion})
	require.NoError(t, err)
	require.NoError(t, applyUpdate(f, ApplyDeletionStep, DeletionRequest{deleted, FinishDeletion}))
	selected, _ = countReads(f, selectUnpublishedBuckets, ids)
	require.Equal(t, ids[1:], selected)
}

// F1005.
func TestConcurrentDeletionsOfOneOwnerDoNotConflict(t *testing.T) {
	f := newFixture(t)
	buckets := storeUnindexedBuckets(f, "owner", 50)
	require.NoError(t, f.createBucket(Bucket{Name: "counted", Owner: "owner"}))
	var attemptCount atomic.Int64
	var deletions sync.WaitGroup
	for _, bucket := range buckets {
		deletions.Go(func() {
			bucket, err := runUpdate(f, ApplyDeletionStep, DeletionRequest{bucket, BeginDeletion})
			assert.NoError(t, err)
			request := DeletionRequest{bucket, FinishDeletion}
			_, err = tablet.Update(t.Context(), f.leader, tablet.RequestID{}, request.getLockKey(),
				func(transaction *tablet.Transaction) (Bucket, error) {
					attemptCount.Add(1)
					return ApplyDeletionStep(transaction, request)
				})
			assert.NoError(t, err)
		})
	}
	deletions.Wait()
	require.EqualValues(t, len(buckets), attemptCount.Load())
}
