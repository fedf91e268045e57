package crash

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/cluster"
	"restripe/internal/control/allocator"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

// maxOpenVolumeCount is for one tablet: the general and staging volumes of gateways, and a packed one.
const maxOpenVolumeCount = 2*allocator.OpenVolumeTarget + 1

var (
	restartCount  = flag.Int("restarts", 10, "number of rolling node restarts")
	survivorCount = flag.Int("survivors", 12, "number of objects that remain when 59 of every 60 have been deleted")
)

func drawSizes(random *rand.Rand, objectCount int, minSize, maxSize int64) []int64 {
	sizes := make([]int64, objectCount)
	for index := range sizes {
		sizes[index] = minSize + random.Int64N(maxSize-minSize+1)
	}
	return sizes
}

// waitUntilCompacted returns once the tablet has only objects, in at most twice the volumes that they need, plus the
// open ones.
func (c *testCluster) waitUntilCompacted(objects []workload.Object) {
	c.t.Helper()
	neededCount := int((sumSizes(objects) + c.settings.VolumeSize - 1) / c.settings.VolumeSize)
	c.waitUntil(fmt.Sprintf("%d bytes take at most twice %d volumes, plus the open ones", sumSizes(objects),
		neededCount), func() string {
		status := c.getStatus()
		description := fmt.Sprintf("%d bytes in %d volumes, %+v", status.LogicalBytes, status.VolumeCount,
			status.Packing)
		if status.LogicalBytes != sumSizes(objects) || status.Packing.UnpackedBytes > 0 ||
			status.VolumeCount > 2*neededCount+maxOpenVolumeCount {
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
	require.Equal(t, statusadmin.PackingStatus{UnpackedBytes: sumSizes(objects)}, c.getStatus().Packing,
		"nothing moves before the pack delay")

	packed := c.collectGarbage()
	require.Equal(t, sumSizes(objects), packed.Packing.PackedBytes)
	require.Equal(t, sumSizes(objects), packed.LogicalBytes)
	require.LessOrEqual(t, packed.VolumeCount, 2*int(sumSizes(objects)/options.settings.VolumeSize+1))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Equal(t, packed.Packing, c.collectGarbage().Packing, "a second collection has moved bytes")

	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	purged := c.collectGarbage()
	require.Equal(t, sumSizes(objects[1:]), purged.LogicalBytes)
	require.Greater(t, purged.Packing.CompactedBytes, packed.Packing.CompactedBytes,
		"the row of the deleted object was not rewritten")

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
		objects = append(objects,
			c.putObjects(fmt.Sprint(index, "/"), slices.Repeat([]int64{1000, 3 * chunkSize}, 6))...)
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
	// At this size the bound's allowance per volume would hide the checksum pages, so it is left out but for one page
	// per shard.
	require.LessOrEqual(t, report.Measured.DiskReadBytes, report.Minimum.DiskReadBytes*105/100+6*shard.BlockSize)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, kept))
}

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
		require.Eventually(t, func() bool {
			return c.getNodeRecord(node).FreeBytes < options.reservedBytes
		}, testTimeout, pollInterval)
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

var (
	agingDirectory = flag.String("aging-directory", "",
		"mount point of an empty file system of 512 MiB to 2 GiB, for TestMeasureAging")
	agingSizes = flag.String("aging-sizes", "1024",
		"object sizes in KiB, separated by commas and drawn with equal probability")
	agingPackDelay = flag.Duration("aging-pack-delay", 0, "the pack delay; 24h turns packing and compaction off")
	agingPercent   = flag.Int64("aging-percent", 80, "how full the file system is kept")

	extentPattern = regexp.MustCompile(`(?m)^ *\d+: +\d+\.\. *\d+: +(\d+)\.\. *(\d+):`)
)

// mountedDisk is the file system at its path.
type mountedDisk string

func (disk mountedDisk) OpenDirectory(path string) (shardstore.Directory, error) {
	return shardstore.OSFileSystem{}.OpenDirectory(filepath.Join(string(disk), path))
}

// enlargedDisk overstates its size, but not its free space, so that a small disk does not shrink the volumes.
type enlargedDisk struct{ shardstore.FileSystem }

type enlargedDirectory struct{ shardstore.Directory }

func (disk enlargedDisk) OpenDirectory(path string) (shardstore.Directory, error) {
	directory, err := disk.FileSystem.OpenDirectory(path)
	return enlargedDirectory{directory}, err
}

func (directory enlargedDirectory) GetDiskSpace() (shardstore.DiskSpace, error) {
	space, err := directory.Directory.GetDiskSpace()
	space.TotalBytes *= 64
	return space, err
}

func (disk mountedDisk) getAvailableBytes(t *testing.T) int64 {
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(string(disk), &status))
	return int64(status.Bavail) * status.Frsize
}

