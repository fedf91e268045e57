package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
)

func TestDecodedCacheKeepsRecentExtentsWithinItsSize(t *testing.T) {
	cache, data := newDecodedCache(), make([]byte, 1<<20)
	for block := range int64(200) {
		cache.addBytes(shard.Extent{Block: block}, data)
		cache.addBytes(shard.Extent{Block: block}, data)
		_, isCached := cache.getBytes(shard.Extent{Block: 0})
		require.True(t, isCached, "the extent that is read again and again")
	}
	require.Equal(t, decodedCacheBytes/(decodedEntryBytes+len(data)), cache.entries.Len())
}
