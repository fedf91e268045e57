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
