// Package kv is the replicated state of one tablet: versioned keys, the deduplication table, and
// the conditional batch that changes them. It does no I/O of its own.
package kv

import (
	"encoding/binary"
	"slices"
)

// Source is an ordered key-value store. After an I/O error it returns nothing, and its owner must
// discard every result computed from it.
type Source interface {
	// Get returns a value that the caller owns, or nil. Stored values are never empty.
	Get(key []byte) []byte
	// Scan visits [start, end) in order until visit returns false. The slices are valid during visit.
	Scan(start, end []byte, visit func(key, value []byte) bool)
}

// Store is a Source that sees its own writes. It copies its arguments.
type Store interface {
	Source
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(start, end []byte)
}

// Prefix is the common start of a group of keys. The byte that follows it in a key is below 0xff.
type Prefix []byte

// AppendTag returns the prefix of the subgroup tag.
func (prefix Prefix) AppendTag(tag byte) Prefix {
	return append(slices.Clip(prefix), tag)
}

// AppendNumber returns a prefix that sorts by number.
func (prefix Prefix) AppendNumber(number uint64) Prefix {
	return binary.BigEndian.AppendUint64(slices.Clip(prefix), number)
}

// GetEnd returns a key above every key of the group.
func (prefix Prefix) GetEnd() []byte {
	return prefix.AppendTag(0xff)
}
