package metadata

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/tablettest"
)

var lockedConfiguration = bucketmeta.Configuration{
	Versioning: bucketmeta.VersioningEnabled,
	ObjectLock: bucketmeta.ObjectLock{IsEnabled: true},
}

func TestLockedVersionIsNotRemoved(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(lockedConfiguration)
	future, past := getFutureTime(), time.Now().Add(-time.Hour)
	for key, testCase := range map[string]struct {
		attributes                 Attributes
		isLocked, isLockedOnBypass bool
	}{
		"compliance":           {Attributes{Retention: bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: future}}, true, true},
		"governance":           {Attributes{Retention: bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: future}}, true, false},
		"expired":              {Attributes{Retention: bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: past}}, false, false},
		"hold":                 {Attributes{LegalHold: LegalHoldOn}, true, true},
		"hold after retention": {Attributes{Retention: bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: past}, LegalHold: LegalHoldOn}, true, true},
		"released hold":        {Attributes{LegalHold: LegalHoldOff}, false, false},
	} {
		for bypassesGovernance, isLocked := range map[bool]bool{false: testCase.isLocked, true: testCase.isLockedOnBypass} {
			id := f.requireVersion(key, Object{Attributes: testCase.attributes})
			outcomes := f.deleteTargets(
				DeleteTarget{Key: key},
				DeleteTarget{Key: key, VersionID: id, BypassesGovernance: bypassesGovernance},
			)
			require.Nil(t, outcomes[0].Error, "a delete marker is always allowed")
			require.Equal(
				t,
				isLocked,
				errkind.GetKind(outcomes[1].Error.DecodeError()) == bucketmeta.ErrLocked,
				"%s, bypass %t",
				key,
				bypassesGovernance,
			)
			f.collectGarbage(future)
			response, err := runView(
				f,
				getObject,
				GetRequest{ObjectAddress: ObjectAddress{f.bucket, key}, VersionID: id, IncludePieces: true},
			)
			require.Equal(t, isLocked, len(response.Pieces) == 1, "%s, bypass %t: %v", key, bypassesGovernance, err)
		}
	}
}

func TestRetentionChanges(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(lockedConfiguration)
	until := getFutureTime().UTC()
	earlier, later := until.Add(-time.Second), until.Add(time.Second)
	for _, testCase := range []struct {
		from, to                      bucketmeta.Retention
		bypassesGovernance, isAllowed bool
	}{
		{bucketmeta.Retention{}, bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: until}, false, true},
		{bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: until}, bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: later}, false, true},
		{bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: until}, bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: earlier}, true, false},
		{bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: until}, bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: later}, true, false},
		{bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: until}, bucketmeta.Retention{}, true, false},
		{bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: until}, bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: until}, false, true},
		{bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: until}, bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: earlier}, false, false},
		{bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: until}, bucketmeta.Retention{Mode: bucketmeta.Compliance, RetainUntil: later}, false, false},
		{bucketmeta.Retention{Mode: bucketmeta.Governance, RetainUntil: until}, bucketmeta.Retention{}, true, true},
	} {
		f.requireVersion("key", Object{Attributes: Attributes{Retention: testCase.from}})
		change := AttributeChange{RetentionAttribute, Attributes{Retention: testCase.to}, testCase.bypassesGovernance}
		err := applyUpdate(
			f,
			changeAttribute,
			AttributeRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, AttributeChange: change},
		)
		expected := testCase.to
		if !testCase.isAllowed {
			require.ErrorIs(t, err, bucketmeta.ErrLocked, "%+v", testCase)
			expected = testCase.from
		}
		response, err := f.getObject("key")
		require.NoError(t, err)
		require.Equal(t, expected, response.Object.Attributes.Retention, "%+v", testCase)
	}
}

