package inputcache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/storage/build"
)

func TestCachedInputExpiresByItsOwnAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache Cache
		ranges := shard.NewRanges(0, 1)
		for range 3 {
			require.True(t, cache.AddInput(nil, ranges, shard.AllocateBuffer(1)))
			time.Sleep(build.RetentionDuration - time.Second)
			require.NotNil(t, cache.TakeInput(nil, ranges), "the timer of an earlier entry has evicted this one")
		}
		require.True(t, cache.AddInput(nil, ranges, shard.AllocateBuffer(1)))
		time.Sleep(build.RetentionDuration + time.Second)
		require.Nil(t, cache.TakeInput(nil, ranges))
		require.Zero(t, cache.byteCount)
	})
}
