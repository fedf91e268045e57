package shardclient_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/storage/storagetest"
)

// injectSlowReadErrors makes each read of the disk of slot 1 call onRead, and fail with EIO after 250 ms.
func injectSlowReadErrors(volume *storagetest.Volume, onRead func()) (readCount *atomic.Int64) {
	readCount = &atomic.Int64{}
	volume.Nodes[1].Disk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation != memfs.OperationRead {
			return nil
		}
		readCount.Add(1)
		onRead()
		time.Sleep(250 * time.Millisecond)
		return syscall.EIO
	})
	return readCount
}

func repairSlotZero(t *testing.T, volume *storagetest.Volume) (corruptSources []shard.ID) {
	targets := []shard.ID{volume.AllocateShard(erasure.NewDataRole(0), storagetest.SlotCount)}
	request := volume.NewBuildRequest(targets, 0)
	request.Class = qos.ClassRepair
	report, err := storagetest.BuildShards(t.Context(), volume.Client, request)
	require.NoError(t, err)
	volume.RequireDurable(targets)
	return report.CorruptSources
}

func TestRepairDoesNotLocateASlowReadError(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	volume.AppendFullRow(8)
	readCount := injectSlowReadErrors(volume, func() {})
	repairSlotZero(t, volume)
	require.EqualValues(t, 1, readCount.Load())
}

func TestSlowReadErrorOutlastsItsCaller(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	rows := shard.Ranges{volume.AppendFullRow(8).Blocks}
	scrubCtx, source := qos.WithClass(t.Context(), qos.ClassScrub), volume.LocateShard(volume.ListShardsOn(1)[0])
	abandonedCtx, abandon := context.WithCancel(scrubCtx)
	defer abandon()
	injectSlowReadErrors(volume, abandon)
	_, err := volume.Client.SignRanges(abandonedCtx, source, rows, 1)
	require.Error(t, err)
	// Only the record of the abandoned read can fail a later one.
	volume.Nodes[1].Disk.SetInjector(nil)
	require.Eventually(t, func() bool {
		_, err := volume.Client.SignRanges(scrubCtx, source, rows, 1)
		return errkind.GetKind(err) == errkind.Corrupt
	}, 10*time.Second, 50*time.Millisecond)
}

// A record of a transient error would otherwise make intact blocks undecodable.
func TestRepairReadsAShardWithASlowErrorThatItNeeds(t *testing.T) {
	t.Parallel()
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	rows := shard.Ranges{volume.AppendFullRow(8).Blocks}
	injectSlowReadErrors(volume, func() {})
	_, err := volume.Client.SignRanges(volume.Context, volume.LocateShard(volume.ListShardsOn(1)[0]), rows, 1)
	require.ErrorIs(t, err, errkind.Corrupt)
	volume.Nodes[1].Disk.SetInjector(nil)
	for _, id := range volume.ListShardsOn(0, 2, 3) {
		require.NoError(t, volume.GetNode(id).Store.Delete(id))
	}
	require.Contains(t, repairSlotZero(t, volume), volume.ListShardsOn(1)[0])
}
