package storage_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// startReaders repeats request in readerCount goroutines until the test ends.
func (volume *testVolume) startReaders(readerCount int, request storage.DataRequest) {
	var readers sync.WaitGroup
	volume.t.Cleanup(readers.Wait)
	for range readerCount {
		readers.Go(func() {
			for volume.ctx.Err() == nil {
				if _, err := volume.client.ReadData(volume.ctx, request); volume.ctx.Err() == nil && !assert.NoError(volume.t, err) {
					return
				}
			}
		})
	}
}

// newSharedLink returns a source of filters whose answers share bytesPerSecond.
func newSharedLink(ctx context.Context, bytesPerSecond rate.Limit) func() segmentFilter {
	link := rate.NewLimiter(bytesPerSecond, 16<<10)
	return func() segmentFilter {
		return func(isAnswer bool, byteCount int) bool { return !isAnswer || link.WaitN(ctx, byteCount) == nil }
	}
}

func TestStarvedConnectionDoesNotExcludeNodeWhileOtherPayloadsArriveSlowly(t *testing.T) {
	t.Parallel()
	var hasStalled atomic.Bool
	fixture := newProxiedRow(t, func() segmentFilter { return newStallFilter(t, func() bool { return !hasStalled.Swap(true) }) })
	slowSources := slices.Clone(fixture.sources[1:2])
	slowSources[0].Peer = startFilteringProxy(t, slowSources[0].Peer, newSharedLink(t.Context(), 100<<10))
	fixture.startReaders(1, storage.DataRequest{Sources: slowSources, Slots: []int{1}, UsedSlots: dataSlots, Blocks: fixture.row.blocks})
	fixture.requireFirstChunk()
}

func TestSaturatedLinkLimitsConcurrentReads(t *testing.T) {
	t.Parallel()
	const readerCount, sampleCount = 20, 100
	volume := newVolume(t, erasure.Nested, wideProfile)
	row, sources, newFilter := volume.appendFullRow(32), volume.locateShards(volume.shards[:dataSlots]), newSharedLink(t.Context(), 3<<20)
	for index, source := range sources {
		sources[index].Peer = startFilteringProxy(t, source.Peer, newFilter)
	}
	volume.startReaders(readerCount, storage.DataRequest{Sources: sources, Slots: listIndexes(dataSlots), UsedSlots: dataSlots, Blocks: row.blocks})
	require.Eventually(t, func() bool {
		for range sampleCount {
			if volume.gateway.Client.CountRunningCalls(qos.ClassClient) > readerCount*dataSlots/3 || clock.Sleep(t.Context(), 30*time.Millisecond) != nil {
				return false
			}
		}
		return true
	}, time.Minute, 100*time.Millisecond)
}

func TestSmallReadsDoNotQueueBehindLargeReadsOnCongestedLink(t *testing.T) {
	t.Parallel()
	const readerCount = 8
	volume := newVolume(t, erasure.Nested, wideProfile)
	row, sources := volume.appendFullRow(256), volume.locateShards(volume.shards[:1])
	slowSources := slices.Clone(sources)
	// A read of 1 MiB takes 4 s at first, and later 64 s.
	var segmentDelay atomic.Int64
	segmentDelay.Store(int64(time.Second / 16))
	slowSources[0].Peer = startFilteringProxy(t, sources[0].Peer, func() segmentFilter {
		return func(_ bool, byteCount int) bool {
			return clock.Sleep(t.Context(), time.Duration(segmentDelay.Load()*int64(byteCount)>>14)) == nil
		}
	})
	largeRequest := storage.DataRequest{Sources: slowSources, Slots: []int{0}, UsedSlots: dataSlots, Blocks: row.blocks}
	_, err := volume.client.ReadData(volume.ctx, largeRequest)
	require.NoError(t, err)
	segmentDelay.Store(int64(time.Second))
	volume.startReaders(readerCount, largeRequest)
	initialSlowCount := volume.gateway.Client.CountSlowArrivals()
	require.Eventually(t, func() bool { return volume.gateway.Client.CountSlowArrivals() > initialSlowCount }, time.Minute, 10*time.Millisecond)

	ctx, cancel := context.WithTimeout(volume.ctx, 30*time.Second)
	defer cancel()
	for _, blockCount := range []int64{1, 4, 16, 64} {
		_, err := volume.client.ReadData(ctx, storage.DataRequest{
			Sources: sources, Slots: []int{0}, UsedSlots: dataSlots, Blocks: shard.Range{Start: row.blocks.Start, Count: blockCount},
		})
		require.NoError(t, err, "blockCount %d", blockCount)
	}
}
