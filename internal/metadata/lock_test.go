package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

var lockedConfiguration = Configuration{Versioning: VersioningEnabled, ObjectLock: ObjectLock{IsEnabled: true}}

func TestLockedVersionIsNotRemoved(t *testing.T) {
	f := newFixture(t)
	f.configureBucket(lockedConfiguration)
	future, past := getFutureTime(), time.Now().Add(-time.Hour)
	for key, testCase := range map[string]struct {
		attributes                 Attributes
		isLocked, isLockedOnBypass bool
	}{
		"compliance":           {Attributes{Retention: Retention{Compliance, future}}, true, true},
		"governance":           {Attributes{Retention: Retention{Governance, future}}, true, false},
		"expired":              {Attributes{Retention: Retention{Compliance, past}}, false, false},
		"hold":                 {Attributes{LegalHold: LegalHoldOn}, true, true},
		"hold after retention": {Attributes{Retention: Retention{Governance, past}, LegalHold: LegalHoldOn}, true, true},
		"released hold":        {Attributes{LegalHold: LegalHoldOff}, false, false},
	} {
		for bypassesGovernance, isLocked := range map[bool]bool{false: testCase.isLocked, true: testCase.isLockedOnBypass} {
			id := f.requireVersion(key, Object{Attributes: testCase.attributes})
			outcomes := f.deleteTargets(DeleteTarget{Key: key}, DeleteTarget{Key: key, VersionID: id, BypassesGovernance: bypassesGovernance})
			require.Nil(t, outcomes[0].Error, "a delete marker is always allowed")
			require.Equal(t, isLocked, errkind.GetKind(outcomes[1].Error.DecodeError()) == ErrLocked, "%s, bypass %t", key, bypassesGovernance)
			f.collectGarbage(future)
			response, err := runView(f, getObject, GetRequest{ObjectAddress: ObjectAddress{f.bucket, key}, VersionID: id, IncludePieces: true})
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
		from, to                      Retention
		bypassesGovernance, isAllowed bool
	}{
		{Retention{}, Retention{Compliance, until}, false, true},
		{Retention{Compliance, until}, Retention{Compliance, later}, false, true},
		{Retention{Compliance, until}, Retention{Compliance, earlier}, true, false},
		{Retention{Compliance, until}, Retention{Governance, later}, true, false},
		{Retention{Compliance, until}, Retention{}, true, false},
		{Retention{Governance, until}, Retention{Governance, until}, false, true},
		{Retention{Governance, until}, Retention{Governance, earlier}, false, false},
		{Retention{Governance, until}, Retention{Compliance, later}, false, false},
		{Retention{Governance, until}, Retention{}, true, true},
	} {
		f.requireVersion("key", Object{Attributes: Attributes{Retention: testCase.from}})
		change := AttributeChange{RetentionAttribute, Attributes{Retention: testCase.to}, testCase.bypassesGovernance}
		err := applyUpdate(f, changeAttribute, AttributeRequest{ObjectAddress: ObjectAddress{f.bucket, "key"}, AttributeChange: change})
		expected := testCase.to
		if !testCase.isAllowed {
			require.ErrorIs(t, err, ErrLocked, "%+v", testCase)
			expected = testCase.from
		}
		response, err := f.getObject("key")
		require.NoError(t, err)
		require.Equal(t, expected, response.Object.Attributes.Retention, "%+v", testCase)
	}
}

// The root refuses to suspend a bucket with Object Lock. The commit does not rely on that.
func TestLockedNullVersionIsNotReplaced(t *testing.T) {
	_, err := ConfigurationChange{VersioningField, Configuration{Versioning: VersioningSuspended}}.applyChange(lockedConfiguration)
	require.ErrorIs(t, err, ErrInvalidBucketState)

	f := newFixture(t)
	f.configureBucket(Configuration{Versioning: VersioningSuspended, ObjectLock: ObjectLock{IsEnabled: true}})
	f.requireVersion("key", Object{Attributes: Attributes{LegalHold: LegalHoldOn}})
	expected := f.listAllVersions()
	_, err = f.putVersion("key", Object{})
	require.ErrorIs(t, err, ErrLocked)
	require.ErrorIs(t, f.deleteTargets(DeleteTarget{Key: "key"})[0].Error.DecodeError(), ErrLocked)
	require.Equal(t, expected, f.listAllVersions())
}

func TestDefaultRetentionAppliesAtCompletion(t *testing.T) {
	f := newFixture(t)
	_, err := f.putVersion("key", Object{Attributes: Attributes{LegalHold: LegalHoldOn}})
	require.ErrorIs(t, err, errkind.Invalid)
	upload := f.createUpload("key")
	f.configureBucket(Configuration{Versioning: VersioningEnabled, ObjectLock: ObjectLock{IsEnabled: true, DefaultMode: Compliance, DefaultDays: 2}})
	object, err := f.completeUpload(upload, f.uploadPart(upload, 1, 1))
	require.NoError(t, err)
	require.WithinDuration(t, object.ModifiedAt.Add(48*time.Hour), object.Attributes.Retention.RetainUntil, time.Hour)
	require.ErrorIs(t, f.deleteTargets(DeleteTarget{Key: "key", VersionID: object.VersionID})[0].Error.DecodeError(), ErrLocked)
}
