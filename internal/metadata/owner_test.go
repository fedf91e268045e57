package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
)

func (f *fixture) createBucket(bucket Bucket) error {
	_, err := serveCreateBucket(f.t.Context(), f.leader, tablet.RequestID{}, bucket)
	return err
}

// storeUnindexedBuckets writes only bucketTable, and returns the buckets as a listing has them.
func (f *fixture) storeUnindexedBuckets(owner string, bucketCount int) []Bucket {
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
	expected := map[string][]Bucket{"a": f.storeUnindexedBuckets("a", 2), "ab": f.storeUnindexedBuckets("ab", 2*collectionBatchSize)}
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
	f.storeUnindexedBuckets("full", maxBucketCount-1)
	last, excess := Bucket{Name: "last", Owner: "full"}, Bucket{Name: "excess", Owner: "full"}
	require.NoError(t, f.createBucket(last))
	require.ErrorIs(t, f.createBucket(excess), ErrTooManyBuckets)
	require.ErrorIs(t, f.createBucket(last), ErrBucketExists)
	require.NoError(t, f.createBucket(Bucket{Name: "other", Owner: "other"}))

	last, err := runUpdate(f, advanceDeletion, DeletionRequest{last, BeginDeletion})
	require.NoError(t, err)
	require.NoError(t, applyUpdate(f, advanceDeletion, DeletionRequest{last, FinishDeletion}))
	require.NoError(t, f.createBucket(excess))
}

func TestBucketCreationReadsNoOtherBuckets(t *testing.T) {
	f := newFixture(t)
	f.storeUnindexedBuckets("owner", 50)
	require.NoError(t, f.createBucket(Bucket{Name: "first", Owner: "owner"}))
	bucketCount, readCounts := countReads(f, countBuckets, "owner")
	require.Equal(t, 51, bucketCount)
	require.Equal(t, map[byte]int{byte(bucketCountTable): 1}, readCounts)
}

func TestDeletionBeforeFirstCountKeepsCountExact(t *testing.T) {
	f := newFixture(t)
	buckets := f.storeUnindexedBuckets("owner", 3)
	deleted, err := runUpdate(f, advanceDeletion, DeletionRequest{Bucket{Name: buckets[0].Name}, BeginDeletion})
	require.NoError(t, err)
	require.NoError(t, applyUpdate(f, advanceDeletion, DeletionRequest{deleted, FinishDeletion}))
	created := Bucket{Name: "created", Owner: "owner"}
	require.NoError(t, f.createBucket(created))
	require.ErrorIs(t, f.createBucket(created), ErrBucketExists)
	bucketCount, _ := countReads(f, countBuckets, "owner")
	require.Equal(t, 3, bucketCount)
}
