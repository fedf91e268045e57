package storage_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/rpc"
	"restripe/internal/storage"
)

const clientWriteTimeout = 8 * time.Second

func (fixture proxiedRow) writeFirstChunk() error {
	write := storage.NodeWrite{Shards: fixture.shards[:1], Buffers: fixture.row.chunks[:1]}
	return fixture.client.WriteClientShards(fixture.ctx, fixture.sources[0].Peer, write, fixture.row.blocks, clientWriteTimeout)
}

// newRequestStallFilter is newStallFilter for the requests of a connection.
func newRequestStallFilter(t *testing.T, shouldStall func() bool) segmentFilter {
	filter := newStallFilter(t, shouldStall)
	return func(isAnswer bool, byteCount int) bool { return filter(!isAnswer, byteCount) }
}

func TestWriteThatKeepsSendingHasNoTimeout(t *testing.T) {
	t.Parallel()
	const chunkDuration = 2 * clientWriteTimeout
	require.NoError(t, newProxiedRow(t, func() segmentFilter {
		return func(_ bool, byteCount int) bool {
			return clock.Sleep(t.Context(), chunkDuration*time.Duration(byteCount)>>20) == nil
		}
	}).writeFirstChunk())
}

func TestStarvedWriteIsRepeatedIfNodeCompletesOtherWrites(t *testing.T) {
	t.Parallel()
	var hasStalled atomic.Bool
	fixture := newProxiedRow(t, func() segmentFilter { return newRequestStallFilter(t, func() bool { return !hasStalled.Swap(true) }) })
	starvedResult := make(chan error, 1)
	go func() { starvedResult <- fixture.writeFirstChunk() }()
	require.Eventually(t, hasStalled.Load, time.Minute, time.Millisecond)
	require.NoError(t, fixture.writeFirstChunk())
	require.NoError(t, <-starvedResult)
}

func TestWriteFailsIfNodeCompletesNoWrite(t *testing.T) {
	t.Parallel()
	fixture := newProxiedRow(t, func() segmentFilter { return newRequestStallFilter(t, func() bool { return true }) })
	require.ErrorIs(t, fixture.writeFirstChunk(), rpc.ErrTransport)
}
