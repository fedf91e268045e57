// Package keyspace has sets of object keys: ranges in key order, hash slots, and their products. It does no I/O.
// The hash of a key and the encodings of these sets are part of the records format.
package keyspace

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

// NewSingleKeyRange returns the range that has only key.
func NewSingleKeyRange(key string) KeyRange { return KeyRange{Start: key, End: key + "\x00"} }

// NewPrefixRange returns the keys that begin with prefix.
func NewPrefixRange(prefix string) KeyRange {
	return KeyRange{Start: prefix, End: string(table.GetPrefixEnd([]byte(prefix)))}
}

// Region is the keys of a range that are in some slots. It is the unit of ownership and of transfers.
type Region struct {
	Keys  KeyRange `cbor:"1,keyasint"`
	Slots SlotSet  `cbor:"2,keyasint"`
}

// HasKey reports whether key is in Keys and hashes to one of Slots.
func (region Region) HasKey(key string) bool {
	return region.Keys.HasKey(key) && region.Slots.HasKey(key)
}

// IsEmpty reports whether the region has no key.
func (region Region) IsEmpty() bool { return region.Keys.IsEmpty() || region.Slots == "" }

// OverlapsRegion reports whether a key may be in both regions.
func (region Region) OverlapsRegion(other Region) bool {
	return !Region{region.Keys.Intersect(other.Keys), region.Slots.IntersectSlots(other.Slots)}.IsEmpty()
}

// KeySet is a union of regions. It is stored as the ascending keys at which its slots change, each followed by the new
// slots, and both after their length in two bytes. The zero value is the empty set. Every request tests one, which
// takes no allocation in this form.
type KeySet string

const fieldLengthBytes = 2

// AllKeys contains every key.
var AllKeys = KeySet("").SetMembership(Region{Slots: AllSlots}, true)

func appendField(encoded []byte, field string) []byte {
	return append(binary.BigEndian.AppendUint16(encoded, uint16(len(field))), field...)
}

func cutField(encoded string) (field, remaining string) {
	end := fieldLengthBytes + int(binary.BigEndian.Uint16([]byte(encoded[:fieldLengthBytes])))
	return encoded[fieldLengthBytes:end], encoded[end:]
}

func (set KeySet) iterateBoundaries() iter.Seq2[string, SlotSet] {
	return func(yield func(string, SlotSet) bool) {
		for remaining := string(set); remaining != ""; {
			var boundary, slots string
			boundary, remaining = cutField(remaining)
			slots, remaining = cutField(remaining)
			if !yield(boundary, SlotSet(slots)) {
				return
			}
		}
	}
}

// LocateKey returns the slots of the set at key, and the next key at which they differ, or "" if there is none.
func (set KeySet) LocateKey(key string) (slots SlotSet, end string) {
	for boundary, nextSlots := range set.iterateBoundaries() {
		if boundary > key {
			return slots, boundary
		}
		slots = nextSlots
	}
	return slots, ""
}

// SetMembership returns the set with region, whose keys must not be empty, added or removed.
func (set KeySet) SetMembership(region Region, isMember bool) KeySet {
	boundaries := []string{region.Keys.Start, region.Keys.End}
	for boundary := range set.iterateBoundaries() {
		boundaries = append(boundaries, boundary)
	}
	slices.Sort(boundaries)
	change := SlotSet.RemoveSlots
	if isMember {
		change = SlotSet.addSlots
	}
	var encoded []byte
	var previous SlotSet
	for _, boundary := range boundaries {
		slots, _ := set.LocateKey(boundary)
		if region.Keys.HasKey(boundary) {
			slots = change(slots, region.Slots)
		}
		if slots != previous {
			encoded = appendField(appendField(encoded, boundary), string(slots))
		}
		previous = slots
	}
	return KeySet(encoded)
}
