// Package inputcache keeps the inputs of interrupted conversion batches, so that no input is read or sent twice.
package inputcache

import (
	"sync"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
)

// maxBytes holds the inputs of one of the largest batches of a split, and of all batches under a low cap.
const maxBytes = 24 << 20

// Cache keeps the inputs of interrupted batches. A conversion that a repair has suspended thereby fetches only
// what the lost node still owed it. A source likewise keeps what it has read but could not send, because under a cap
// most inputs wait at their source. A block of a shard is written once, so an entry cannot become stale.
type Cache struct {
	mutex   sync.Mutex
	entries map[string]*cachedInput
	// byteCount is the size of the buffers of entries, and at most maxBytes.
	byteCount int
}

// cachedInput is in its cache until it is taken, or until expiry fires.
type cachedInput struct {
	buffer shard.Buffer
	expiry *time.Timer
}

func newInputKey(terms []storage.ShardTerm, ranges shard.Ranges) string {
	return string(codec.Encode(terms)) + string(codec.Encode(ranges))
}

// AddInput reports whether the cache has taken the ownership of buffer.
func (cache *Cache) AddInput(terms []storage.ShardTerm, ranges shard.Ranges, buffer shard.Buffer) (isAdded bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	key := newInputKey(terms, ranges)
	if cache.entries[key] != nil || cache.byteCount+len(buffer) > maxBytes {
		return false
	}
	if cache.entries == nil {
		cache.entries = map[string]*cachedInput{}
	}
	entry := &cachedInput{buffer: buffer}
	entry.expiry = time.AfterFunc(build.RetentionDuration, func() { cache.expireInput(key, entry) })
	cache.entries[key] = entry
	cache.byteCount += len(buffer)
	return true
}

// expireInput does nothing if entry was taken after its timer had fired.
func (cache *Cache) expireInput(key string, entry *cachedInput) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.entries[key] == entry {
		shard.ReleaseBuffers(cache.removeInputLocked(key))
	}
}

// TakeInput passes the ownership of an input to the caller, or returns nil.
func (cache *Cache) TakeInput(terms []storage.ShardTerm, ranges shard.Ranges) shard.Buffer {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if len(cache.entries) == 0 {
		return nil
	}
	return cache.removeInputLocked(newInputKey(terms, ranges))
}

func (cache *Cache) removeInputLocked(key string) shard.Buffer {
	entry := cache.entries[key]
	if entry == nil {
		return nil
	}
	entry.expiry.Stop()
	delete(cache.entries, key)
	cache.byteCount -= len(entry.buffer)
	return entry.buffer
}
