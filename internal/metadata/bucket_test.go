package metadata

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/lifecycle"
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
	require.ErrorIs(t, f.updateMarker(ReopenMarker, 2), ErrNoSuchBucket)
	require.ErrorIs(t, f.commitBody(f.writeBody(f.newAddress("key"), BodyID{}, 1)), ErrNoSuchBucket)
	f.requireNoLeak()
}

// The lifecycle rules of 64 buckets can exceed the size limit of a response.
func TestBucketListOmitsConfigurations(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.createBucket(Bucket{Name: "name", Owner: "customer", Configuration: Configuration{Lifecycle: lifecycle.Rules{{ID: "rule"}}}}))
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
	original, err := runUpdate(f, advanceDeletion, DeletionRequest{original, BeginDeletion})
	require.NoError(t, err)
	require.NoError(t, applyUpdate(f, advanceDeletion, DeletionRequest{original, FinishDeletion}))
	require.NoError(t, f.createBucket(recreated))
	require.NoError(t, applyUpdate(f, advanceDeletion, DeletionRequest{recreated, BeginDeletion}))
	require.ErrorIs(t, applyUpdate(f, advanceDeletion, DeletionRequest{original, FinishDeletion}), ErrNoSuchBucket)
}

// gatewayStep sends one message of a gateway. An error ends that gateway's script.
type gatewayStep func() error

func (f *fixture) newDeletionScript(bucket Bucket, isDeleted *bool) []gatewayStep {
	return []gatewayStep{
		func() (err error) {
			bucket, err = runUpdate(f, advanceDeletion, DeletionRequest{bucket, BeginDeletion})
			return err
		},
		func() error { return f.updateMarker(CloseMarker, bucket.DeletionEpoch) },
		func() error {
			err := applyUpdate(f, advanceDeletion, DeletionRequest{bucket, FinishDeletion})
			*isDeleted = *isDeleted || err == nil
			return err
		},
	}
}

func (f *fixture) newWriteScript(bucket Bucket, isWritten *bool) []gatewayStep {
	return []gatewayStep{
		func() (err error) {
			bucket, err = runUpdate(f, advanceDeletion, DeletionRequest{bucket, CancelDeletion})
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
		f.bucket = BucketID(NewContentID())
		bucket := Bucket{Name: ContentID(f.bucket).String(), ID: f.bucket}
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
