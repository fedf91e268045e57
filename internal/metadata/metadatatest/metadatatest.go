// Package metadatatest has the readers and the keys that the tests of several metadata packages use.
package metadatatest

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

// Snapshot is a tablet.Reader of records in key order.
type Snapshot []tablet.Record

func (records Snapshot) findKey(key []byte) (int, bool) {
	return slices.BinarySearchFunc(
		records,
		key,
		func(record tablet.Record, key []byte) int { return bytes.Compare(record.Key, key) },
	)
}

// Get implements tablet.Reader. Every record has version 1.
func (records Snapshot) Get(key []byte) ([]byte, uint64, error) {
	if index, exists := records.findKey(key); exists {
		return records[index].Value, 1, nil
	}
	return nil, 0, nil
}

// Scan implements tablet.Reader.
func (records Snapshot) Scan(start, end []byte, visit func(key, value []byte, version uint64) (bool, error)) error {
	index, _ := records.findKey(start)
	for _, record := range records[index:] {
		if len(end) > 0 && bytes.Compare(record.Key, end) >= 0 {
			break
		}
		if more, err := visit(record.Key, record.Value, 1); err != nil || !more {
			return err
		}
	}
	return nil
}

// CountingReader counts the records that are read, by table prefix.
type CountingReader struct {
	tablet.Reader
	ReadCounts map[byte]int
}

func (reader CountingReader) Get(key []byte) ([]byte, uint64, error) {
	reader.ReadCounts[key[0]]++
	return reader.Reader.Get(key)
}

func (reader CountingReader) Scan(
	start, end []byte,
	visit func(key, value []byte, version uint64) (bool, error),
) error {
	return reader.Reader.Scan(start, end, func(key, value []byte, version uint64) (bool, error) {
		reader.ReadCounts[key[0]]++
		return visit(key, value, version)
	})
}

// BoundaryKeys is sorted, and has the neighbours that the encoding of keys must keep apart.
var BoundaryKeys = []string{"", "a", "a\x00", "a\x00\x00", "a\x01", "a/", "b", "c", "d", "e", "\xff"}

// DrawRange returns a part of keys that is not empty.
func DrawRange(random *rand.Rand, keys keyspace.KeyRange) keyspace.KeyRange {
	inside := slices.DeleteFunc(slices.Clone(BoundaryKeys), func(key string) bool { return !keys.HasKey(key) })
	start := random.IntN(len(inside))
	ends := append(slices.Clone(inside[start+1:]), keys.End)
	return keyspace.KeyRange{Start: inside[start], End: ends[random.IntN(len(ends))]}
}
