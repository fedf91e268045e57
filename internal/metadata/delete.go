package metadata

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

// DeleteObjects deletes keys and versions that belong to one tablet, in the order of the request.
const DeleteObjects tablet.Method[DeleteRequest, DeleteResponse] = "metadata.DeleteObjects"

// DeleteTarget is a version to remove or, without VersionID, a key to delete.
type DeleteTarget struct {
	Key                string          `cbor:"1,keyasint"`
	VersionID          VersionID       `cbor:"2,keyasint,omitempty"`
	BypassesGovernance bool            `cbor:"3,keyasint,omitempty"`
	Condition          DeleteCondition `cbor:"4,keyasint,omitzero"`
	// Origin is nil unless the target imports a delete marker. It then has no VersionID.
	Origin *Origin `cbor:"5,keyasint,omitzero"`
	// OmitsRedundantMarker adds no delete marker to a key that has no current version. It requires release.Level5.
	OmitsRedundantMarker bool `cbor:"6,keyasint,omitempty"`
}

// DeleteCondition is checked against the selected version. If there is none, the deletion succeeds without effect.
// The zero value always holds.
type DeleteCondition struct {
	// IfMatch is the required ETag without quotes, or "*" for any version but a delete marker.
	IfMatch string `cbor:"1,keyasint,omitempty"`
	Size    *int64 `cbor:"2,keyasint,omitempty"`
	// ModifiedAt is compared in whole seconds.
	ModifiedAt time.Time `cbor:"3,keyasint,omitzero"`
	// IsTimeExact compares all digits of ModifiedAt. It requires release.Level5.
	IsTimeExact bool `cbor:"4,keyasint,omitempty"`
}

// checkVersion names no property of version in its error, because the caller may lack the right to read it.
func (condition DeleteCondition) checkVersion(key string, version Object) error {
	switch {
	case condition.IfMatch != "" && (version.IsDeleteMarker || condition.IfMatch != "*" && condition.IfMatch != version.ETag):
		return ErrPreconditionFailed.Errorf("key %q does not have ETag %q", key, condition.IfMatch)
	case condition.Size != nil && *condition.Size != version.Size:
		return ErrPreconditionFailed.Errorf("key %q does not have %d bytes", key, *condition.Size)
	case !condition.ModifiedAt.IsZero() && condition.ModifiedAt.Unix() != version.ModifiedAt.Unix(),
		condition.IsTimeExact && !condition.ModifiedAt.Equal(version.ModifiedAt):
		return ErrPreconditionFailed.Errorf("key %q does not have modification time %s", key, condition.ModifiedAt.UTC())
	}
	return nil
}

// MaxDeleteTargetCount keeps a transaction below tablet.MaxBatchBytes. A target can rewrite one version with all of its
// attributes, and names its key in about 15 conditions and writes.
const MaxDeleteTargetCount = tablet.MaxBatchBytes / (64 << 10)

// DeleteRequest lists up to MaxDeleteTargetCount targets of one bucket.
type DeleteRequest struct {
	Bucket  bucketmeta.BucketID
	Targets []DeleteTarget
}

func (request DeleteRequest) listLockKeys() []string {
	keys := make([]string, len(request.Targets))
	for index, target := range request.Targets {
		keys[index] = ObjectAddress{request.Bucket, target.Key}.getLockKey()
	}
	return keys
}

// DeleteOutcome is the result for one target.
type DeleteOutcome struct {
	// Marker is the ID of the delete marker that was added or removed, if any.
	Marker VersionID        `cbor:"1,keyasint,omitempty"`
	Error  *errkind.Encoded `cbor:"2,keyasint,omitempty"`
}

// DeleteResponse has one outcome per target.
type DeleteResponse struct {
	Outcomes []DeleteOutcome `cbor:"1,keyasint"`
	// IsClosed means that the bucket's marker is closed, so the caller must confirm the bucket with the root.
	IsClosed bool `cbor:"2,keyasint,omitempty"`
}

