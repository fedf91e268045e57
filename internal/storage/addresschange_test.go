package storage_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/rpc/health"
	"restripe/internal/storage/shardstore/memfs"
)

func TestReadWaitsForNodeWhoseFormerAddressIsUnreachable(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row, moved, table := volume.appendFullRow(1), volume.nodes[12], volume.gateway.Client.Health
	former := volume.locateShards(volume.shards, 12)[12].Peer
	require.Eventually(t, func() bool {
		table.ReportLate(volume.ctx, former, time.Second)
		return slices.Contains(table.ListPeers(health.Unreachable), moved.Peer.ID)
	}, 5*time.Minute, 100*time.Millisecond)
	// The delay exceeds the longest hedge delay.
	delayOnce := sync.OnceFunc(func() { time.Sleep(time.Second) })
	moved.disk.SetInjector(func(memfs.Operation, string) error {
		delayOnce()
		return nil
	})
	_, err := volume.readRow(row, volume.locateShards(volume.shards, 0, 1, 13))
	require.NoError(t, err)
}
