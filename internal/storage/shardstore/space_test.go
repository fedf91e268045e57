package shardstore_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestLeaseKeepsSpaceUntilDeletionOrExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const payloadBytes = 80 * shard.BlockSize
		options := newMemoryOptions(memfs.New())
		options.CapacityBytes, options.ReservedBytes = 104*shard.BlockSize, 4*shard.BlockSize
		store := openStore(t, options)
		requireKind(t, errkind.Invalid, store.ReserveSpace(parityID, shard.GrowthUse, -1))
		require.NoError(t, store.ReserveSpace(parityID, shard.GrowthUse, payloadBytes))
		requireKind(t, errkind.NoSpace, store.ReserveSpace(dataID, shard.RepairUse, payloadBytes))
		requireKind(t, errkind.NoSpace, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 30)))

		conversionContext := qos.WithClass(t.Context(), qos.ClassConversion)
		require.NoError(t, writeBlocks(conversionContext, store, parityID, shard.NewRanges(0, 40)))
		require.NoError(t, store.ReserveSpace(parityID, shard.GrowthUse, payloadBytes), "a renewal needs no further space")
		require.NoError(t, writeBlocks(conversionContext, store, parityID, shard.NewRanges(40, 40)))
		requireKind(t, errkind.NoSpace, writeBlocks(conversionContext, store, parityID, shard.NewRanges(80, 30)))

		require.NoError(t, store.Delete(parityID))
		require.NoError(t, store.ReserveSpace(dataID, shard.RepairUse, payloadBytes))
		time.Sleep(time.Minute + time.Second)
		require.NoError(t, store.ReserveSpace(parityID, shard.GrowthUse, payloadBytes))
	})
}

func TestFreedPreallocationIsFreeSpace(t *testing.T) {
	const capacityBytes, reservedBytes = 1000 * shard.BlockSize, 10 * shard.BlockSize
	for name, configuredBytes := range map[string]int64{"whole file system": 0, "configured capacity": capacityBytes} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memfs.New()
			fileSystem.SetCapacity(capacityBytes + configuredBytes)
			fileSystem.SetPreallocation(400 * shard.BlockSize)
			options := newMemoryOptions(fileSystem)
			options.CapacityBytes, options.ReservedBytes = configuredBytes, reservedBytes
			store := openStore(t, options)
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 200)))
			require.NoError(t, store.Punch(clientContext, dataID, shard.NewRanges(0, 101)))

			fileSystem.SetPreallocation(0)
			// 99 blocks and their checksum page remain.
			require.EqualValues(t, capacityBytes-reservedBytes-100*shard.BlockSize, getSpace(t, store).FreeBytes)
			require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(0, 880)))
		})
	}
}

func TestUsageExcludesBlocksBeyondTheEndOfARealFile(t *testing.T) {
	options := newDiskOptions(t)
	options.CapacityBytes = 16 << 20
	store := openStore(t, options)
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
	file, err := os.OpenFile(getPath(options, dataID), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	var status unix.Statfs_t
	require.NoError(t, unix.Fstatfs(int(file.Fd()), &status))
	if status.Type != unix.XFS_SUPER_MAGIC && status.Type != unix.EXT4_SUPER_MAGIC {
		t.Skipf("file system type %#x is neither XFS nor ext4", status.Type)
	}
	// The extents are more than one ioctl returns.
	for index := range int64(40) {
		require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, index<<18, 1<<17))
	}
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(1, 1)))
	// The tolerance covers the file system's extent tree.
	require.InDelta(t, options.CapacityBytes-3*shard.BlockSize, getSpace(t, store).FreeBytes, 4*shard.BlockSize)
}

func TestEachUseStopsAtItsShareOfTheReserve(t *testing.T) {
	for use, expectedBlocks := range map[shard.SpaceUse]int64{shard.GrowthUse: 20, shard.ClientUse: 60, shard.ReplacementUse: 70, shard.RepairUse: 80} {
		options := newMemoryOptions(memfs.New())
		options.CapacityBytes, options.ReservedBytes = 100*shard.BlockSize, 40*shard.BlockSize
		store := openStore(t, options)
		requireKind(t, errkind.NoSpace, store.ReserveSpace(parityID, use, (expectedBlocks+1)*shard.BlockSize))
		require.NoError(t, store.ReserveSpace(parityID, use, (expectedBlocks-1)*shard.BlockSize), use)
	}
}

func TestConversionWithoutLeaseLeavesSpaceForClients(t *testing.T) {
	options := newMemoryOptions(memfs.New())
	options.CapacityBytes, options.ReservedBytes = 100*shard.BlockSize, 40*shard.BlockSize
	store := openStore(t, options)
	requireKind(
		t,
		errkind.NoSpace,
		writeBlocks(qos.WithClass(t.Context(), qos.ClassConversion), store, parityID, shard.NewRanges(0, 30)),
	)
	require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, 30)))
}

func TestNoShardTakesTheSpaceThatMetadataNeeds(t *testing.T) {
	const capacityBytes, reservedBytes = 1000 * shard.BlockSize, 160 * shard.BlockSize
	for name, configuredBytes := range map[string]int64{"whole file system": 0, "configured capacity": capacityBytes} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memfs.New()
			fileSystem.SetCapacity(capacityBytes)
			options := newMemoryOptions(fileSystem)
			options.CapacityBytes, options.ReservedBytes, options.HasMetadata = configuredBytes, reservedBytes, true
			store := openStore(t, options)
			space := getSpace(t, store)
			require.EqualValues(t, capacityBytes-reservedBytes, space.FreeBytes)
			mergeBytes := shard.ReplacementUse.GetFreeBytes(space.FreeBytes, space.RepairFreeBytes, space.ReservedBytes)
			require.Greater(t, mergeBytes, space.FreeBytes)
			require.Greater(t, space.RepairFreeBytes, mergeBytes)

			// Tablets are low on space below 120 free blocks.
			requireKind(t, errkind.NoSpace, store.ReserveSpace(dataID, shard.RepairUse, 880*shard.BlockSize))
			require.NoError(t, store.ReserveSpace(dataID, shard.RepairUse, 850*shard.BlockSize))
		})
	}
}

// Each of 32 racks takes a 32nd of the shards of the 33rd.
func TestDefaultReserveHoldsTheRepairOfARack(t *testing.T) {
	const diskBytes = 4000 * shard.BlockSize
	for name, options := range map[string]shardstore.Options{
		"whole file system": {}, "configured capacity": {CapacityBytes: diskBytes / 2}, "shared disk": {HasMetadata: true},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memfs.New()
			fileSystem.SetCapacity(diskBytes)
			options.Directory, options.FileSystem = memoryDirectory, fileSystem
			store := openStore(t, options)
			var blockCount int64
			for getSpace(t, store).FreeBytes > 0 && writeBlocks(clientContext, store, dataID, shard.NewRanges(blockCount, 1)) == nil {
				blockCount++
			}
			require.Greater(t, blockCount*shard.BlockSize, getSpace(t, store).CapacityBytes*93/100)
			require.NoError(t, writeBlocks(repairContext, store, parityID, shard.NewRanges(0, blockCount/32+1)))
		})
	}
}
