package storage_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore/memfs"
)

// A row of records format 1 has no digest, so only its nodes keep another row from taking its address.
func TestRowWithoutDigestCannotBeReplaced(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	row := volume.appendFullRow(1)
	foreign := volume.newForeignRow(row, dataSlots)
	for _, id := range volume.shards {
		peer, chunks := volume.getNode(id).Peer, []shard.Buffer{foreign.encodeChunk(id.Role)}
		err := volume.client.WriteShards(volume.ctx, peer, []shard.ID{id}, shard.Ranges{row.blocks}, chunks)
		require.ErrorIs(t, err, shard.ErrReused)
	}
	buffers, err := volume.client.ReadData(volume.ctx, storage.DataRequest{
		Sources: volume.locateShards(volume.shards), Slots: listIndexes(dataSlots), UsedSlots: dataSlots,
		Blocks: row.blocks, ReportCorrupt: func(shard.ID) {},
	})
	require.NoError(t, err)
	require.Equal(t, row.chunks, buffers)
}

// The first repair shows its builder that the source is slow.
func TestRepairDecodesAroundASlowSource(t *testing.T) {
	t.Parallel()
	require.Zero(t, countSlowReadsOfLastRepair(t, slotCount, slotCount), "reads of the slow disk in the second repair")
}

func TestFirstRepairOfAnotherBuilderDecodesAroundASlowSource(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "F103", knownbug.CheckMaximum("the reads of the slow disk", countSlowReadsOfLastRepair(t, slotCount, slotCount+1), 0))
}

// The read of the slow source ends just before its disk would count as hung.
func TestFirstRepairDoesNotWaitForASlowSource(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.appendFullRow(1)
	readCtx, releaseRead := context.WithTimeout(t.Context(), 9*time.Second)
	defer releaseRead()
	volume.nodes[1].disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			<-readCtx.Done()
		}
		return nil
	})
	request := volume.newBuildRequest([]shard.ID{volume.allocateShard(erasure.NewDataRole(0), slotCount)}, 0)
	request.Class = qos.ClassRepair
	_, err := storage.BuildShards(t.Context(), volume.client, request)
	require.NoError(t, err)
	require.NoError(t, readCtx.Err(), "the repair has waited for the slow read")
}

// countSlowReadsOfLastRepair rebuilds slot 0 on each of targetNodes in turn, while the disk of slot 1 is slow.
func countSlowReadsOfLastRepair(t *testing.T, targetNodes ...int) int64 {
	volume := newVolume(t, erasure.Nested, wideProfile)
	volume.appendFullRow(1)
	var readCount atomic.Int64
	volume.nodes[1].disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			readCount.Add(1)
			time.Sleep(3 * time.Second)
		}
		return nil
	})
	for _, targetNode := range targetNodes {
		readCount.Store(0)
		request := volume.newBuildRequest([]shard.ID{volume.allocateShard(erasure.NewDataRole(0), targetNode)}, 0)
		request.Class = qos.ClassRepair
		_, err := storage.BuildShards(t.Context(), volume.client, request)
		require.NoError(t, err)
	}
	return readCount.Load()
}
