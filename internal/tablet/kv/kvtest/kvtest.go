// Package kvtest provides an in-memory kv.Store for tests.
package kvtest

import (
	"bytes"
	"slices"
)

type record struct{ key, value []byte }

// Store is a sorted slice. The zero value is empty.
type Store struct {
	records []record
	// isShared means that a clone uses records too, so the next write must copy it.
	isShared bool
}

// Clone returns an independent copy in constant time.
func (store *Store) Clone() *Store {
	store.isShared = true
	return &Store{records: store.records, isShared: true}
}

// CountKeys returns the number of stored keys.
func (store *Store) CountKeys() int { return len(store.records) }

func (store *Store) findKey(key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(
		store.records, key, func(stored record, key []byte) int { return bytes.Compare(stored.key, key) })
}

func (store *Store) replaceRecords(low, high int, records ...record) {
	if store.isShared {
		store.records, store.isShared = slices.Concat(store.records[:low], records, store.records[high:]), false
	} else {
		store.records = slices.Replace(store.records, low, high, records...)
	}
}

// Get implements kv.Store.
func (store *Store) Get(key []byte) []byte {
	if index, isFound := store.findKey(key); isFound {
		return bytes.Clone(store.records[index].value)
	}
	return nil
}

// Scan implements kv.Store.
func (store *Store) Scan(start, end []byte, visit func(key, value []byte) bool) {
	low, _ := store.findKey(start)
	for _, stored := range store.records[low:] {
		if bytes.Compare(stored.key, end) >= 0 || !visit(stored.key, stored.value) {
			return
		}
	}
}

// Set implements kv.Store.
func (store *Store) Set(key, value []byte) {
	low, isFound := store.findKey(key)
	high := low
	if isFound {
		high++
	}
	store.replaceRecords(low, high, record{key: bytes.Clone(key), value: bytes.Clone(value)})
}

// Delete implements kv.Store.
func (store *Store) Delete(key []byte) {
	if index, isFound := store.findKey(key); isFound {
		store.replaceRecords(index, index+1)
	}
}

// DeleteRange implements kv.Store.
func (store *Store) DeleteRange(start, end []byte) {
	low, _ := store.findKey(start)
	if high, _ := store.findKey(end); low < high {
		store.replaceRecords(low, high)
	}
}
