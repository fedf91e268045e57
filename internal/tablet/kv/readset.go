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
	return (len(other.end) == 0 || bytes.Compare(span.start, other.end) < 0) && (len(span.end) == 0 || bytes.Compare(other.start, span.end) < 0)
}

// AddKey copies key.
func (set *ReadSet) AddKey(key []byte) { set.spans = append(set.spans, newPointSpan(key)) }

// AddRange copies [start, end). An empty end means no upper bound.
func (set *ReadSet) AddRange(start, end []byte) {
	set.spans = append(set.spans, keySpan{bytes.Clone(start), bytes.Clone(end)})
}

// MayBeChangedBy reports whether command writes a key of the set, whatever its conditions.
func (set *ReadSet) MayBeChangedBy(command *Command) bool {
	return slices.ContainsFunc(command.Writes, func(write Write) bool {
		written := newPointSpan(write.Key)
		if write.Operation == OperationDeleteRange {
			written.end = write.Operand
		}
		return slices.ContainsFunc(set.spans, written.overlapsSpan)
	})
}
