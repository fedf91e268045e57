package metadata

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"regexp"

	"restripe/internal/base/errkind"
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
	return "", errkind.Invalid.Errorf("version ID %q is neither %q nor 16 to 128 letters, digits or characters of ._+/=-", text, NullVersion)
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
