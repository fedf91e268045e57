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
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

var (
	agingDirectory = flag.String("aging-directory", "", "mount point of an empty file system of 512 MiB to 2 GiB, for TestMeasureAging")
	agingSizes     = flag.String("aging-sizes", "1024", "object sizes in KiB, separated by commas and drawn with equal probability")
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
// One node is on a real file system. docs/design/compaction.md has the command.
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
	settings.ChunkSize, settings.VolumeSize, settings.PackDelay = metadata.NewDefaultSettings().ChunkSize, 12*diskBytes/64, *agingPackDelay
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
		for status.StoredBytes > limitBytes+diskBytes/2 || *agingPackDelay == 0 && status.Packing.UnpackedBytes > diskBytes/2 {
			if status.Packing.MovingCount == 0 && status.LogicalBytes == sumSizes(live) && status.StoredBytes > limitBytes+diskBytes/2 {
				live = c.deleteRandomObjects(random, live, len(added)/2+1)
			}
			time.Sleep(200 * time.Millisecond)
			status = c.getStatus()
		}
		if writtenBytes >= fill*limitBytes*12/15 {
			byteCount, seekCount := disk.measureSeeks(t)
			t.Logf("fill %d: %d KiB per seek; disk %d%% full; %d volumes; stored %.2f times the live bytes; compaction has copied %.2f bytes per byte written",
				fill, byteCount/seekCount>>10, 100*byteCount/diskBytes, status.VolumeCount,
				float64(status.StoredBytes)/float64(sumSizes(live)), float64(status.Packing.CompactedBytes)/float64(writtenBytes))
			fill++
		}
	}
	require.NoError(t, c.s3.VerifyObjects(c.ctx, live))
}

// deleteRandomObjects returns the remaining objects.
func (c *testCluster) deleteRandomObjects(random *rand.Rand, objects []workload.Object, deletedCount int) []workload.Object {
	random.Shuffle(len(objects), func(left, right int) { objects[left], objects[right] = objects[right], objects[left] })
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, objects[:deletedCount]))
	return objects[deletedCount:]
}
