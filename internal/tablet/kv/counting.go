package kv

import "bytes"

// maxPointDeleteCount is the size up to which a range is deleted key by key: each range tombstone
// slows every read of Pebble's memtable until the next flush.
const maxPointDeleteCount = 256

// maxPointDeleteBytes bounds the keys of such deletions in one command, and thus their part of a log entry.
const maxPointDeleteBytes = 4 << 20

// countingStore writes to store, and sums the change in live key and value bytes.
type countingStore struct {
	store Store
	// prefixSize bytes of each key are not counted.
	prefixSize int
	byteDelta  int64
	// isInserting means that Set gets only absent keys. That of a new outcome always is.
	isInserting      bool
	pointDeleteBytes int
}

func (counting *countingStore) measureRecord(key, value []byte) int64 {
	if value == nil {
		return 0
	}
	return int64(len(key) - counting.prefixSize + len(value))
}

func (counting *countingStore) Set(key, value []byte) {
	counting.byteDelta += counting.measureRecord(key, value)
	if !counting.isInserting {
		counting.byteDelta -= counting.measureRecord(key, counting.store.Get(key))
	}
	counting.store.Set(key, value)
}

func (counting *countingStore) Delete(key []byte) {
	if value := counting.store.Get(key); value != nil {
		counting.byteDelta -= counting.measureRecord(key, value)
		counting.store.Delete(key)
	}
}

func (counting *countingStore) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	var keys [][]byte
	keyBytes := 0
	counting.store.Scan(start, end, func(key, value []byte) bool {
		counting.byteDelta -= counting.measureRecord(key, value)
		if len(keys) <= maxPointDeleteCount {
			keys = append(keys, bytes.Clone(key))
			keyBytes += len(key)
		}
		return true
	})
	if len(keys) > maxPointDeleteCount || counting.pointDeleteBytes+keyBytes > maxPointDeleteBytes {
		counting.store.DeleteRange(start, end)
		return
	}
	counting.pointDeleteBytes += keyBytes
	for _, key := range keys {
		counting.store.Delete(key)
	}
}
