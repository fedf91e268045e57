package kv

import (
	"bytes"
	"slices"
)

// ReadSet holds the key ranges that a read has visited, absent keys included.
type ReadSet struct{ spans []keySpan }

// keySpan is [start, end). An empty end means no upper bound.
type keySpan struct{ start, end []byte }

func newPointSpan(key []byte) keySpan {
	return keySpan{bytes.Clone(key), append(bytes.Clone(key), 0)}
}

func (span keySpan) overlapsSpan(other keySpan) bool {
	return (len(other.end) == 0 || bytes.Compare(span.start, other.end) < 0) &&
		(len(span.end) == 0 || bytes.Compare(other.start, span.end) < 0)
}

// AddKey copies key.
func (set *ReadSet) AddKey(key []byte) { set.spans = append(set.spans, newPointSpan(key)) }

// AddRange copies [start, end). An empty end means no upper bound.
func (set *ReadSet) AddRange(start, end []byte) {
	set.spans = append(set.spans, keySpan{bytes.Clone(start), bytes.Clone(end)})
}

// MayBeChangedBy reports whether the log entry with data writes a key of the set, or does not list its changes.
func (set *ReadSet) MayBeChangedBy(data []byte) (isChanged bool) {
	err := visitChanges(data, func(change Write) {
		if change.Key[0] != userTag {
			return
		}
		written := newPointSpan(change.Key[1:])
		if change.Operation == OperationDeleteRange {
			// The end of a range without an upper bound is only a tag.
			written.end = change.Operand[min(1, len(change.Operand)):]
		}
		isChanged = isChanged || slices.ContainsFunc(set.spans, written.overlapsSpan)
	})
	return isChanged || err != nil
}