func deleteObjects(transaction *tablet.Transaction, request DeleteRequest) (DeleteResponse, error) {
	bucket, err := getUnfrozenMarker(transaction, request.Bucket)
	if slices.ContainsFunc(request.Targets, func(target DeleteTarget) bool { return !bucket.ownsKey(target.Key) }) {
		return DeleteResponse{}, errKeyMoved
	}
	addsMarker := bucket.Versioning != bucketmeta.Unversioned &&
		slices.ContainsFunc(request.Targets, func(target DeleteTarget) bool { return target.VersionID == "" })
	if err != nil && (addsMarker || !errors.Is(err, ErrBucketClosed)) {
		return DeleteResponse{}, err
	}
	spaceErr := transaction.CheckSpace()
	outcomes, err := deleteTargets(transaction, bucket, request, transaction.GetTime(), spaceErr)
	// A request without any effect fails as a whole, so that it adds no outcome to the log.
	isRefused := func(outcome DeleteOutcome) bool { return errors.Is(outcome.Error.DecodeError(), errkind.NoSpace) }
	if len(outcomes) > 0 &&
		!slices.ContainsFunc(outcomes, func(outcome DeleteOutcome) bool { return !isRefused(outcome) }) {
		return DeleteResponse{}, spaceErr
	}
	return DeleteResponse{Outcomes: outcomes, IsClosed: bucket.IsClosed}, err
}

// deleteTargets reports a locked version or a failed condition in the outcome of its target. A non-nil spaceErr is the
// outcome of each target that would add a version.
func deleteTargets(
	transaction *tablet.Transaction, bucket marker, request DeleteRequest, now time.Time, spaceErr error,
) (outcomes []DeleteOutcome, err error) {
	versionsByKey := map[string]*keyVersions{}
	for _, target := range request.Targets {
		if versionsByKey[target.Key] == nil {
			if versionsByKey[target.Key], err = loadVersions(
				transaction,
				ObjectAddress{request.Bucket, target.Key},
				bucket,
			); err != nil {
				return nil, err
			}
		}
		id, err := versionsByKey[target.Key].deleteTarget(target, now, spaceErr)
		if err != nil && !errors.Is(err, bucketmeta.ErrLocked) && !errors.Is(err, ErrPreconditionFailed) &&
			!errors.Is(err, spaceErr) {
			return nil, err
		}
		outcomes = append(outcomes, DeleteOutcome{Marker: id, Error: errkind.EncodeError(err)})
	}
	for _, versions := range versionsByKey {
		if err := versions.storeChanges(transaction); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// deleteTarget returns the ID of the delete marker that it has added or removed, if any.
func (versions *keyVersions) deleteTarget(target DeleteTarget, now time.Time, spaceErr error) (VersionID, error) {
	version, err := versions.findVersion(target.VersionID)
	if version != nil {
		err = target.Condition.checkVersion(target.Key, *version)
	}
	switch {
	case err != nil, version == nil && target.Condition != DeleteCondition{}:
		return "", err
	case target.Origin != nil && spaceErr != nil:
		return "", spaceErr
	case target.Origin != nil:
		return target.Origin.VersionID, versions.importVersion(&Object{IsDeleteMarker: true}, now, *target.Origin)
	case target.VersionID == "" && target.OmitsRedundantMarker && (version == nil || version.IsDeleteMarker):
		return "", nil
	case target.VersionID == "" && versions.hasHistory():
		return versions.addDeleteMarker(now, spaceErr)
	case version == nil:
		return "", nil
	case version.IsDeleteMarker:
		return target.VersionID, versions.deleteVersion(*version, now, false)
	}
	return "", versions.deleteVersion(*version, now, target.BypassesGovernance)
}

// addDeleteMarker returns a non-nil spaceErr unless the marker replaces the null version, and so needs no space.
func (versions *keyVersions) addDeleteMarker(now time.Time, spaceErr error) (VersionID, error) {
	if spaceErr != nil {
		null, err := versions.findVersion(NullVersion)
		if err != nil || null == nil || versions.marker.Versioning == bucketmeta.VersioningEnabled {
			return "", cmp.Or(err, spaceErr)
		}
	}
	deleteMarker := Object{IsDeleteMarker: true}
	err := versions.addVersion(&deleteMarker, now, nil)
	return deleteMarker.GetVersionID(), err
}
