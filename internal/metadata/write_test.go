package metadata

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func TestSealedVolumeRefusesExtents(t *testing.T) {
	f := newFixture(t)
	previous := f.putObject("key", 7)
	body := f.writeBody(f.newAddress("key"), BodyID{}, 100, 50)
	f.sealVolume()
	require.ErrorIs(t, applyUpdate(f, extendBody, body), shard.ErrSealed)
	require.ErrorIs(t, f.commitBody(body), shard.ErrSealed)
	require.False(t, f.collectGarbage(time.Time{}))
	f.requireLiveBytes(107)
	response, err := f.getObject("key")
	require.NoError(t, err)
	require.Equal(t, previous.Content, response.Object.Content)

	sealed := f.volume
	f.openVolume()
	body.Extent.Volume = f.volume
	require.NoError(t, f.commitBody(body))
	response, err = f.getObject("key")
	require.NoError(t, err)
	require.Len(t, response.Pieces, 2)
	require.Equal(
		t,
		[]shard.VolumeID{sealed, f.volume},
		[]shard.VolumeID{response.Pieces[0].Extent.Volume, response.Pieces[1].Extent.Volume},
	)
}

func TestSealConflictsWithCommitInFlight(t *testing.T) {
	f := newFixture(t)
	request := CommitObjectRequest{BodyRequest: f.writeBody(f.newAddress("key"), BodyID{}, 10)}
	hasRead, isSealed, result := make(chan struct{}), make(chan struct{}), make(chan error)
	signalRead := sync.OnceFunc(func() { close(hasRead) })
	go func() {
		result <- tablet.UpdateLocally(t.Context(), f.leader, "", func(transaction *tablet.Transaction) error {
			_, err := commitObject(transaction, request)
			signalRead()
			<-isSealed
			return err
		})
	}()
	<-hasRead
	f.sealVolume()
	close(isSealed)
	require.ErrorIs(t, <-result, shard.ErrSealed)
	f.requireNoLeak()
}

func TestMalformedWritesAreHarmless(t *testing.T) {
	f := newFixture(t)
	body := BodyRequest{ContentAddress: f.newAddress("key"), Extent: &shard.Extent{Volume: f.volume}}
	require.ErrorIs(t, f.commitBody(body), errkind.Invalid)
	require.Empty(t, DeleteRequest{}.listLockKeys())
	f.requireNoLeak()
}

func TestExpiredBodyCannotBeCommittedOrRenewed(t *testing.T) {
	f := newFixture(t)
	body := f.writeBody(f.newAddress("key"), BodyID{}, 100, 100, 50)
	f.expireUploads(Cutoffs{Lease: time.Now().Add(-time.Hour)})
	require.False(t, f.collectGarbage(time.Time{}))
	f.expireUploads(Cutoffs{Lease: getFutureTime()})
	require.ErrorIs(
		t,
		applyUpdate(f, extendBody, BodyRequest{ContentAddress: body.ContentAddress, HasLease: true}),
		errkind.Unavailable,
	)
	require.ErrorIs(t, f.commitBody(body), errkind.Unavailable)
	f.requireNoLeak()
}

func TestLateAbortAndRenewalDoNotAffectCommittedBody(t *testing.T) {
	f := newFixture(t)
	body := f.writeBody(f.newAddress("key"), BodyID{}, 100, 50)
	require.NoError(t, f.commitBody(body))
	lease := BodyRequest{ContentAddress: body.ContentAddress, HasLease: true}
	require.ErrorIs(t, applyUpdate(f, extendBody, lease), errkind.Unavailable)
	require.NoError(t, applyUpdate(f, abortBody, lease))
	f.expireUploads(Cutoffs{Lease: getFutureTime()})
	require.False(t, f.collectGarbage(getFutureTime()))
	f.requireLiveBytes(150)
}

func TestConcurrentExpiryNeverFreesCommittedBody(t *testing.T) {
	f := newFixture(t)
	var committedBytes int64
	for round := range 100 {
		body := f.writeBody(f.newAddress(fmt.Sprint(round)), BodyID{}, 100, 50)
		var expiry sync.WaitGroup
		expiry.Go(func() { assert.NoError(t, ExpireUploads(t.Context(), f.leader, Cutoffs{Lease: getFutureTime()})) })
		time.Sleep(time.Duration(round) * 5 * time.Microsecond)
		err := f.commitBody(body)
		expiry.Wait()
		if err == nil {
			committedBytes += 150
		} else {
			require.ErrorIs(t, err, errkind.Unavailable)
		}
		f.collectGarbage(time.Time{})
		f.requireLiveBytes(committedBytes)
	}
}

func TestUsageFollowsLiveRows(t *testing.T) {
	f := newFixture(t)
	f.putObject("wide", 24*shard.BlockSize, 12*shard.BlockSize)
	f.putObject("narrow", 99)
	f.putObject("narrow", shard.BlockSize+1)
	f.putObject("empty")
	require.True(t, f.collectGarbage(time.Time{}))
	state := f.getVolumeState()
	require.Equal(
		t,
		volumemeta.Usage{LogicalBytes: 37*shard.BlockSize + 1, BlocksByUsedSlots: map[int]int64{12: 3, 2: 1}},
		state.Usage,
	)
	require.True(t, state.HasFreedRows)
	require.ErrorIs(t, f.swapVolume(state.VersionedVolume, nil), errkind.Conflict, "a volume with live rows was deleted")

	expected, err := tablet.View(t.Context(), f.leader, func(reader tablet.Reader) ([]shard.Ranges, error) {
		return volumemeta.ListExpectedRanges(
			reader,
			f.volume,
			[]volumemeta.Shard{{Role: erasure.NewDataRole(1)}, {Role: erasure.NewDataRole(2)}},
		)
	})
	require.NoError(t, err)
	require.Equal(t, []shard.Ranges{{{Start: 0, Count: 3}, {Start: 4, Count: 1}}, {{Start: 0, Count: 3}}}, expected)

	f.deleteKeys("absent", "empty", "narrow", "wide")
	f.requireNoLeak()
}

