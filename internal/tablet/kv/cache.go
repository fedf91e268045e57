package kv

import "bytes"

const (
	maxCachedBytes = 1 << 20
	// cacheEntryOverheadBytes approximates the memory of a cacheEntry and its map slot.
	cacheEntryOverheadBytes = 128
)

// Cache is a write-back Store. Commands share keys, such as the horizon, the byte count and counters,
// and it reads and writes each of them once for many commands. Nothing else may write the keys that
// it holds, and callers must not modify the values that Get returns.
type Cache struct {
	store   Store
	entries map[string]*cacheEntry
	// dirty is in the order of the first writes, which keeps WriteBack deterministic.
	dirty     []*cacheEntry
	byteCount int
}

type cacheEntry struct {
	key string
	// value is nil if the key is absent.
	value   []byte
	isDirty bool
}

// NewCache returns an empty cache of store.
func NewCache(store Store) *Cache { return &Cache{store: store} }

func (cache *Cache) addEntry(key, value []byte) *cacheEntry {
	if cache.entries == nil {
		cache.entries = map[string]*cacheEntry{}
	}
	entry := &cacheEntry{key: string(key), value: value}
	cache.entries[entry.key] = entry
	cache.byteCount += cacheEntryOverheadBytes + len(key) + len(value)
	return entry
}

// Get implements Source.
func (cache *Cache) Get(key []byte) []byte {
	if entry := cache.entries[string(key)]; entry != nil {
		return entry.value
	}
	return cache.addEntry(key, cache.store.Get(key)).value
}

// Scan implements Source.
func (cache *Cache) Scan(start, end []byte, visit func(key, value []byte) bool) {
	cache.WriteBack()
	cache.store.Scan(start, end, visit)
}

// Set implements Store.
func (cache *Cache) Set(key, value []byte) {
	entry := cache.entries[string(key)]
	if entry == nil {
		entry = cache.addEntry(key, nil)
	}
	if !entry.isDirty {
		cache.dirty = append(cache.dirty, entry)
	}
	cache.byteCount += len(value) - len(entry.value)
	entry.value, entry.isDirty = bytes.Clone(value), true
}

// Delete implements Store.
func (cache *Cache) Delete(key []byte) { cache.Set(key, nil) }

// DeleteRange implements Store.
func (cache *Cache) DeleteRange(start, end []byte) {
	cache.Clear()
	cache.store.DeleteRange(start, end)
}

// WriteBack passes the buffered writes to the store.
func (cache *Cache) WriteBack() {
	for _, entry := range cache.dirty {
		if entry.isDirty = false; entry.value == nil {
			cache.store.Delete([]byte(entry.key))
		} else {
			cache.store.Set([]byte(entry.key), entry.value)
		}
	}
	cache.dirty = nil
	cache.Trim(maxCachedBytes)
}

// Trim frees the memory of a cache without buffered writes if it exceeds maxBytes.
func (cache *Cache) Trim(maxBytes int) {
	if cache.byteCount > maxBytes && len(cache.dirty) == 0 {
		cache.entries, cache.byteCount = nil, 0
	}
}

// Clear calls WriteBack and frees the cache's memory.
func (cache *Cache) Clear() {
	cache.WriteBack()
	cache.entries, cache.byteCount = nil, 0
}
