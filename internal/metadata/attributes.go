package metadata

import (
	"cmp"

	"restripe/internal/tablet"
)

// ChangeAttribute changes a version in place. It returns the ID of that version, or "" in an unversioned bucket.
const ChangeAttribute tablet.Method[AttributeRequest, VersionID] = "metadata.ChangeAttribute"

// AttributeField selects a mutable field of Attributes.
type AttributeField uint8

// The mutable fields of Attributes.
const (
	TagsAttribute AttributeField = iota
	RetentionAttribute
	LegalHoldAttribute
)

// AttributeChange replaces Field of a version with its value in Values.
type AttributeChange struct {
	Field              AttributeField
	Values             Attributes
	BypassesGovernance bool
}

// AttributeRequest changes the version of a key that VersionID selects.
type AttributeRequest struct {
	ObjectAddress
	VersionID VersionID
	AttributeChange
}

func changeAttribute(transaction *tablet.Transaction, request AttributeRequest) (VersionID, error) {
	versions, err := loadVersionsForUpdate(transaction, request.ObjectAddress)
	if err != nil {
		return "", err
	}
	if request.Field != TagsAttribute {
		if err := versions.marker.ObjectLock.RequireEnabled(); err != nil {
			return "", err
		}
	}
	version, err := versions.requireVersion(request.VersionID)
	if err != nil {
		return "", err
	}
	switch attributes := &version.Attributes; {
	case version.IsDeleteMarker:
		err = NewMarkerError(request.Key, request.VersionID)
	case request.Field == TagsAttribute:
		attributes.Tags = request.Values.Tags
	case request.Field == RetentionAttribute:
		err = attributes.Retention.CheckReplacement(
			request.Values.Retention,
			transaction.GetTime(),
			request.BypassesGovernance,
		)
		attributes.Retention = request.Values.Retention
	case request.Field == LegalHoldAttribute:
		attributes.LegalHold = request.Values.LegalHold
	}
	versions.putVersion(version)
	return versions.marker.getReportedID(version), cmp.Or(err, versions.storeChanges(transaction))
}
