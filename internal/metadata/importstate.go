package metadata

import (
	"time"

	"restripe/internal/tablet"
)

// importState is what a marker records of the imports into the tablet's keys. It only rises, so a marker is written at
// most twice for it. It leaves noImport only at release.Level5.
//
// A tablet keeps nothing of a deleted version, which therefore equals one that was never copied. Invariant: in
// hasImported, each version that was imported into one of the tablet's keys is still stored, or a null version has
// replaced it. A transfer gives its destination at least the state of its source.
type importState uint8

const (
	noImport importState = iota
	hasImported
	hasDeletedAfterImport
)

// admitImport fails if origin may be a version that a client or a lifecycle rule has deleted.
func (versions *keyVersions) admitImport(origin Origin) error {
	if versions.marker.ImportState == hasDeletedAfterImport && !origin.MayRestoreDeleted {
		return ErrPreconditionFailed.Errorf(
			"versions of this bucket were deleted after an import, and version %s of key %q may be one of them: "+
				"import it with --restore-deleted only if no client has deleted it",
			origin.VersionID, versions.address.Key)
	}
	return nil
}

// deleteVersion removes a version that no other replaces. It need not be imported, because it may have replaced an
// imported one.
func (versions *keyVersions) deleteVersion(version Object, now time.Time, bypassesGovernance bool) error {
	if err := versions.removeVersion(version, now, bypassesGovernance); err != nil {
		return err
	}
	if versions.marker.ImportState != noImport {
		versions.nextImportState = hasDeletedAfterImport
	}
	return nil
}

// storeImportState requires that transaction has read versions.marker.
func (versions *keyVersions) storeImportState(transaction *tablet.Transaction) {
	if bucket := versions.marker; versions.nextImportState > bucket.ImportState {
		bucket.ImportState = versions.nextImportState
		markerTable.Put(transaction, versions.address.Bucket[:], bucket)
	}
}

// IsForeign reports whether only an import can have given id to a version.
func (id VersionID) IsForeign() bool {
	_, hasSequence := id.getSequence()
	return id != NullVersion && !hasSequence
}