// The root refuses to suspend a bucket with Object Lock. The commit does not rely on that.
func TestLockedNullVersionIsNotReplaced(t *testing.T) {
	_, err := bucketmeta.ConfigurationChange{
		Field:  bucketmeta.VersioningField,
		Values: bucketmeta.Configuration{Versioning: bucketmeta.VersioningSuspended},
	}.ApplyChange(
		lockedConfiguration,
	)
	require.ErrorIs(t, err, bucketmeta.ErrInvalidBucketState)

	f := newFixture(t)
	f.configureBucket(
		bucketmeta.Configuration{
			Versioning: bucketmeta.VersioningSuspended,
			ObjectLock: bucketmeta.ObjectLock{IsEnabled: true},
		},
	)
	f.requireVersion("key", Object{Attributes: Attributes{LegalHold: LegalHoldOn}})
	expected := f.listAllVersions()
	_, err = f.putVersion("key", Object{})
	require.ErrorIs(t, err, bucketmeta.ErrLocked)
	require.ErrorIs(t, f.deleteTargets(DeleteTarget{Key: "key"})[0].Error.DecodeError(), bucketmeta.ErrLocked)
	require.Equal(t, expected, f.listAllVersions())
}

func TestDefaultRetentionAppliesAtCompletion(t *testing.T) {
	f := newFixture(t)
	_, err := f.putVersion("key", Object{Attributes: Attributes{LegalHold: LegalHoldOn}})
	require.ErrorIs(t, err, errkind.Invalid)
	upload := f.createUpload("key")
	f.configureBucket(
		bucketmeta.Configuration{
			Versioning: bucketmeta.VersioningEnabled,
			ObjectLock: bucketmeta.ObjectLock{IsEnabled: true, DefaultMode: bucketmeta.Compliance, DefaultDays: 2},
		},
	)
	object, err := f.completeUpload(upload, f.uploadPart(upload, 1, 1))
	require.NoError(t, err)
	require.WithinDuration(t, object.ModifiedAt.Add(48*time.Hour), object.Attributes.Retention.RetainUntil, time.Hour)
	require.ErrorIs(
		t,
		f.deleteTargets(DeleteTarget{Key: "key", VersionID: object.VersionID})[0].Error.DecodeError(),
		bucketmeta.ErrLocked,
	)
}

func TestWritersOfAnyTargetCannotMakeDeletionRunAgain(t *testing.T) {
	t.Parallel()
	const contendedDeletion tablet.Method[DeleteRequest, DeleteResponse] = "test.ContendedDeletion"
	bucket := bucketmeta.BucketID(NewContentID())
	var router *routing.Router
	var runCount atomic.Int64
	var clients sync.WaitGroup
	defer clients.Wait()
	_, router = tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		RegisterHandlers(host, isNeverUnreadable, nil)
		handleWrite(
			host,
			nil,
			contendedDeletion,
			DeleteRequest.listLockKeys,
			func(transaction *tablet.Transaction, request DeleteRequest) (DeleteResponse, error) {
				if runCount.Add(1) <= 3 {
					// Unless the key is locked, this write commits between the deletion's read and its commit.
					clients.Go(func() {
						body := BodyRequest{ContentAddress: ContentAddress{ObjectAddress{bucket, "last"}, NewContentID()}}
						_, err := CommitObject.Call(t.Context(), router, 1, CommitObjectRequest{BodyRequest: body})
						assert.NoError(t, err)
					})
					time.Sleep(200 * time.Millisecond)
				}
				return deleteObjects(transaction, request)
			},
		)
	})
	_, err := UpdateMarker.Call(t.Context(), router, 1, MarkerRequest{Bucket: bucket})
	require.NoError(t, err)
	newRequest := func(keys ...string) (request DeleteRequest) {
		for _, key := range keys {
			request.Bucket, request.Targets = bucket, append(request.Targets, DeleteTarget{Key: key})
		}
		return request
	}
	// Opposite orders and repeated keys cause no deadlock.
	for range 20 {
		for _, request := range []DeleteRequest{newRequest("first", "last", "first"), newRequest("last", "first")} {
			clients.Go(func() {
				_, err := DeleteObjects.Call(t.Context(), router, 1, request)
				assert.NoError(t, err)
			})
		}
	}
	clients.Wait()

	_, err = contendedDeletion.Call(t.Context(), router, 1, newRequest("first", "last"))
	require.NoError(t, err)
	require.EqualValues(t, 1, runCount.Load())
}
