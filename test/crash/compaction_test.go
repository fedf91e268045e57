package crash

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/cluster"
	"restripe/internal/control/controller"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// maxOpenVolumeCount is for one tablet: the general and staging volumes of gateways, and a packed one.
const maxOpenVolumeCount = 2*controller.OpenVolumeTarget + 1

var (
	restartCount  = flag.Int("restarts", 10, "number of rolling node restarts")
	survivorCount = flag.Int("survivors", 12, "number of objects that remain when 59 of every 60 have been deleted")
)

func (c *testCluster) getStatus() *admin.Status {
	c.t.Helper()
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	return status
}

// collectGarbage also requires that all packing and compaction has succeeded.
func (c *testCluster) collectGarbage() *admin.Status {
	c.t.Helper()
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	status := c.getStatus()
	require.Equal(c.t, admin.PackingStatus{PackedBytes: status.Packing.PackedBytes, CompactedBytes: status.Packing.CompactedBytes}, status.Packing)
	return status
}

func drawSizes(random *rand.Rand, objectCount int, minSize, maxSize int64) []int64 {
	sizes := make([]int64, objectCount)
	for index := range sizes {
		sizes[index] = minSize + random.Int64N(maxSize-minSize+1)
	}
	return sizes
}

func sumSizes(objects []workload.Object) (byteCount int64) {
	for _, object := range objects {
		byteCount += object.Size
	}
	return byteCount
}

// deleteMostObjects returns the first of every period objects, and deletes the others.
func (c *testCluster) deleteMostObjects(objects []workload.Object, period int) (kept []workload.Object) {
	c.t.Helper()
	var deleted []workload.Object
	for group := range slices.Chunk(objects, period) {
		kept, deleted = append(kept, group[0]), append(deleted, group[1:]...)
	}
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, deleted))
	return kept
}

// waitUntilCompacted returns once the tablet has only objects, in at most twice the volumes that they need, plus the open ones.
func (c *testCluster) waitUntilCompacted(objects []workload.Object) {
	c.t.Helper()
	neededCount := int((sumSizes(objects) + c.settings.VolumeSize - 1) / c.settings.VolumeSize)
	c.waitUntil(fmt.Sprintf("%d bytes take at most twice %d volumes, plus the open ones", sumSizes(objects), neededCount), func() string {
		status := c.getStatus()
		description := fmt.Sprintf("%d bytes in %d volumes, %+v", status.LogicalBytes, status.VolumeCount, status.Packing)
		if status.LogicalBytes != sumSizes(objects) || status.Packing.UnpackedBytes > 0 || status.VolumeCount > 2*neededCount+maxOpenVolumeCount {
			return description
		}
		c.t.Log(description, "; needed volumes: ", neededCount)
		return ""
	})
	require.NoError(c.t, c.s3.VerifyObjects(c.ctx, objects))
}

// newCompactingOptions moves and frees everything in the background without delay.
func newCompactingOptions() clusterOptions {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.PackDelay, options.settings.GarbageDelay = 0, 0
	return options
}

func TestCollectionPacksSmallObjectsAndRemovesDeletedBytes(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.VolumeSize = 4 * rowSize
	c := startCluster(t, options)
	objects := c.putObjects("small/", drawSizes(rand.New(rand.NewPCG(1, 1)), 250, 1, chunkSize))
	require.Equal(t, admin.PackingStatus{UnpackedBytes: sumSizes(objects)}, c.getStatus().Packing, "nothing moves before the pack delay")

	packed := c.collectGarbage()
	require.Equal(t, sumSizes(objects), packed.Packing.PackedBytes)
	require.Equal(t, sumSizes(objects), packed.LogicalBytes)
	require.LessOrEqual(t, packed.VolumeCount, 2*int(sumSizes(objects)/options.settings.VolumeSize+1))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Equal(t, packed.Packing, c.collectGarbage().Packing, "a second collection has moved bytes")

	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	purged := c.collectGarbage()
	require.Equal(t, sumSizes(objects[1:]), purged.LogicalBytes)
	require.Greater(t, purged.Packing.CompactedBytes, packed.Packing.CompactedBytes, "the row of the deleted object was not rewritten")

	// A new leader must not take the finished request for a reason to rewrite rows.
	kept := c.deleteMostObjects(objects[1:], 20)
	c.stopNodes(c.metadataNodes...)
	c.s3.Close()
	c.startNodes(c.metadataNodes...)
	c.waitUntilHealthy()
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	freed := c.getStatus().Packing
	require.Positive(t, freed.DeadBytes)
	require.Equal(t, purged.Packing.CompactedBytes, freed.CompactedBytes)
	require.Equal(t, 1, c.collectGarbage().VolumeCount)
	c.verifyWithLossOfAnyNodes(kept)
}

