package shardservice_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
)

// writeBlock writes one valid block to a shard.
func writeBlock(volume *storagetest.Volume, class qos.Class, id shard.ID, blockIndex int64) error {
	ranges, buffer := shard.NewRanges(blockIndex, 1), make(shard.Buffer, shard.GetBufferSize(1))
	buffer[0] = 1
	buffer.SetDataTags(id.Volume, id.Role, ranges)
	return volume.Client.WriteShards(
		qos.WithClass(volume.Context, class),
		volume.GetNode(id).Peer,
		[]shard.ID{id},
		ranges,
		[]shard.Buffer{buffer},
	)
}

func auditShard(volume *storagetest.Volume, id shard.ID) error {
	return volume.Client.AuditShard(volume.Context, volume.LocateShard(id), volume.ListStoredRanges(id.Role))
}

func TestFenceRefusesLateWrites(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(1)
	audited, deleted := volume.Shards[0], volume.Shards[1]
	require.NoError(t, auditShard(volume, audited))
	require.ErrorIs(t, writeBlock(volume, qos.ClassClient, audited, 1), shard.ErrSealed)
	volume.RequireDurable([]shard.ID{audited})
	require.NoError(t, writeBlock(volume, qos.ClassRepair, audited, 1))
	require.NoError(t, writeBlock(volume, qos.ClassClient, shard.ID{Volume: storagetest.VolumeID + 1}, 0))

	require.NoError(t, volume.Client.DeleteShard(volume.Context, volume.LocateShard(deleted)))
	require.ErrorIs(t, writeBlock(volume, qos.ClassRepair, deleted, 0), errkind.Conflict)
	listed, err := volume.Client.ListShards(volume.Context, volume.GetNode(deleted).Peer, storagetest.VolumeID.GetTablet())
	require.NoError(t, err)
	require.Empty(t, listed)
}

func TestAuditPunchesWriteInFlight(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(1)
	id, blocked, resumed := volume.Shards[0], make(chan struct{}), make(chan struct{})
	signalBlocked := sync.OnceFunc(func() { close(blocked) })
	volume.GetNode(id).Disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			signalBlocked()
			<-resumed
		}
		return nil
	})
	writeResult := make(chan error, 1)
	go func() { writeResult <- writeBlock(volume, qos.ClassClient, id, 5) }()
	<-blocked
	// The delay only gives an audit that ignores the write the time to finish.
	time.AfterFunc(200*time.Millisecond, func() { close(resumed) })
	require.NoError(t, auditShard(volume, id))
	require.NoError(t, <-writeResult)
	volume.RequireDurable([]shard.ID{id})
}

func TestAuditPunchesExtraBlocksAndFindsMissingBlocks(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.NarrowProfile)
	for _, blockCount := range []int64{24, 30, 3, 36, 24} {
		volume.AppendRow(blockCount * shard.BlockSize)
	}
	// The second and last rows were never registered.
	volume.Rows = []storagetest.Row{volume.Rows[0], volume.Rows[2], volume.Rows[3]}
	for _, id := range volume.Shards {
		require.NoError(t, auditShard(volume, id))
	}
	volume.RequireDurable(volume.Shards)

	punched, missing := volume.Shards[4], volume.Shards[13]
	require.NoError(t, volume.Client.PunchRanges(volume.Context, volume.LocateShard(punched), shard.NewRanges(1, 1)))
	require.ErrorIs(t, auditShard(volume, punched), errkind.Corrupt)
	require.NoError(t, volume.GetNode(missing).Store.Delete(missing))
	require.ErrorIs(t, auditShard(volume, missing), errkind.Corrupt)
}

// listViolatedParity returns the parity shards whose signatures over ranges violate their equations.
func listViolatedParity(volume *storagetest.Volume, ranges shard.Ranges, seed uint64) (violated []shard.ID) {
	var signatures storagetest.Row
	signatures.Blocks.Count = 1
	for _, id := range volume.Shards {
		signature, err := volume.Client.SignRanges(volume.Context, volume.LocateShard(id), ranges, seed)
		require.NoError(volume.T, err)
		if id.Role.IsData() {
			signatures.Chunks = append(signatures.Chunks, signature)
		} else if !bytes.Equal(signatures.EncodeChunk(id.Role), signature) {
			violated = append(violated, id)
		}
	}
	return violated
}