func TestStaleVolumeVersionCannotSwap(t *testing.T) {
	f := newFixture(t)
	stale := f.getVolumeState().VersionedVolume
	f.sealVolume()
	require.ErrorIs(t, f.swapVolume(stale, &stale.Volume), errkind.Conflict)
	require.True(t, f.getVolumeState().IsSealed)
}

func TestCloneVolumeSharesNoState(t *testing.T) {
	newVolume := func() volumemeta.Volume {
		return volumemeta.Volume{
			Shards: []volumemeta.Shard{
				{},
			},
			Retiring:        []volumemeta.Shard{{}},
			RetiringProfile: &erasure.Profile{},
			Scrub:           &volumemeta.ScrubProgress{},
			Operation:       &volumemeta.Operation{Kept: []uint32{0}, Pending: []volumemeta.Shard{{}}},
		}
	}
	original := newVolume()
	clone := original.CloneVolume()
	clone.RetiringProfile.DataCount, clone.Scrub.NextBlock, clone.Operation.Kept[0], clone.Operation.IsBuilt = 1, 1, 1, true
	clone.MarkDamage(0, volumemeta.Incomplete)
	require.Equal(t, newVolume(), original)
}

// The rights write and delete do not include the right read.
func TestFailedConditionDisclosesNoProperty(t *testing.T) {
	version := Object{ETag: "stored-etag", Size: 4711, ModifiedAt: time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)}
	for property, err := range map[string]error{
		"stored":      WriteCondition{IfMatch: "other"}.checkObject("key", &version),
		"stored-etag": DeleteCondition{IfMatch: "other"}.checkVersion("key", version),
		"4711":        DeleteCondition{Size: new(int64(1))}.checkVersion("key", version),
		"1999":        DeleteCondition{ModifiedAt: time.Unix(1, 0)}.checkVersion("key", version),
	} {
		require.ErrorIs(t, err, ErrPreconditionFailed)
		require.NotContains(t, err.Error(), property)
	}
}

// maxContendedRuns is the number of runs of a background transaction that a test's client makes conflict.
const maxContendedRuns = 10

func TestOverwritesOfItsKeyCannotMakeExpiryRunAgain(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(
		bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled, Lifecycle: lifecycle.Rules{removeAfterOneDay}},
	)
	dueID := f.requireVersion("key", Object{})
	f.requireVersion("key", Object{})
	pass := &lifecyclePass{leader: f.leader, bucket: f.bucket, getTime: newFutureClock(3)}
	_, err := tablet.View(
		t.Context(),
		f.leader,
		func(reader tablet.Reader) (Empty, error) { return Empty{}, pass.loadState(reader) },
	)
	require.NoError(t, err)
	pass.cursor.Phase = historyPhase
	var clients sync.WaitGroup
	defer clients.Wait()
	runCount := 0
	require.NoError(
		t,
		expirePage(
			t.Context(),
			pass,
			historyTable,
			pass.isVersionDue,
			func(transaction *tablet.Transaction, rows []table.Row[Object]) error {
				if runCount++; runCount <= maxContendedRuns {
					// Unless the key is locked, this write commits between the expiry's read and its commit.
					clients.Go(func() {
						request := CommitObjectRequest{BodyRequest: BodyRequest{ContentAddress: f.newAddress("key")}}
						assert.NoError(
							t,
							tablet.UpdateLocally(t.Context(), f.leader, request.getLockKey(), func(transaction *tablet.Transaction) error {
								_, err := commitObject(transaction, request)
								return err
							}),
						)
					})
					time.Sleep(200 * time.Millisecond)
				}
				return pass.expireVersions(transaction, rows)
			},
		),
	)
	require.Equal(t, 1, runCount)
	_, err = runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, VersionID: dueID})
	require.ErrorIs(t, err, ErrNoSuchVersion)
}

func TestActiveUploadConflictsWithExpiryOnlyOnce(t *testing.T) {
	f := newFixture(t)
	active, abandoned := f.createUpload("active"), f.createUpload("abandoned")
	checkCount := 0
	require.NoError(
		t,
		table.ExpireRecords(
			t.Context(),
			f.leader,
			uploadTable,
			func(reader tablet.Reader, _ []byte, upload Upload) (bool, error) {
				if upload.ID == abandoned.Content {
					return true, nil
				}
				_, err := scanParts(reader, ListPartsRequest{ContentAddress: active, Limit: 100})
				if checkCount++; checkCount <= maxContendedRuns {
					f.uploadPart(active, checkCount)
				}
				return false, err
			},
			discardUpload,
		),
	)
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
		require.NoError(
			t,
			applyUpdate(f, updatePin, PinRequest{ContentAddress: ContentAddress{Content: pinned.Object.Content}}),
		)
	}
	renewPin()
	f.deleteKeys("pinned", "unpinned")
	runCount, isPinned := 0, map[ContentID]bool{}
	require.NoError(
		t,
		table.ScanPages(t.Context(), f.leader, volumemeta.GarbageTable, func(entries []table.Row[Empty]) (bool, error) {
			f.requireUpdate(func(transaction *tablet.Transaction) error {
				_, err := collectEntries(transaction, entries, freedRecordsPerTurn, time.Time{}, isPinned)
				if runCount++; runCount <= maxContendedRuns {
					renewPin()
				}
				return err
			})
			return true, nil
		}),
	)
	require.Equal(t, 2, runCount)
	f.requireLiveBytes(1)
}
