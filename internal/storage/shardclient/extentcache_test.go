package shardclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
)

const testExtentBytes = 1000

// readThroughCache reports whether the extent at block was cached.
func readThroughCache(cache *extentCache, block int64) bool {
	extent := shard.Extent{Block: block, Length: testExtentBytes}
	data, isAdmitted := cache.getBytes(extent)
	if isAdmitted {
		cache.addBytes(extent, [][]byte{make([]byte, testExtentBytes)})
	}
	return data != nil
}

func TestExtentCacheKeepsRecentExtentsWithinItsSize(t *testing.T) {
	cache := newExtentCache(10 * (cacheEntryBytes + testExtentBytes))
	for block := range int64(200) {
		readThroughCache(cache, block)
		readThroughCache(cache, block)
		require.True(t, readThroughCache(cache, 0), "the extent that is read most often")
	}
	require.Equal(t, 10, cache.entries.Len())
}

func TestExtentCacheAdmitsNothingFromAScan(t *testing.T) {
	cache := newExtentCache(1 << 30)
	for range 3 {
		for block := range int64(missHistoryLength + 1) {
			require.False(t, readThroughCache(cache, block))
		}
	}
	require.Zero(t, cache.entries.Len())
}

func TestExtentCacheOfSizeZeroKeepsNothing(t *testing.T) {
	cache := newExtentCache(0)
	for range 3 {
		require.False(t, readThroughCache(cache, 0))
	}
}
