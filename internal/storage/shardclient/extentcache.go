package shardclient

import (
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"restripe/internal/shard"
)

const (
	// cacheEntryBytes is charged for each entry, so that tiny extents are bounded too.
	cacheEntryBytes = 256
	// missHistoryLength is the number of recent misses among which an extent must recur to be cached.
	missHistoryLength = 1024
)

// extentKey includes the checksum, because regressed metadata can issue an address twice.
type extentKey struct {
	volume                shard.VolumeID
	block, offset, length int64
	checksum              uint64
}

func newExtentKey(extent shard.Extent) extentKey {
	return extentKey{extent.Volume, extent.Block, extent.Offset, extent.Length, extent.Checksum}
}

// extentCache holds the packed extents that are read repeatedly. All reads of such an extent go to one or two nodes,
// and fetch a whole stripe's worth of bytes while one of those is down. A restore, which reads each object once, adds
// no entry.
//
// An extent's bytes never change, so an entry cannot become stale. Entries are verified, and are never written to or
// returned to a pool.
type extentCache struct {
	maxBytes int64
	mutex    sync.Mutex
	entries  *simplelru.LRU[extentKey, []byte]
	misses   *simplelru.LRU[extentKey, struct{}]
	// byteCount is the charge for all entries, and at most maxBytes while mutex is free.
	byteCount int64
}

func newExtentCache(maxBytes int64) *extentCache {
	cache := &extentCache{maxBytes: maxBytes}
	// The only error is a size below 1.
	cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(key extentKey, _ []byte) { cache.byteCount -= key.getCharge() })
	cache.misses, _ = simplelru.NewLRU[extentKey, struct{}](missHistoryLength, nil)
	return cache
}

func (key extentKey) getCharge() int64 { return cacheEntryBytes + key.length }

// getBytes returns nil after a miss, and then reports whether the caller should pass what it reads to addBytes.
func (cache *extentCache) getBytes(extent shard.Extent) (data []byte, isAdmitted bool) {
	key := newExtentKey(extent)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if data, isCached := cache.entries.Get(key); isCached {
		return data, false
	}
	isRepeated := cache.misses.Contains(key)
	cache.misses.Add(key, struct{}{})
	return nil, isRepeated && key.getCharge() <= cache.maxBytes
}

// addBytes copies parts, which are the verified bytes of the whole extent.
func (cache *extentCache) addBytes(extent shard.Extent, parts [][]byte) {
	key, data := newExtentKey(extent), slices.Concat(parts...)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.entries.Contains(key) {
		return
	}
	cache.entries.Add(key, data)
	cache.byteCount += key.getCharge()
	for cache.byteCount > cache.maxBytes {
		cache.entries.RemoveOldest()
	}
}