// measureSeeks follows the extents of all shard files in order, as a split does. A forward gap below 1 MiB is no seek.
func (disk mountedDisk) measureSeeks(t *testing.T) (byteCount, seekCount int64) {
	paths, err := filepath.Glob(filepath.Join(string(disk), "node", "shards", "*.v1"))
	require.NoError(t, err)
	for _, path := range paths {
		// The file may have been deleted since.
		output, _ := exec.Command("filefrag", "-s", "-v", "-b4096", path).Output()
		previousEnd := int64(-1 << 20)
		for _, fields := range extentPattern.FindAllStringSubmatch(string(output), -1) {
			start, _ := strconv.ParseInt(fields[1], 10, 64)
			if start < previousEnd || start > previousEnd+256 {
				seekCount++
			}
			previousEnd, _ = strconv.ParseInt(fields[2], 10, 64)
			byteCount += (previousEnd + 1 - start) * shard.BlockSize
		}
	}
	require.Positive(t, seekCount, "filefrag has found no extent")
	return byteCount, seekCount
}

// TestMeasureAging writes five times the capacity of a cluster, and deletes random objects to keep it equally full.
// One node is on a real file system. journal/detailed-rules-volumes.md has the command.
func TestMeasureAging(t *testing.T) {
	if *agingDirectory == "" {
		t.Skip("needs -aging-directory")
	}
	// The other disks are in memory.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	var sizes []int64
	for _, text := range regexp.MustCompile(`\d+`).FindAllString(*agingSizes, -1) {
		size, _ := strconv.ParseInt(text, 10, 64)
		sizes = append(sizes, size<<10)
	}
	disk, options := mountedDisk(*agingDirectory), newClusterOptions(erasure.Nested, wideProfile)
	diskBytes := disk.getAvailableBytes(t)
	options.capacityBytes, options.reservedBytes = diskBytes, diskBytes/100
	settings := &options.settings
	settings.ChunkSize = metadata.NewDefaultSettings().ChunkSize
	settings.VolumeSize = 12 * diskBytes / 64
	settings.PackDelay = *agingPackDelay
	settings.GarbageDelay, settings.ConversionCap = 0, 1
	c := newTestCluster(t, options)
	c.ctx = context.WithoutCancel(c.ctx)
	adminSettings := c.createNodes(options)
	for _, node := range c.storageNodes {
		node.shardFileSystem = enlargedDisk{node.shardDisk}
	}
	c.storageNodes[0].shardFileSystem = enlargedDisk{disk}
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.initializeCluster(adminSettings, c.listNodes())

	random, limitBytes := rand.New(rand.NewPCG(1, 1)), 15*diskBytes**agingPercent/100
	var live []workload.Object
	var writtenBytes int64
	for fill, batch := int64(1), 0; fill <= 5; batch++ {
		var batchSizes []int64
		for batchBytes := int64(0); batchBytes < diskBytes/8; batchBytes += batchSizes[len(batchSizes)-1] {
			batchSizes = append(batchSizes, sizes[random.IntN(len(sizes))])
		}
		added := workload.NewObjects(fmt.Sprint(batch, "/"), batchSizes)
		// The copies of a pass can fill one of these small disks until their originals are freed.
		c.waitUntil("the batch is accepted", func() string {
			if err := c.s3.PutObjects(c.ctx, added); err != nil {
				t.Log(err)
				live = c.deleteRandomObjects(random, live, len(added))
				return err.Error()
			}
			return ""
		})
		live, writtenBytes = append(live, added...), writtenBytes+sumSizes(added)
		if c.getStatus().StoredBytes > limitBytes {
			live = c.deleteRandomObjects(random, live, len(added))
		}
		// The writer waits for the moves, which a real disk finishes long before it is filled by another percent.
		status := c.getStatus()
		for status.StoredBytes > limitBytes+diskBytes/2 ||
			*agingPackDelay == 0 && status.Packing.UnpackedBytes > diskBytes/2 {
			if status.Packing.MovingCount == 0 && status.LogicalBytes == sumSizes(live) &&
				status.StoredBytes > limitBytes+diskBytes/2 {
				live = c.deleteRandomObjects(random, live, len(added)/2+1)
			}
			time.Sleep(200 * time.Millisecond)
			status = c.getStatus()
		}
		if writtenBytes >= fill*limitBytes*12/15 {
			byteCount, seekCount := disk.measureSeeks(t)
			t.Logf(
				"fill %d: %d KiB per seek; disk %d%% full; %d volumes; stored %.2f times the live bytes; compaction has copied %.2f bytes per byte written",
				fill, byteCount/seekCount>>10, 100*byteCount/diskBytes, status.VolumeCount,
				float64(status.StoredBytes)/float64(sumSizes(live)),
				float64(status.Packing.CompactedBytes)/float64(writtenBytes))
			fill++
		}
	}
	require.NoError(t, c.s3.VerifyObjects(c.ctx, live))
}

// deleteRandomObjects returns the remaining objects.
func (c *testCluster) deleteRandomObjects(
	random *rand.Rand, objects []workload.Object, deletedCount int,
) []workload.Object {
	random.Shuffle(len(objects), func(left, right int) {
		objects[left], objects[right] = objects[right], objects[left]
	})
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, objects[:deletedCount]))
	return objects[deletedCount:]
}