func TestFullClusterFreesDeletedMembersAndReportsWhenItCannot(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.reservedBytes = reservedBytes
	c := startCluster(t, options)
	objects := c.putObjects("small/", slices.Repeat([]int64{chunkSize}, 60))
	packed := c.collectGarbage()
	kept := c.deleteMostObjects(objects, 2)

	// Only the half of the reserve that belongs to repair and to the metadata is left.
	for _, node := range c.storageNodes {
		node.shardDisk.SetCapacity(node.sumAllocatedBytes() + reservedBytes/2)
	}
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	blocked := c.getStatus()
	require.Equal(t, sumSizes(objects)-sumSizes(kept), blocked.Packing.DeadBytes)
	require.Contains(t, blocked.Packing.Failure, "free")
	require.Contains(t, blocked.Warnings, "packing or compaction is failing: "+blocked.Packing.Failure)
	_, err := c.admin.CheckPacking(c.ctx)
	require.ErrorContains(t, err, fmt.Sprintf("%d bytes of deleted objects remain", blocked.Packing.DeadBytes))

	// The map lists no free space for clients in either state, and may not have their exact figures for repair.
	c.limitFreeSpace(0, c.storageNodes...)
	c.waitUntil("the map lists the whole reserve as unused", func() string {
		for _, node := range c.syncMap().ListNodes(cluster.Node.IsUpStorage) {
			if node.RepairFreeBytes < reservedBytes*3/8 {
				return fmt.Sprintf("node %s has %d bytes for repair", node.Name, node.RepairFreeBytes)
			}
		}
		return ""
	})
	require.Less(t, c.collectGarbage().StoredBytes, packed.StoredBytes*3/5)
	c.verifyWithLossOfAnyNodes(kept)
}

func TestVolumesStayDenseUnderChurn(t *testing.T) {
	options := newCompactingOptions()
	options.settings.VolumeSize = 4 * rowSize
	c, random := startCluster(t, options), rand.New(rand.NewPCG(2, 2))
	var kept []workload.Object
	for round := range 12 {
		sizes := slices.Concat(drawSizes(random, 40, chunkSize+1, rowSize), drawSizes(random, 20, 1, chunkSize))
		kept = append(kept, c.deleteMostObjects(c.putObjects(fmt.Sprint(round, "/"), sizes), 20)...)
	}
	// A restart seals the exhausted volumes, which otherwise stay open for 30 seconds.
	c.stopNodes(c.storageNodes[0])
	c.startNodes(c.storageNodes[0])
	c.waitUntilHealthy()
	c.waitUntilCompacted(kept)
	neededCount := int(sumSizes(kept)/options.settings.VolumeSize + 1)
	require.LessOrEqual(t, c.collectGarbage().VolumeCount, 2*neededCount)
	c.verifyWithLossOfAnyNodes(kept)
}

func TestRollingRestartsLeaveNoVolumesBehind(t *testing.T) {
	c := startCluster(t, newCompactingOptions())
	var objects []workload.Object
	for index := range *restartCount {
		objects = append(objects, c.putObjects(fmt.Sprint(index, "/"), slices.Repeat([]int64{1000, 3 * chunkSize}, 6))...)
		node := c.storageNodes[index%len(c.storageNodes)]
		c.stopNodes(node)
		c.startNodes(node)
	}
	c.waitUntilCompacted(objects)
	t.Logf("%d bytes were moved", c.getStatus().Packing.CompactedBytes)
}

func TestRefusedWritesOpenNoVolumes(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.capacityBytes, options.reservedBytes = smallCapacityBytes, reservedBytes
	c := startCluster(t, options)
	objects := c.putObjects("first/", []int64{rowSize})
	// A data node has room for a chunk, but a parity node needs two.
	c.limitFreeSpace(3*chunkSize/2, c.storageNodes...)
	require.Empty(t, c.fillCluster("settling/"))
	volumeCount := c.getStatus().VolumeCount
	for round := range 20 {
		require.Empty(t, c.fillCluster(fmt.Sprint(round, "/")))
	}
	require.LessOrEqual(t, c.getStatus().VolumeCount, volumeCount)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// Without packing, each surviving row has a checksum page of its own, and a split reads 1.24 times the minimum.
func TestSplitAfterMostDeletesStaysWithinBound(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.ChunkSize, options.settings.StagingChunkSize = 1<<20, shard.BlockSize
	c := startCluster(t, options)
	kept := c.deleteMostObjects(c.putObjects("small/", slices.Repeat([]int64{48 << 10}, 60**survivorCount)), 60)
	c.collectGarbage()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	report, err := c.admin.GetConversion(c.ctx)
	require.NoError(t, err)
	t.Logf("%d volumes, measured %+v, minimum %+v", c.getStatus().VolumeCount, report.Measured, report.Minimum)
	// At this size the bound's allowance per volume would hide the checksum pages, so it is left out but for one page per shard.
	require.LessOrEqual(t, report.Measured.DiskReadBytes, report.Minimum.DiskReadBytes*105/100+6*shard.BlockSize)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, kept))
}
