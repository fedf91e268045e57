package metadata

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// maxContendedRuns is the number of runs of a background transaction that a test's client makes conflict.
const maxContendedRuns = 10

func TestOverwritesOfItsKeyCannotMakeExpiryRunAgain(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(Configuration{Versioning: VersioningEnabled, Lifecycle: lifecycle.Rules{removeAfterOneDay}})
	dueID := f.requireVersion("key", Object{})
	f.requireVersion("key", Object{})
	pass := &lifecyclePass{leader: f.leader, bucket: f.bucket, getTime: newFutureClock(3)}
	_, err := tablet.View(t.Context(), f.leader, func(reader tablet.Reader) (Empty, error) { return Empty{}, pass.loadState(reader) })
	require.NoError(t, err)
	pass.cursor.Phase = historyPhase
	var clients sync.WaitGroup
	defer clients.Wait()
	runCount := 0
	require.NoError(t, expirePage(t.Context(), pass, historyTable, pass.isVersionDue, func(transaction *tablet.Transaction, rows []table.Row[Object]) error {
		if runCount++; runCount <= maxContendedRuns {
			// Unless the key is locked, this write commits between the expiry's read and its commit.
			clients.Go(func() {
				request := CommitObjectRequest{BodyRequest: BodyRequest{ContentAddress: f.newAddress("key")}}
				assert.NoError(t, UpdateLocally(t.Context(), f.leader, request.getLockKey(), func(transaction *tablet.Transaction) error {
					_, err := commitObject(transaction, request)
					return err
				}))
			})
			time.Sleep(200 * time.Millisecond)
		}
		return pass.expireVersions(transaction, rows)
	}))
	require.Equal(t, 1, runCount)
	_, err = runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, VersionID: dueID})
	require.ErrorIs(t, err, ErrNoSuchVersion)
}

func TestActiveUploadConflictsWithExpiryOnlyOnce(t *testing.T) {
	f := newFixture(t)
	active, abandoned := f.createUpload("active"), f.createUpload("abandoned")
	checkCount := 0
	require.NoError(t, expireRecords(t.Context(), f.leader, uploadTable, func(reader tablet.Reader, _ []byte, upload Upload) (bool, error) {
		if upload.ID == abandoned.Content {
			return true, nil
		}
		_, err := scanParts(reader, ListPartsRequest{ContentAddress: active, Limit: 100})
		if checkCount++; checkCount <= maxContendedRuns {
			f.uploadPart(active, checkCount)
		}
		return false, err
	}, discardUpload))
	require.Equal(t, 1, checkCount)
	_, err := runView(f, getUpload, abandoned)
	require.ErrorIs(t, err, ErrNoSuchUpload)
	_, err = runView(f, getUpload, active)
	require.NoError(t, err)
}

func TestRenewedPinConflictsWithCollectionOnlyOnce(t *testing.T) {
	f := newFixture(t)
	f.putObject("pinned", 1)
	f.putObject("unpinned", 2)
	pinned, err := f.getObject("pinned")
	require.NoError(t, err)
	renewPin := func() {
		require.NoError(t, applyUpdate(f, updatePin, PinRequest{ContentAddress: ContentAddress{Content: pinned.Object.Content}}))
	}
	renewPin()
	f.deleteKeys("pinned", "unpinned")
	runCount, isPinned := 0, map[ContentID]bool{}
	require.NoError(t, scanPages(t.Context(), f.leader, garbageTable, func(entries []table.Row[Empty]) (bool, error) {
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			_, err := collectEntries(transaction, entries, time.Time{}, isPinned)
			if runCount++; runCount <= maxContendedRuns {
				renewPin()
			}
			return err
		})
		return true, nil
	}))
	require.Equal(t, 2, runCount)
	f.requireLiveBytes(1)
}
