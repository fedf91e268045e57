package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestOnlySweepListsShardsWithoutFiles(t *testing.T) {
	ctx, disk, id := qos.WithClass(t.Context(), qos.ClassClient), memfs.New(), shard.ID{Volume: volumeID}
	options := shardstore.Options{Directory: shardDirectory, JournalDirectory: "journal", ReservedBytes: 8 << 20, FileSystem: disk}
	crashed, err := shardstore.Open(options)
	require.NoError(t, err)
	ranges, buffer := shard.NewRanges(0, 1), make(shard.Buffer, shard.GetBufferSize(1))
	buffer.SetDataTags(id.Volume, id.Role, ranges)
	require.NoError(t, crashed.Write(ctx, id, ranges, buffer))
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
	sweepContext := storage.WithRootLineage(ctx, storage.Lineage{})

	ids, err := client.ListShards(sweepContext, node.Peer, shardstore.AllTablets)
	require.NoError(t, err)
	require.Equal(t, []shard.ID{id}, ids)
	ids, err = client.ListShards(sweepContext, node.Peer, volumeID.GetTablet())
	require.NoError(t, err)
	require.Empty(t, ids)
	ids, err = client.ListShards(ctx, node.Peer, shardstore.AllTablets)
	require.NoError(t, err)
	require.Empty(t, ids)
}
