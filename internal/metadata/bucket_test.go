package metadata

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func TestMarkerAdmitsWritesOnlyWhileOpen(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 1)
	require.ErrorIs(t, f.updateMarker(CloseMarker, 1), ErrBucketNotEmpty)
	f.deleteKeys("key")

	body := f.writeBody(f.newAddress("key"), BodyID{}, 10, 10)
	require.NoError(t, f.updateMarker(CloseMarker, 1))
	require.ErrorIs(t, f.commitBody(body), ErrBucketClosed)
	require.NoError(t, f.updateMarker(CreateMarker, 0))
	require.NoError(t, f.updateMarker(ReopenMarker, 0))
	require.ErrorIs(t, f.commitBody(body), ErrBucketClosed, "a late message reopened the marker")

	require.NoError(t, f.updateMarker(ReopenMarker, 1))
	require.ErrorIs(t, f.updateMarker(CloseMarker, 1), errkind.Conflict)
	require.NoError(t, f.commitBody(body))

	f.deleteKeys("key")
	require.NoError(t, f.updateMarker(RemoveMarker, 0))
	require.ErrorIs(t, f.updateMarker(ReopenMarker, 2), bucketmeta.ErrNoSuchBucket)
	require.ErrorIs(t, f.commitBody(f.writeBody(f.newAddress("key"), BodyID{}, 1)), bucketmeta.ErrNoSuchBucket)
	f.requireNoLeak()
}

// gatewayStep sends one message of a gateway. An error ends that gateway's script.
type gatewayStep func() error

func (f *fixture) newDeletionScript(bucket bucketmeta.Bucket, isDeleted *bool) []gatewayStep {
	return []gatewayStep{
		func() (err error) {
			bucket, err = runUpdate(
				f,
				bucketmeta.ApplyDeletionStep,
				bucketmeta.DeletionRequest{Bucket: bucket, Step: bucketmeta.BeginDeletion},
			)
			return err
		},
		func() error { return f.updateMarker(CloseMarker, bucket.DeletionEpoch) },
		func() error {
			err := applyUpdate(
				f,
				bucketmeta.ApplyDeletionStep,
				bucketmeta.DeletionRequest{Bucket: bucket, Step: bucketmeta.FinishDeletion},
			)
			*isDeleted = *isDeleted || err == nil
			return err
		},
	}
}

func (f *fixture) newWriteScript(bucket bucketmeta.Bucket, isWritten *bool) []gatewayStep {
	return []gatewayStep{
		func() (err error) {
			bucket, err = runUpdate(
				f,
				bucketmeta.ApplyDeletionStep,
				bucketmeta.DeletionRequest{Bucket: bucket, Step: bucketmeta.CancelDeletion},
			)
			return err
		},
		func() error { return f.updateMarker(ReopenMarker, bucket.DeletionEpoch) },
		func() error {
			err := f.commitBody(f.writeBody(f.newAddress("key"), BodyID{}))
			*isWritten = *isWritten || err == nil
			return err
		},
	}
}

func TestInterleavedDeletionsNeverLoseAnObject(t *testing.T) {
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 0))
	var deletionCount, writeCount int
	for round := range 300 {
		f.bucket = bucketmeta.BucketID(NewContentID())
		bucket := bucketmeta.Bucket{Name: ContentID(f.bucket).String(), ID: f.bucket}
		require.NoError(t, errors.Join(f.updateMarker(CreateMarker, 0), f.createBucket(bucket)))
		var isDeleted, isWritten bool
		scripts := [][]gatewayStep{
			f.newDeletionScript(bucket, &isDeleted), f.newDeletionScript(bucket, &isDeleted),
			f.newWriteScript(bucket, &isWritten), f.newWriteScript(bucket, &isWritten),
		}
		for len(scripts) > 0 {
			index := random.IntN(len(scripts))
			if err := scripts[index][0](); err != nil || len(scripts[index]) == 1 {
				scripts = slices.Delete(scripts, index, index+1)
			} else {
				scripts[index] = scripts[index][1:]
			}
		}
		require.False(t, isDeleted && isWritten, "round %d deleted a bucket that holds an object", round)
		if isDeleted {
			deletionCount++
		} else if isWritten {
			writeCount++
		}
	}
	require.Positive(t, deletionCount)
	require.Positive(t, writeCount)
}

func TestUploadsOfDeletedBucketAreCollected(t *testing.T) {
	f := newFixture(t)
	f.uploadPart(f.createUpload("key"), 1, 100, 50)
	require.NoError(t, f.updateMarker(CloseMarker, 1))
	f.expireUploads(Cutoffs{})
	require.False(t, f.collectGarbage(time.Time{}), "the deletion can still be cancelled")
	require.NoError(t, f.updateMarker(RemoveMarker, 1))
	f.expireUploads(Cutoffs{})
	f.requireNoLeak()
}

func (f *fixture) createBucket(bucket bucketmeta.Bucket) error {
	_, err := bucketmeta.ServeCreateBucket(f.t.Context(), f.leader, tablet.RequestID{}, bucket)
	return err
}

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
