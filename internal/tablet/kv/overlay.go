package kv

import (
	"bytes"
	"slices"

	"github.com/RaduBerinde/btreemap"
)

const overlayTreeDegree = 16

// overlay is a Store that keeps its writes in memory, on top of a source that does not change. It also reads each key
// only once. Callers must not modify the values that Get returns.
type overlay struct {
	source Source
	// deletedRanges hide keys of source, and precede all of records.
	deletedRanges []keySpan
	records       *btreemap.BTreeMap[[]byte, overlayRecord]
	// writtenBytes is the size of the arguments of all writes.
	writtenBytes int
}

type overlayRecord struct {
	// value is nil if the key is absent.
	value     []byte
	isWritten bool
}

func newOverlay(source Source) *overlay {
	return &overlay{source: source, records: btreemap.New[[]byte, overlayRecord](overlayTreeDegree, bytes.Compare)}
}

func (o *overlay) isInDeletedRange(key []byte) bool {
	return slices.ContainsFunc(o.deletedRanges, func(span keySpan) bool {
		return bytes.Compare(span.start, key) <= 0 && bytes.Compare(key, span.end) < 0
	})
}

func (o *overlay) Get(key []byte) []byte {
	_, record, isFound := o.records.Get(key)
	if !isFound && !o.isInDeletedRange(key) {
		record.value = o.source.Get(key)
		o.records.ReplaceOrInsert(bytes.Clone(key), record)
	}
	return record.value
}

// listKeys returns those of records in [start, end).
func (o *overlay) listKeys(start, end []byte) (keys [][]byte) {
	for key := range o.records.Ascend(btreemap.GE(start), btreemap.LT(end)) {
		keys = append(keys, key)
	}
	return keys
}

func (o *overlay) Scan(start, end []byte, visit func(key, value []byte) bool) {
	keys, more := o.listKeys(start, end), true
	visitRecordsBefore := func(limit []byte) {
		for ; more && len(keys) > 0 && bytes.Compare(keys[0], limit) < 0; keys = keys[1:] {
			if value := o.Get(keys[0]); value != nil {
				more = visit(keys[0], value)
			}
		}
	}
	o.source.Scan(start, end, func(key, value []byte) bool {
		visitRecordsBefore(key)
		isReplaced := len(keys) > 0 && bytes.Equal(keys[0], key)
		if more && !isReplaced && !o.isInDeletedRange(key) {
			more = visit(key, value)
		}
		return more
	})
	visitRecordsBefore(end)
}

func (o *overlay) Set(key, value []byte) {
	o.writtenBytes += len(key) + len(value)
	o.records.ReplaceOrInsert(bytes.Clone(key), overlayRecord{value: bytes.Clone(value), isWritten: true})
}

func (o *overlay) Delete(key []byte) { o.Set(key, nil) }

func (o *overlay) DeleteRange(start, end []byte) {
	o.writtenBytes += len(start) + len(end)
	o.deletedRanges = append(o.deletedRanges, keySpan{bytes.Clone(start), bytes.Clone(end)})
	for _, key := range o.listKeys(start, end) {
		o.records.Delete(key)
	}
}

// listWrittenRecords yields keys in order, with their values. That of a deleted key is nil.
func (o *overlay) listWrittenRecords(yield func(key, value []byte) bool) {
	for key, record := range o.records.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
		if record.isWritten && !yield(key, record.value) {
			return
		}
	}
}
