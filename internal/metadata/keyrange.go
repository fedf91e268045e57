package metadata

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"restripe/internal/tablet/table"
)

// KeyRange is the keys from Start up to, and excluding, End. An empty End means no upper bound, so the zero value is
// all keys.
type KeyRange struct {
	Start string `cbor:"1,keyasint,omitempty"`
	End   string `cbor:"2,keyasint,omitempty"`
}

// HasKey reports whether key is in the range.
func (keys KeyRange) HasKey(key string) bool {
	return key >= keys.Start && (keys.End == "" || key < keys.End)
}

// IsEmpty reports whether no key is in the range.
func (keys KeyRange) IsEmpty() bool { return !keys.HasKey(keys.Start) }

// Intersect returns the keys that are in both ranges.
func (keys KeyRange) Intersect(other KeyRange) KeyRange {
	keys.Start = max(keys.Start, other.Start)
	if keys.End == "" || other.End != "" && other.End < keys.End {
		keys.End = other.End
	}
	return keys
}

func (keys KeyRange) String() string {
	if keys.End == "" {
		return fmt.Sprintf("from %q", keys.Start)
	}
	return fmt.Sprintf("from %q to %q", keys.Start, keys.End)
}

// encodeBounds returns the bounds of the range's records in a table whose keys begin with newObjectKey.
func (keys KeyRange) encodeBounds(bucket BucketID) (start, end []byte) {
	if keys.End == "" {
		return newObjectPrefix(bucket, keys.Start), table.GetPrefixEnd(bucket[:])
	}
	return newObjectPrefix(bucket, keys.Start), newObjectPrefix(bucket, keys.End)
}

// newPrefixRange returns the keys that begin with prefix.
func newPrefixRange(prefix string) KeyRange {
	return KeyRange{Start: prefix, End: string(table.GetPrefixEnd([]byte(prefix)))}
}

// keySet is a union of key ranges, stored as the ascending keys at which membership changes, each after its length in
// two bytes. The zero value is the empty set. Every request tests one, which takes no allocation in this form.
type keySet string

const boundaryLengthBytes = 2

var allKeys = keySet("").setMembership(KeyRange{}, true)

func (set keySet) iterateBoundaries() iter.Seq[string] {
	return func(yield func(string) bool) {
		for remaining := string(set); remaining != ""; {
			end := boundaryLengthBytes + int(binary.BigEndian.Uint16([]byte(remaining[:boundaryLengthBytes])))
			if !yield(remaining[boundaryLengthBytes:end]) {
				return
			}
			remaining = remaining[end:]
		}
	}
}

// locateKey reports whether key is in the set, and returns the next key for which that differs, or "" if there is none.
func (set keySet) locateKey(key string) (isMember bool, end string) {
	for boundary := range set.iterateBoundaries() {
		if boundary > key {
			return isMember, boundary
		}
		isMember = !isMember
	}
	return isMember, ""
}

// setMembership returns the set with keys, which must not be empty, added or removed.
func (set keySet) setMembership(keys KeyRange, isMember bool) keySet {
	boundaries := slices.AppendSeq([]string{keys.Start, keys.End}, set.iterateBoundaries())
	slices.Sort(boundaries)
	var encoded []byte
	wasMember := false
	for _, boundary := range boundaries {
		isNowMember := isMember
		if !keys.HasKey(boundary) {
			isNowMember, _ = set.locateKey(boundary)
		}
		if isNowMember != wasMember {
			encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(boundary))), boundary...)
		}
		wasMember = isNowMember
	}
	return keySet(encoded)
}
