package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// commitProbe returns the log index of a new commit.
func (f *fixture) commitProbe() uint64 {
	const probeTable table.Table[Empty] = 0xff
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		probeTable.Put(transaction, nil, Empty{})
		return nil
	})
	index, err := runView(f, probeTable.GetVersion, nil)
	require.NoError(f.t, err)
	return index
}

func (f *fixture) countCommits(action func()) int {
	firstIndex := f.commitProbe()
	action()
	return int(f.commitProbe() - firstIndex - 1)
}

func TestSelectionOfUnpublishedBucketsReadsOnlyTheirRecords(t *testing.T) {
	f := newFixture(t)
	f.storeUnindexedBuckets("other", 2*collectionBatchSize)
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

	deleted, err = runUpdate(f, advanceDeletion, DeletionRequest{deleted, BeginDeletion})
	require.NoError(t, err)
	require.NoError(t, applyUpdate(f, advanceDeletion, DeletionRequest{deleted, FinishDeletion}))
	selected, _ = countReads(f, selectUnpublishedBuckets, ids)
	require.Equal(t, ids[1:], selected)
}

func TestRepeatedChangeStepCommitsNothing(t *testing.T) {
	f := newFixture(t)
	for index, step := range []struct {
		action              MarkerAction
		epoch               uint64
		expectedCommitCount int
	}{
		{FreezeMarker, 1, 1}, {FreezeMarker, 1, 0}, {ConfigureMarker, 1, 1}, {ConfigureMarker, 1, 0},
		{FreezeMarker, 1, 0}, {FreezeMarker, 2, 1}, {ConfigureMarker, 1, 0}, {ConfigureMarker, 2, 1},
	} {
		request := MarkerRequest{Bucket: f.bucket, Name: "name", Action: step.action, ConfigurationEpoch: step.epoch}
		commitCount := f.countCommits(func() {
			_, err := serveUpdateMarker(t.Context(), f.leader, tablet.RequestID{}, request)
			require.NoError(t, err)
		})
		require.Equal(t, step.expectedCommitCount, commitCount, "step %d", index)
	}
}

func TestLifecyclePassWithoutDueRecordsCommitsOnce(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(Configuration{Lifecycle: lifecycle.Rules{expireAfterOneDay}})
	for index := range collectionBatchSize + 1 {
		f.requireVersion(fmt.Sprint("key", index), Object{ModifiedAt: time.Now().AddDate(0, 0, 5)})
	}
	now := time.Now()
	runPass := func() { require.NoError(t, ApplyLifecycle(t.Context(), f.leader, func() time.Time { return now })) }
	require.Equal(t, 1, f.countCommits(runPass))
	require.Zero(t, f.countCommits(runPass))
}
