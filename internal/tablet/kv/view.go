package kv

import (
	"bytes"
	"encoding/binary"
)

const (
	horizonTag = 'h'
	outcomeTag = 'o'
	sizeTag    = 's'
	userTag    = 'u'
	// versionSize is the length of the version that precedes each user value.
	versionSize = 8
)

// View reads the state stored under Prefix.
type View struct {
	Source Source
	Prefix Prefix
}

func (view View) encodeKey(key []byte) []byte {
	encoded := make([]byte, 0, len(view.Prefix)+1+len(key))
	return append(append(append(encoded, view.Prefix...), userTag), key...)
}

// encodeEnd maps the exclusive end of a range. An empty end means no upper bound.
func (view View) encodeEnd(end []byte) []byte {
	if len(end) == 0 {
		return view.Prefix.AppendTag(userTag + 1)
	}
	return view.encodeKey(end)
}

func (view View) encodeOutcomeKey(id RequestID) []byte {
	return append(view.Prefix.AppendTag(outcomeTag).AppendNumber(id.BaseIndex), id.Random[:]...)
}

// Get returns the value of key and the Raft index of its last write, which is 0 if key is absent.
func (view View) Get(key []byte) (value []byte, version uint64) {
	stored := view.Source.Get(view.encodeKey(key))
	if stored == nil {
		return nil, 0
	}
	return stored[versionSize:], binary.BigEndian.Uint64(stored)
}

// Scan visits [start, end) in order until visit returns false. An empty end means no upper bound.
func (view View) Scan(start, end []byte, visit func(key, value []byte, version uint64) bool) {
	encodedStart, encodedEnd := view.encodeKey(start), view.encodeEnd(end)
	if bytes.Compare(encodedStart, encodedEnd) >= 0 {
		return
	}
	view.Source.Scan(encodedStart, encodedEnd, func(key, stored []byte) bool {
		key = key[len(view.Prefix)+1 : len(key) : len(key)]
		return visit(key, stored[versionSize:len(stored):len(stored)], binary.BigEndian.Uint64(stored))
	})
}

func (view View) getHorizon() uint64 {
	stored := view.Source.Get(view.Prefix.AppendTag(horizonTag))
	if stored == nil {
		return 0
	}
	return binary.BigEndian.Uint64(stored)
}

// GetByteCount returns the size of all live keys and values, outcomes included, without Prefix.
func (view View) GetByteCount() int64 {
	return DecodeCounter(view.Source.Get(view.Prefix.AppendTag(sizeTag)))
}

// FindOutcome looks id up in the deduplication table.
func (view View) FindOutcome(id RequestID) Result {
	if id.IsZero() {
		return Result{}
	}
	if id.BaseIndex < view.getHorizon() {
		return Result{Status: StatusExpired}
	}
	if outcome := view.Source.Get(view.encodeOutcomeKey(id)); outcome != nil {
		return Result{Status: StatusApplied, Outcome: outcome}
	}
	return Result{}
}

// HasOutcomesBelow reports whether a command with this horizon would delete anything.
func (view View) HasOutcomesBelow(horizon uint64) bool {
	current, isFound := view.getHorizon(), false
	if horizon > current {
		outcomes := view.Prefix.AppendTag(outcomeTag)
		view.Source.Scan(outcomes.AppendNumber(current), outcomes.AppendNumber(horizon), func(_, _ []byte) bool {
			isFound = true
			return false
		})
	}
	return isFound
}

// EncodeCounter returns the stored form of a counter.
func EncodeCounter(count int64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(count))
}

// DecodeCounter reverses EncodeCounter. A value that is not 8 bytes long counts as 0.
func DecodeCounter(value []byte) int64 {
	if len(value) != 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}
