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
	buffers map[string]shard.Buffer
	// byteCount is the size of buffers, and at most inputCacheBytes.
	byteCount int
}

func newInputKey(terms []shardTerm, ranges shard.Ranges) string {
	return string(codec.Encode(terms)) + string(codec.Encode(ranges))
}

// addInput reports whether the cache has taken the ownership of buffer.
func (cache *inputCache) addInput(terms []shardTerm, ranges shard.Ranges, buffer shard.Buffer) (isAdded bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	key := newInputKey(terms, ranges)
	if cache.buffers[key] != nil || cache.byteCount+len(buffer) > inputCacheBytes {
		return false
	}
	if cache.buffers == nil {
		cache.buffers = map[string]shard.Buffer{}
	}
	cache.buffers[key] = buffer
	cache.byteCount += len(buffer)
	time.AfterFunc(build.RetentionDuration, func() { shard.ReleaseBuffers(cache.takeInput(terms, ranges)) })
	return true
}

// takeInput passes the ownership of an input to the caller, or returns nil.
func (cache *inputCache) takeInput(terms []shardTerm, ranges shard.Ranges) shard.Buffer {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if len(cache.buffers) == 0 {
		return nil
	}
	key := newInputKey(terms, ranges)
	buffer := cache.buffers[key]
	delete(cache.buffers, key)
	cache.byteCount -= len(buffer)
	return buffer
}

// cacheInputs requires that all fetches have ended.
func (current *attempt) cacheInputs() {
	for _, input := range current.fetches {
		if input.buffer != nil && current.client.local.inputs.addInput(input.terms, current.ranges, input.buffer) {
			current.detachBuffer(input.buffer)
		}
	}
}

// readUnlessCached answers a conversion from the cache if an earlier call for the same input has failed.
func (service *Service) readUnlessCached(ctx context.Context, owner *arena, request readRequest) (shard.Buffer, shard.TagSum, error) {
	if qos.GetClass(ctx) == qos.ClassConversion {
		if buffer := service.inputs.takeInput(request.Terms, request.Ranges); buffer != nil {
			owner.buffers = append(owner.buffers, buffer)
			return buffer, shard.TagSum{}, nil
		}
	}
	return service.readCombination(ctx, owner, request)
}
