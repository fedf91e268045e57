package metadata

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"restripe/internal/base/codec"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
)

const (
	maxCachedRuleSetCount = 16384
	// maxCachedRuleBytes refers to the encoded rules, which have at most 1 MiB per bucket.
	maxCachedRuleBytes = 8 << 20
)

// decodedRules is shared by all tablets of the process, since each has the same rules for a bucket.
var decodedRules = newRuleCache(maxCachedRuleBytes)

// ruleSetID needs no invalidation, because every change of a bucket's rules has a new configuration epoch.
type ruleSetID struct {
	bucket             bucketmeta.BucketID
	configurationEpoch uint64
}

type ruleSet struct {
	rules        lifecycle.Rules
	encodedBytes int
}

// ruleCache holds decoded lifecycle rules, and evicts the least recently used.
type ruleCache struct {
	mutex               sync.Mutex
	entries             *simplelru.LRU[ruleSetID, ruleSet]
	usedBytes, maxBytes int
}

func newRuleCache(maxBytes int) *ruleCache {
	cache := &ruleCache{maxBytes: maxBytes}
	cache.entries, _ = simplelru.NewLRU(
		maxCachedRuleSetCount,
		func(_ ruleSetID, evicted ruleSet) { cache.usedBytes -= evicted.encodedBytes },
	)
	return cache
}

// getRules returns rules that the caller must not modify. id must be from a marker in reader that has HasLifecycle.
func (cache *ruleCache) getRules(reader tablet.Reader, id ruleSetID) (lifecycle.Rules, error) {
	cache.mutex.Lock()
	entry, isCached := cache.entries.Get(id)
	cache.mutex.Unlock()
	if isCached {
		return entry.rules, nil
	}
	encoded, _, err := reader.Get(lifecycleTable.NewKey(id.bucket[:]))
	if err != nil {
		return nil, err
	}
	rules, err := codec.Decode[lifecycle.Rules](encoded)
	if err == nil {
		cache.addEntry(id, ruleSet{rules, len(encoded)})
	}
	return rules, err
}

func (cache *ruleCache) addEntry(id ruleSetID, entry ruleSet) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	// A concurrent miss may have added id, and Add would replace it without the eviction callback.
	cache.entries.Remove(id)
	cache.entries.Add(id, entry)
	for cache.usedBytes += entry.encodedBytes; cache.usedBytes > cache.maxBytes; {
		cache.entries.RemoveOldest()
	}
}
