package metadata

import (
	"cmp"
	"time"
)

// Origin is what a version keeps from the store that it is imported from.
type Origin struct {
	VersionID  VersionID
	ModifiedAt time.Time
	// ETag is empty for a delete marker.
	ETag string
	// Previous must be the key's latest version, so that an import neither repeats a version nor hides a newer write.
	Previous VersionStamp
}

// VersionStamp identifies a version, even the null version. The zero value stands for a key without versions.
type VersionStamp struct {
	ID          VersionID
	UnixSeconds int64
}

func getVersionStamp(version *Object) VersionStamp {
	if version == nil {
		return VersionStamp{}
	}
	return VersionStamp{version.GetVersionID(), version.ModifiedAt.Unix()}
}

// importVersion is addVersion for a version that keeps its ID, time and ETag. It changes nothing if it fails.
func (versions *keyVersions) importVersion(version *Object, now time.Time, origin Origin) error {
	key := versions.address.Key
	previous, previousErr := versions.findLatest()
	existing, err := versions.findVersion(origin.VersionID)
	switch err := cmp.Or(previousErr, err); {
	case err != nil:
		return err
	case getVersionStamp(previous) != origin.Previous:
		return ErrPreconditionFailed.Errorf("the latest version of key %q is not the one that the import expects", key)
	case !versions.hasHistory() && (origin.VersionID != NullVersion || version.IsDeleteMarker):
		return ErrInvalidBucketState.Errorf("version %s of key %q needs a bucket with versioning", origin.VersionID,
			key)
	case existing != nil && origin.VersionID != NullVersion:
		return ErrPreconditionFailed.Errorf("key %q already has version %s", key, origin.VersionID)
	case existing != nil:
		if err := versions.removeVersion(*existing, now, false); err != nil {
			return err
		}
	}
	version.ModifiedAt, version.ETag = origin.ModifiedAt.UTC(), origin.ETag
	if origin.VersionID != NullVersion {
		version.VersionID = origin.VersionID
	}
	if versions.hasHistory() {
		version.Sequence = 1
	}
	if previous != nil && versions.hasHistory() {
		version.Sequence = previous.Sequence + 1
	}
	if previous != nil && previous.GetVersionID() != origin.VersionID {
		// Lifecycle rules count the days of a noncurrent version from here, as they did in the other store.
		replaced := *previous
		replaced.NoncurrentAt = version.ModifiedAt
		versions.putVersion(replaced)
	}
	versions.putVersion(*version)
	versions.usageChange.countVersion(*version, 1)
	return nil
}
