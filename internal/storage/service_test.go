package storage_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
)

// writeBlock writes one valid block to a shard.
func (volume *testVolume) writeBlock(class qos.Class, id shard.ID, blockIndex int64) error {
	ranges, buffer := shard.NewRanges(blockIndex, 1), make(shard.Buffer, shard.GetBufferSize(1))
	buffer[0] = 1
	buffer.SetDataTags(id.Volume, id.Role, ranges)
	return volume.client.WriteShards(qos.WithClass(volume.ctx, class), volume.getNode(id).Peer, []shard.ID{id}, ranges, []shard.Buffer{buffer})
}

func (volume *testVolume) auditShard(id shard.ID) error {
	return volume.client.AuditShard(volume.ctx, volume.locateShard(id), volume.listStoredRanges(id.Role))
}

func TestFenceRefusesLateWrites(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.appendFullRow(1)
	audited, deleted := volume.shards[0], volume.shards[1]
	require.NoError(t, volume.auditShard(audited))
	require.ErrorIs(t, volume.writeBlock(qos.ClassClient, audited, 1), shard.ErrSealed)
	volume.requireDurable([]shard.ID{audited})
	require.NoError(t, volume.writeBlock(qos.ClassRepair, audited, 1))
	require.NoError(t, volume.writeBlock(qos.ClassClient, shard.ID{Volume: volumeID + 1}, 0))

	require.NoError(t, volume.client.DeleteShard(volume.ctx, volume.locateShard(deleted)))
	require.ErrorIs(t, volume.writeBlock(qos.ClassRepair, deleted, 0), errkind.Conflict)
	listed, err := volume.client.ListShards(volume.ctx, volume.getNode(deleted).Peer, volumeID.GetTablet())
	require.NoError(t, err)
	require.Empty(t, listed)
}

func TestAuditPunchesWriteInFlight(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.appendFullRow(1)
	id, blocked, resumed := volume.shards[0], make(chan struct{}), make(chan struct{})
	signalBlocked := sync.OnceFunc(func() { close(blocked) })
	volume.getNode(id).disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			signalBlocked()
			<-resumed
		}
		return nil
	})
	writeResult := make(chan error, 1)
	go func() { writeResult <- volume.writeBlock(qos.ClassClient, id, 5) }()
	<-blocked
	// The delay only gives an audit that ignores the write the time to finish.
	time.AfterFunc(200*time.Millisecond, func() { close(resumed) })
	require.NoError(t, volume.auditShard(id))
	require.NoError(t, <-writeResult)
	volume.requireDurable([]shard.ID{id})
}

func TestAuditPunchesExtraBlocksAndFindsMissingBlocks(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, narrowProfile)
	for _, blockCount := range []int64{24, 30, 3, 36, 24} {
		volume.appendRow(blockCount * shard.BlockSize)
	}
	// The second and last rows were never registered.
	volume.rows = []testRow{volume.rows[0], volume.rows[2], volume.rows[3]}
	for _, id := range volume.shards {
		require.NoError(t, volume.auditShard(id))
	}
	volume.requireDurable(volume.shards)

	punched, missing := volume.shards[4], volume.shards[13]
	require.NoError(t, volume.client.PunchRanges(volume.ctx, volume.locateShard(punched), shard.NewRanges(1, 1)))
	require.ErrorIs(t, volume.auditShard(punched), errkind.Corrupt)
	require.NoError(t, volume.getNode(missing).store.Delete(missing))
	require.ErrorIs(t, volume.auditShard(missing), errkind.Corrupt)
}

// listViolatedParity returns the parity shards whose signatures over ranges violate their equations.
func (volume *testVolume) listViolatedParity(ranges shard.Ranges, seed uint64) (violated []shard.ID) {
	var signatures testRow
	signatures.blocks.Count = 1
	for _, id := range volume.shards {
		signature, err := volume.client.SignRanges(volume.ctx, volume.locateShard(id), ranges, seed)
		require.NoError(volume.t, err)
		if id.Role.IsData() {
			signatures.chunks = append(signatures.chunks, signature)
		} else if !bytes.Equal(signatures.encodeChunk(id.Role), signature) {
			violated = append(violated, id)
		}
	}
	return violated
}

func TestSignaturesSatisfyParityEquations(t *testing.T) {
	runLayouts(t, func(t *testing.T, volume *testVolume, _ erasure.Profile) {
		volume.appendFullRow(3)
		volume.nextBlock += 300
		row := volume.appendFullRow(5)
		ranges := volume.listStoredRanges(volume.shards[0].Role)
		for seed := range uint64(3) {
			require.Empty(t, volume.listViolatedParity(ranges, seed))
		}
		volume.falsifyParity(13, row, 4)
		require.Equal(t, volume.listShardsOn(13), volume.listViolatedParity(ranges, 1))

		volume.corruptBlock(volume.shards[0], row.blocks.Start)
		_, err := volume.client.SignRanges(volume.ctx, volume.locateShard(volume.shards[0]), ranges, 1)
		require.ErrorIs(t, err, errkind.Corrupt)
	})
}

func TestWriteRefusesInvalidBuffers(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, narrowProfile)
	writeBuffers := func(nodeIndex int, blockCounts ...int64) error {
		var buffers []shard.Buffer
		for _, blockCount := range blockCounts {
			buffers = append(buffers, make(shard.Buffer, shard.GetBufferSize(blockCount)))
		}
		return volume.client.WriteShards(volume.ctx, volume.nodes[nodeIndex].Peer, volume.listShardsOn(nodeIndex), shard.NewRanges(0, 1), buffers)
	}
	require.ErrorIs(t, writeBuffers(0, 1), errkind.Corrupt)
	require.ErrorIs(t, writeBuffers(12, 1), errkind.Invalid)
	require.ErrorIs(t, writeBuffers(12, 2, 1), errkind.Invalid)
	require.ErrorIs(t, writeBuffers(slotCount), errkind.Invalid)
	volume.requireDurable(volume.shards)
}
