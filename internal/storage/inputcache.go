package storage

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage/build"
)

// inputCacheBytes holds the inputs of one of the largest batches of a split, and of all batches under a low cap.
const inputCacheBytes = 24 << 20

// inputCache keeps the inputs of interrupted batches. A conversion that a repair has suspended thereby fetches only
// what the lost node still owed it. A source likewise keeps what it has read but could not send, because under a cap
// most inputs wait at their source. A block of a shard is written once, so an entry cannot become stale.
type inputCache struct {
	mutex   sync.Mutex
	entries map[string]*cachedInput
	// byteCount is the size of the buffers of entries, and at most inputCacheBytes.
	byteCount int
}

// cachedInput is in its cache until it is taken, or until expiry fires.
type cachedInput struct {
	buffer shard.Buffer
	expiry *time.Timer
}

func newInputKey(terms []shardTerm, ranges shard.Ranges) string {
	return string(codec.Encode(terms)) + string(codec.Encode(ranges))
}

// addInput reports whether the cache has taken the ownership of buffer.
func (cache *inputCache) addInput(terms []shardTerm, ranges shard.Ranges, buffer shard.Buffer) (isAdded bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	key := newInputKey(terms, ranges)
	if cache.entries[key] != nil || cache.byteCount+len(buffer) > inputCacheBytes {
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
func (cache *inputCache) expireInput(key string, entry *cachedInput) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.entries[key] == entry {
		shard.ReleaseBuffers(cache.removeInputLocked(key))
	}
}

// takeInput passes the ownership of an input to the caller, or returns nil.
func (cache *inputCache) takeInput(terms []shardTerm, ranges shard.Ranges) shard.Buffer {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if len(cache.entries) == 0 {
		return nil
	}
	return cache.removeInputLocked(newInputKey(terms, ranges))
}

func (cache *inputCache) removeInputLocked(key string) shard.Buffer {
	entry := cache.entries[key]
	if entry == nil {
		return nil
	}
	entry.expiry.Stop()
	delete(cache.entries, key)
	cache.byteCount -= len(entry.buffer)
	return entry.buffer
}

// cacheInputs requires that all fetches have ended.
func (current *attempt) cacheInputs() {
	for _, input := range current.fetches {
		if input.buffer != nil && current.inputs.addInput(input.terms, current.ranges, input.buffer) {
			current.detachBuffer(input.buffer)
		}
	}
}

// readUnlessCached answers a conversion from the cache if an earlier call for the same input has failed.
func (service *Service) readUnlessCached(ctx context.Context, owner *arena, request readRequest) (shard.Buffer, shard.TagSum, error) {
	if qos.GetClass(ctx) == qos.ClassConversion {
		if buffer := service.inputs.takeInput(request.Terms, request.Ranges); buffer != nil {
			owner.adoptBuffer(buffer)
			return buffer, shard.TagSum{}, nil
		}
	}
	return service.ReadCombination(ctx, owner, request)
}
