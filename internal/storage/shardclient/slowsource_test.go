package shardclient_test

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
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
)

// The first repair shows its builder that the source is slow.
func TestRepairDecodesAroundASlowSource(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	require.Zero(
		t,
		countSlowReadsOfLastRepair(t, storagetest.SlotCount, storagetest.SlotCount),
		"reads of the slow disk in the second repair",
	)
}

func TestFirstRepairOfAnotherBuilderDecodesAroundASlowSource(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	knownbug.ExpectFailure(
		t,
		"F103",
		knownbug.CheckMaximum(
			"the reads of the slow disk",
			countSlowReadsOfLastRepair(t, storagetest.SlotCount, storagetest.SlotCount+1),
			0,
		),
	)
}

// The read of the slow source ends just before its disk would count as hung.
func TestFirstRepairDoesNotWaitForASlowSource(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(1)
	readCtx, releaseRead := context.WithTimeout(t.Context(), 9*time.Second)
	defer releaseRead()
	volume.Nodes[1].Disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			<-readCtx.Done()
		}
		return nil
	})
	request := volume.NewBuildRequest([]shard.ID{volume.AllocateShard(erasure.NewDataRole(0), storagetest.SlotCount)}, 0)
	request.Class = qos.ClassRepair
	_, err := storagetest.BuildShards(t.Context(), volume.Client, request)
	require.NoError(t, err)
	require.NoError(t, readCtx.Err(), "the repair has waited for the slow read")
}

// countSlowReadsOfLastRepair rebuilds slot 0 on each of targetNodes in turn, while the disk of slot 1 is slow.
func countSlowReadsOfLastRepair(t *testing.T, targetNodes ...int) int64 {
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(1)
	var readCount atomic.Int64
	volume.Nodes[1].Disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			readCount.Add(1)
			time.Sleep(3 * time.Second)
		}
		return nil
	})
	for _, targetNode := range targetNodes {
		readCount.Store(0)
		request := volume.NewBuildRequest([]shard.ID{volume.AllocateShard(erasure.NewDataRole(0), targetNode)}, 0)
		request.Class = qos.ClassRepair
		_, err := storagetest.BuildShards(t.Context(), volume.Client, request)
		require.NoError(t, err)
	}
	return readCount.Load()
}

// No disk call of the source takes storage.SlowReadDuration, but its first read waits in the disk's queue for longer.
func TestRepairDecodesAroundASourceWithAQueue(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(1)
	service, isOccupied := volume.Nodes[1].Service, make(chan struct{})
	service.SetCaps(0.1, 0.3, 1e9)
	// The wait must exceed 4 times the median input, which grows with the load of this machine.
	startedAt := time.Now()
	var latestReadDelay atomic.Int64
	for _, node := range volume.Nodes[2:storagetest.SlotCount] {
		node.Disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				latestReadDelay.Store(int64(time.Since(startedAt)))
			}
			return nil
		})
	}
	go func() {
		_ = service.GetScheduler().RunOperation(t.Context(), func() error {
			close(isOccupied)
			for t.Context().Err() == nil && time.Since(startedAt) < 5*time.Second+8*time.Duration(latestReadDelay.Load()) {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
	}()
	<-isOccupied
	repairSlotZero(t, volume)
	readCount := injectSlowReadErrors(volume, func() {})
	repairSlotZero(t, volume)
	require.Zero(t, readCount.Load(), "reads of the source in the second repair")
}
