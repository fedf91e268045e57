package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestAuditPunchesJournaledBlocksOfShardWithoutLiveRows(t *testing.T) {
	ctx, disk, id := qos.WithClass(t.Context(), qos.ClassClient), memfs.New(), shard.ID{Volume: volumeID}
	options := shardstore.Options{Directory: shardDirectory, JournalDirectory: "journal", ReservedBytes: 8 << 20, FileSystem: disk}
	crashed, err := shardstore.Open(options)
	require.NoError(t, err)
	for _, blockIndex := range []int64{4, 0, 1} {
		ranges, buffer := shard.NewRanges(blockIndex, 1), make(shard.Buffer, shard.GetBufferSize(1))
		buffer.SetDataTags(id.Volume, id.Role, ranges)
		require.NoError(t, crashed.Write(ctx, id, ranges, buffer))
	}
	disk.Crash()
	_ = crashed.Close()
	options.Directory = "mountpoint"
	store, err := shardstore.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })

	credentials := rpctest.NewCredentials(t)
	node := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	storage.RegisterService(node.Server, node.Client, node.Peer.ID, store, storage.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))
	client := storage.NewClient(rpctest.StartEndpoint(t, credentials, topology.Peer{ID: gatewayID}).Client)
	ctx, location := storage.WithRootLineage(ctx, storage.Lineage{}), storage.Location{Peer: node.Peer, Shard: id}

	// Neither a read-only inspection nor an audit with a live row takes the records for stored blocks or discards them.
	allocated, err := client.ListAllocatedRanges(ctx, location)
	require.NoError(t, err)
	require.Empty(t, allocated)
	require.ErrorIs(t, client.AuditShard(ctx, location, shard.NewRanges(1, 1)), errkind.Corrupt)
	require.ErrorContains(t, store.EraseJournal(), id.String())

	require.NoError(t, client.AuditShard(ctx, location, nil))
	require.NoError(t, store.EraseJournal())
}
