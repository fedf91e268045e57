package metadata

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"regexp"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

// Error kinds of requests that select a version.
const (
	ErrNoSuchVersion errkind.Kind = "no such version"
	// ErrDeleteMarker means that a version ID names a delete marker, which has no content or attributes.
	ErrDeleteMarker errkind.Kind = "delete marker"
)

// VersionID is NullVersion, or a sequence number and a random number in 16 hexadecimal digits each. It keeps
// its position in a listing after the version has been deleted. An imported version keeps an ID of any form.
// In a request, the empty ID selects the latest version.
type VersionID string

// NullVersion is the ID of a version that was written while versioning was not enabled.
const NullVersion VersionID = "null"

const versionIDBytes = 16

func formatVersionID(sequence, random uint64) VersionID {
	return VersionID(fmt.Sprintf("%016x%016x", sequence, random))
}

func newVersionID(sequence uint64) VersionID { return formatVersionID(sequence, rand.Uint64()) }

func (id VersionID) getSequence() (sequence uint64, isValid bool) {
	decoded, err := hex.DecodeString(string(id))
	if err != nil || len(decoded) != versionIDBytes {
		return 0, false
	}
	return binary.BigEndian.Uint64(decoded), true
}

// encodesSequence reports whether id alone locates its version, whose sequence number is sequence.
func (id VersionID) encodesSequence(sequence uint64) bool {
	encoded, isValid := id.getSequence()
	return isValid && encoded == sequence
}

// versionIDPattern admits the IDs of this store, and those that imported versions bring from others.
var versionIDPattern = regexp.MustCompile(`^[A-Za-z0-9._+/=-]{16,128}$`)

// ParseVersionID checks the form of a version ID.
func ParseVersionID(text string) (VersionID, error) {
	if id := VersionID(text); id == NullVersion || versionIDPattern.MatchString(text) {
		return id, nil
	}
	return "", errkind.Invalid.Errorf(
		"version ID %q is neither %q nor 16 to 128 letters, digits or characters of ._+/=-",
		text,
		NullVersion,
	)
}

// GetVersionID returns NullVersion for the null version.
func (object Object) GetVersionID() VersionID {
	if object.VersionID == "" {
		return NullVersion
	}
	return object.VersionID
}

// NewMissingError returns the error of a request for an absent version of key.
func NewMissingError(key string, id VersionID) error {
	if id == "" {
		return ErrNoSuchKey.Errorf("key %q does not exist", key)
	}
	return ErrNoSuchVersion.Errorf("version %s of key %q does not exist", id, key)
}

// NewMarkerError returns the error of a request for version id of key that has found a delete marker.
func NewMarkerError(key string, id VersionID) error {
	if id == "" {
		return NewMissingError(key, id)
	}
	return ErrDeleteMarker.Errorf("version %s of key %q is a delete marker", id, key)
}

// ProposeVersionID returns an ID that a later commit can give to a new version, or "" unless versioning is enabled. It
// stores nothing. A gateway needs it if it must send the headers of its response before the commit.
const ProposeVersionID tablet.Method[ProposalRequest, VersionID] = "metadata.ProposeVersionID"

// minProposalGap is the least number of versions that other writes may add between a proposal and its commit
// before the proposed ID needs a record in nullTable.
const minProposalGap = 1 << 20

// ProposalRequest asks for the ID of a future version of a key.
type ProposalRequest struct {
	ObjectAddress
	// Now orders the proposals of concurrent writes, so that none needs such a record if they commit in that order.
	Now time.Time
}

func proposeVersionID(reader tablet.Reader, request ProposalRequest) (VersionID, error) {
	versions, err := loadVersionsForRead(reader, request.ObjectAddress)
	if err != nil || versions.marker.Versioning != bucketmeta.VersioningEnabled {
		return "", err
	}
	sequence := uint64(max(request.Now.UnixMicro(), minProposalGap))
	latest, err := versions.findLatest()
	if latest != nil {
		sequence = max(sequence, latest.Sequence+minProposalGap)
	}
	return newVersionID(sequence), err
}

// assignVersionID sets the ID of version, whose Sequence is the lowest that follows all versions of its key. proposed
// is nil, or a result of ProposeVersionID that the client has received. If the key has passed the sequence number of
// that ID meanwhile, version keeps its higher one, so that it still becomes current.
//
// After a change of the versioning state since the proposal, the version gets an ID if either state gives one. It thus
// has the ID that the client has received, if any, and replaces no null version that either state would keep.
func (versions *keyVersions) assignVersionID(version *Object, proposed *VersionID) error {
	if proposed == nil || *proposed == "" {
		if versions.marker.Versioning == bucketmeta.VersioningEnabled {
			version.VersionID = newVersionID(version.Sequence)
		}
		return nil
	}
	sequence, hasSequence := proposed.getSequence()
	if !hasSequence || !versions.hasHistory() {
		return errkind.Unavailable.Errorf(
			"the bucket was deleted and created again during the write of key %q", versions.address.Key)
	}
	if existing, err := versions.findVersion(*proposed); err != nil {
		return err
	} else if existing != nil {
		return errkind.Unavailable.Errorf("key %q already has version %s", versions.address.Key, *proposed)
	}
	version.VersionID, version.Sequence = *proposed, max(sequence, version.Sequence)
	return nil
}

// Origin is what a version keeps from the store that it is imported from.
type Origin struct {
	VersionID  VersionID
	ModifiedAt time.Time
	// ETag is empty for a delete marker.
	ETag string
	// Previous must be the key's latest version, so that an import neither repeats a version nor hides a newer write.
	Previous VersionStamp
	// RecordsImport is true once release.Level5 is active.
	RecordsImport bool `cbor:",omitempty"`
	// MayRestoreDeleted admits the version although the bucket has deleted versions after an import.
	MayRestoreDeleted bool `cbor:",omitempty"`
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
		return bucketmeta.ErrInvalidBucketState.Errorf(
			"version %s of key %q needs a bucket with versioning",
			origin.VersionID,
			key,
		)
	case existing != nil && origin.VersionID != NullVersion:
		return ErrPreconditionFailed.Errorf("key %q already has version %s", key, origin.VersionID)
	case existing != nil && !existing.IsImported:
		return ErrPreconditionFailed.Errorf(
			"key %q has a null version that is not recorded as imported: delete that version if the import may replace it",
			key,
		)
	}
	if err := versions.admitImport(origin); err != nil {
		return err
	}
	if existing != nil {
		if err := versions.removeVersion(*existing, now, false); err != nil {
			return err
		}
	}
	if origin.RecordsImport {
		version.IsImported, version.HasForeignETag = true, version.ETag != origin.ETag
		versions.nextImportState = hasImported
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
