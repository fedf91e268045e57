package storage

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"restripe/internal/shard"
)

const (
	decodedCacheBytes = 64 << 20
	// decodedEntryBytes is charged for each entry, so that tiny extents are bounded too.
	decodedEntryBytes = 256
)

// decodedKey includes the checksum, because regressed metadata can issue an address twice.
type decodedKey struct {
	volume                shard.VolumeID
	block, offset, length int64
	checksum              uint64
}

func newDecodedKey(extent shard.Extent) decodedKey {
	return decodedKey{extent.Volume, extent.Block, extent.Offset, extent.Length, extent.Checksum}
}

// decodedCache holds the packed extents that were last decoded around a node. Such a read fetches a whole stripe's worth
// of bytes, so one popular object on a lost node could fill the reader's link. An extent's bytes never change, so an entry
// cannot become stale. Entries are verified, and are never written to or returned to a pool.
type decodedCache struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[decodedKey, []byte]
	// byteCount is the charge for all entries, and at most decodedCacheBytes while mutex is free.
	byteCount int
}

func newDecodedCache() *decodedCache {
	cache := &decodedCache{}
	// The only error is a size below 1.
	cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ decodedKey, data []byte) { cache.byteCount -= decodedEntryBytes + len(data) })
	return cache
}

func (cache *decodedCache) getBytes(extent shard.Extent) (data []byte, isCached bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.entries.Get(newDecodedKey(extent))
}

func (cache *decodedCache) addBytes(extent shard.Extent, data []byte) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	key := newDecodedKey(extent)
	if cache.entries.Contains(key) {
		return
	}
	cache.entries.Add(key, data)
	cache.byteCount += decodedEntryBytes + len(data)
	for cache.byteCount > decodedCacheBytes {
		cache.entries.RemoveOldest()
	}
}
