// Package table stores typed records in a tablet, under a one-byte key prefix per record type.
package table

import (
	"bytes"
	"encoding/binary"
	"slices"

	"restripe/internal/base/codec"
	"restripe/internal/tablet"
)

// Table is the key prefix of the records of one type. Its methods take keys without that prefix.
type Table[Record any] byte

// Row is a record with its key and its version, which is the Raft index of its last write.
type Row[Record any] struct {
	Key     []byte
	Record  Record
	Version uint64
}

// Span selects the keys that begin with Prefix and are not less than Start.
type Span struct{ Prefix, Start []byte }

// NewKey returns the tablet key of key.
func (table Table[Record]) NewKey(key []byte) []byte { return append([]byte{byte(table)}, key...) }

// HasKey reports whether a tablet key belongs to the table.
func (table Table[Record]) HasKey(key []byte) bool { return len(key) > 0 && key[0] == byte(table) }

// ParseRecord decodes an exported record if it belongs to the table.
func (table Table[Record]) ParseRecord(record tablet.Record) (row Row[Record], isInTable bool, err error) {
	if isInTable = table.HasKey(record.Key); isInTable {
		row.Key = record.Key[1:]
		row.Record, err = codec.Decode[Record](record.Value)
	}
	return row, isInTable, err
}

// Get returns the record at key, or the zero record and false.
func (table Table[Record]) Get(reader tablet.Reader, key []byte) (record Record, exists bool, err error) {
	value, version, err := reader.Get(table.NewKey(key))
	if err != nil || version == 0 {
		return record, false, err
	}
	record, err = codec.Decode[Record](value)
	return record, err == nil, err
}

// GetVersion returns the version of the record at key, or 0, without decoding the record.
func (table Table[Record]) GetVersion(reader tablet.Reader, key []byte) (uint64, error) {
	_, version, err := reader.Get(table.NewKey(key))
	return version, err
}

// Put stores record at key.
func (table Table[Record]) Put(transaction *tablet.Transaction, key []byte, record Record) {
	transaction.Put(table.NewKey(key), codec.Encode(record))
}

// Delete removes the record at key.
func (table Table[Record]) Delete(transaction *tablet.Transaction, key []byte) {
	transaction.Delete(table.NewKey(key))
}

// DeletePrefix removes every record whose key begins with prefix. It writes one tombstone per record,
// because many small range tombstones slow down every Pebble read.
func (table Table[Record]) DeletePrefix(transaction *tablet.Transaction, prefix []byte) error {
	start := table.NewKey(prefix)
	return transaction.Scan(start, GetPrefixEnd(start), func(key, _ []byte, _ uint64) (bool, error) {
		transaction.Delete(bytes.Clone(key))
		return true, nil
	})
}

// Scan visits the rows of span in key order until visit returns false. Row.Key is valid during the visit.
func (table Table[Record]) Scan(reader tablet.Reader, span Span, visit func(Row[Record]) (more bool, err error)) error {
	start, end := table.NewKey(span.Prefix), GetPrefixEnd(table.NewKey(span.Prefix))
	if bytes.Compare(span.Start, span.Prefix) > 0 {
		start = table.NewKey(span.Start)
	}
	return scanRecords(reader, start, end, visit)
}

// ScanRange is Scan over the keys [start, end).
func (table Table[Record]) ScanRange(
	reader tablet.Reader, start, end []byte, visit func(Row[Record]) (more bool, err error),
) error {
	return scanRecords(reader, table.NewKey(start), table.NewKey(end), visit)
}

// scanRecords takes tablet keys. A nil end means no upper bound.
func scanRecords[Record any](
	reader tablet.Reader, start, end []byte, visit func(Row[Record]) (more bool, err error),
) error {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return nil
	}
	return reader.Scan(start, end, func(key, value []byte, version uint64) (bool, error) {
		record, err := codec.Decode[Record](value)
		if err != nil {
			return false, err
		}
		return visit(Row[Record]{Key: key[1:], Record: record, Version: version})
	})
}

// List returns the first limit rows of span, for limit >= 1.
func (table Table[Record]) List(reader tablet.Reader, span Span, limit int) ([]Row[Record], error) {
	var rows []Row[Record]
	err := table.Scan(reader, span, func(row Row[Record]) (bool, error) {
		row.Key = bytes.Clone(row.Key)
		rows = append(rows, row)
		return len(rows) < limit, nil
	})
	return rows, err
}

// GetPrefixEnd returns the least key that is greater than every key beginning with prefix, or nil if
// there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for index, value := range slices.Backward(prefix) {
		if value != 0xff {
			return append(bytes.Clone(prefix[:index]), value+1)
		}
	}
	return nil
}

// AppendInteger appends a non-negative value to key in a form that sorts numerically.
func AppendInteger[Integer ~int | ~int64 | ~uint32 | ~uint64](key []byte, value Integer) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(key), uint64(value))
}

// GetFinalInteger returns the value that AppendInteger last appended to key.
func GetFinalInteger(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[len(key)-8:])) }