func TestSignaturesSatisfyParityEquations(t *testing.T) {
	storagetest.RunLayouts(t, func(t *testing.T, volume *storagetest.Volume, _ erasure.Profile) {
		volume.AppendFullRow(3)
		volume.NextBlock += 300
		row := volume.AppendFullRow(5)
		ranges := volume.ListStoredRanges(volume.Shards[0].Role)
		for seed := range uint64(3) {
			require.Empty(t, listViolatedParity(volume, ranges, seed))
		}
		volume.FalsifyParity(13, row, 4)
		require.Equal(t, volume.ListShardsOn(13), listViolatedParity(volume, ranges, 1))

		volume.CorruptBlock(volume.Shards[0], row.Blocks.Start)
		_, err := volume.Client.SignRanges(volume.Context, volume.LocateShard(volume.Shards[0]), ranges, 1)
		require.ErrorIs(t, err, errkind.Corrupt)
	})
}

func TestWriteRefusesInvalidBuffers(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.NarrowProfile)
	writeBuffers := func(nodeIndex int, blockCounts ...int64) error {
		var buffers []shard.Buffer
		for _, blockCount := range blockCounts {
			buffers = append(buffers, make(shard.Buffer, shard.GetBufferSize(blockCount)))
		}
		return volume.Client.WriteShards(
			volume.Context,
			volume.Nodes[nodeIndex].Peer,
			volume.ListShardsOn(nodeIndex),
			shard.NewRanges(0, 1),
			buffers,
		)
	}
	require.ErrorIs(t, writeBuffers(0, 1), errkind.Corrupt)
	require.ErrorIs(t, writeBuffers(12, 1), errkind.Invalid)
	require.ErrorIs(t, writeBuffers(12, 2, 1), errkind.Invalid)
	require.ErrorIs(t, writeBuffers(storagetest.SlotCount), errkind.Invalid)
	volume.RequireDurable(volume.Shards)
}

// startWithoutShardFiles starts a node whose journal holds blockIndexes of a shard, and whose shard directory is empty.
func startWithoutShardFiles(
	t *testing.T, id shard.ID, blockIndexes ...int64,
) (store *shardstore.Store, peer topology.Peer, client *shardclient.Client) {
	ctx, disk := qos.WithClass(t.Context(), qos.ClassClient), memfs.New()
	options := shardstore.Options{
		Directory:        storagetest.ShardDirectory,
		JournalDirectory: "journal",
		ReservedBytes:    8 << 20,
		FileSystem:       disk,
	}
	crashed, err := shardstore.Open(options)
	require.NoError(t, err)
	for _, blockIndex := range blockIndexes {
		ranges, buffer := shard.NewRanges(blockIndex, 1), make(shard.Buffer, shard.GetBufferSize(1))
		buffer.SetDataTags(id.Volume, id.Role, ranges)
		require.NoError(t, crashed.Write(ctx, id, ranges, buffer))
	}
	disk.Crash()
	_ = crashed.Close()
	options.Directory = "mountpoint"
	store, err = shardstore.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })

	credentials := rpctest.NewCredentials(t)
	node := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	shardservice.Register(
		node.Server,
		node.Client,
		node.Peer.ID,
		store,
		shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }),
	)
	gateway := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: storagetest.GatewayID})
	return store, node.Peer, shardclient.New(gateway.Client)
}

func TestAuditPunchesJournaledBlocksOfShardWithoutLiveRows(t *testing.T) {
	ctx, id := qos.WithClass(t.Context(), qos.ClassClient), shard.ID{Volume: storagetest.VolumeID}
	store, peer, client := startWithoutShardFiles(t, id, 4, 0, 1)
	ctx, location := storage.WithRootLineage(ctx, storage.Lineage{}), storage.Location{Peer: peer, Shard: id}

	// Neither a read-only inspection nor an audit with a live row takes the records for stored blocks or discards them.
	allocated, err := client.ListAllocatedRanges(ctx, location)
	require.NoError(t, err)
	require.Empty(t, allocated)
	require.ErrorIs(t, client.AuditShard(ctx, location, shard.NewRanges(1, 1)), errkind.Corrupt)
	require.ErrorContains(t, store.EraseJournal(), id.String())

	require.NoError(t, client.AuditShard(ctx, location, nil))
	require.NoError(t, store.EraseJournal())
}

func TestOnlySweepListsShardsWithoutFiles(t *testing.T) {
	ctx, id := qos.WithClass(t.Context(), qos.ClassClient), shard.ID{Volume: storagetest.VolumeID}
	_, peer, client := startWithoutShardFiles(t, id, 0)
	sweepContext := storage.WithRootLineage(ctx, storage.Lineage{})

	ids, err := client.ListShards(sweepContext, peer, shardstore.AllTablets)
	require.NoError(t, err)
	require.Equal(t, []shard.ID{id}, ids)
	ids, err = client.ListShards(sweepContext, peer, storagetest.VolumeID.GetTablet())
	require.NoError(t, err)
	require.Empty(t, ids)
	ids, err = client.ListShards(ctx, peer, shardstore.AllTablets)
	require.NoError(t, err)
	require.Empty(t, ids)
}
