package crash

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

func TestOldCopiesLeaveMostFreeSpaceToClients(t *testing.T) {
	const freeBytes = 1 << 20
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.reservedBytes, options.settings.GarbageDelay = reservedBytes, time.Hour
	c := startCluster(t, options)
	objects := c.putObjects("small/", slices.Repeat([]int64{chunkSize}, 600))
	c.limitFreeSpace(freeBytes, c.storageNodes...)
	maxStoredBytes := c.getStatus().StoredBytes + freeBytes*int64(len(c.storageNodes))/3
	c.setPackDelay(0)
	require.Eventually(t, func() bool { return c.getStatus().Packing.PackedBytes > 0 }, testTimeout, pollInterval)
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
		require.Less(t, c.getStatus().StoredBytes, maxStoredBytes)
	}
	c.collectGarbage()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestCollectionAfterBlockedSplitDoesNotGrowData(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.reservedBytes = reservedBytes
	c := startCluster(t, options)
	objects := c.putObjects("small/", slices.Repeat([]int64{chunkSize}, 240))
	storedBytes := c.collectGarbage().StoredBytes
	c.limitFreeSpace(reservedBytes/2, c.storageNodes...)
	c.requireBlockedBySpace(c.startConversion(narrowProfile))
	var kept []workload.Object
	for group := range slices.Chunk(objects, 20) {
		c.deleteKey(group[0].Key)
		kept = append(kept, group[1:]...)
	}
	require.Less(t, c.collectGarbage().StoredBytes, storedBytes)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, kept))
}

// A quarter of the reserve holds one row on a node with a parity slot.
func TestCollectionOnFullClusterNeedsSpaceForOneRow(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.reservedBytes, options.settings.TabletCount = 4*(2*(chunkSize+8<<10)+8<<10), 2
	c := startCluster(t, options)
	objects := c.putObjects("small/", slices.Repeat([]int64{chunkSize}, 600))
	c.collectGarbage()
	for _, node := range c.storageNodes {
		node.shardDisk.SetCapacity(node.sumAllocatedBytes() + options.reservedBytes)
	}
	for _, node := range c.storageNodes {
		require.Eventually(t, func() bool { return c.getNodeRecord(node).FreeBytes < options.reservedBytes }, testTimeout, pollInterval)
	}
	kept := c.deleteMostObjects(objects, 3)
	c.collectGarbage()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, kept))
}

func TestCollectionDoesNotWaitForMoveOfDeletedObjects(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	// A move takes minutes under this cap.
	options.settings.ChunkSize, options.linkBandwidth, options.settings.ConversionCap = 1<<20, 10<<20, 0.01
	c := startCluster(t, options)
	objects := c.putObjects("small/", slices.Repeat([]int64{1 << 20}, 12))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	require.Eventually(t, func() bool { return c.getStatus().Packing.MovingCount > 0 }, testTimeout, pollInterval)
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	require.NoError(t, c.admin.CollectGarbage(ctx, true))
	require.Zero(t, c.getStatus().StoredBytes)
}
