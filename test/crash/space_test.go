package crash

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

func TestFullClusterRefusesWritesUntilObjectsAreDeleted(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.capacityBytes, options.reservedBytes, options.settings.TabletCount = smallCapacityBytes, reservedBytes, 2
	c := startCluster(t, options)
	objects := c.fillCluster("first/")
	// 6+3 stores 1.5 bytes per byte.
	require.Greater(t, len(objects)*3*rowSize, options.storageNodeCount*(smallCapacityBytes-reservedBytes)/2,
		"the disks are less than half full")
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))

	// Another program takes the reserve too.
	for _, node := range c.storageNodes {
		node.shardDisk.SetCapacity(0)
	}
	require.Empty(t, c.fillCluster("refused/"))
	var kept, deleted []workload.Object
	for pair := range slices.Chunk(objects, 2) {
		deleted, kept = append(deleted, pair[0]), append(kept, pair[1:]...)
	}
	require.NoError(t, c.s3.DeleteObjects(c.ctx, deleted))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	for _, node := range c.storageNodes {
		node.shardDisk.SetCapacity(smallCapacityBytes)
	}
	c.waitUntilReady(c.storageNodes)

	added := c.fillCluster("second/")
	require.Greater(t, len(added), len(deleted)/2, "the space of %d deleted objects was not reused", len(deleted))
	c.waitUntilHealthy()
	c.verifyWithLossOfAnyNodes(slices.Concat(kept, added))
}

func TestLostNodeIsRepairedIntoReserveOfFullCluster(t *testing.T) {
	options := newRepairOptions(erasure.Nested, wideProfile)
	options.reservedBytes = reservedBytes
	c := startCluster(t, options)
	objects := c.putObjects("objects/", slices.Repeat([]int64{2 * rowSize}, 48))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	lostNode := c.listSlotNodes(c.findFullWidthVolume(), 0)[0]
	// No node has room for all of the lost shards, so the 4 tablets compete for the reserves.
	require.Greater(t, lostNode.sumAllocatedBytes(), int64(reservedBytes/2))
	c.limitFreeSpace(0, c.storageNodes...)
	require.Empty(t, c.fillCluster("refused/"))

	c.stopNodes(lostNode)
	c.waitUntilLost(lostNode)
	c.waitUntilHealthy()
	c.verifyWithLossOfAnyNodes(objects)
}

func TestSplitThatDoesNotFitIsBlockedUntilSpaceIsFreed(t *testing.T) {
	markParallel(t)
	for _, basis := range bases {
		t.Run(string(basis), func(t *testing.T) {
			options := newClusterOptions(basis, wideProfile)
			options.reservedBytes = reservedBytes
			c := startCluster(t, options)
			objects := c.putObjects("kept/", mixedSizes)
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			// Each node gets 1 MiB for the split, and the reservedBytes that it leaves to clients.
			deleted := c.putObjects("deleted/", slices.Repeat([]int64{2 * rowSize}, 64))
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			c.limitFreeSpace(0, c.storageNodes...)

			started := c.startConversion(narrowProfile)
			c.requireBlockedBySpace(started)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, slices.Concat(objects, deleted)))

			require.NoError(t, c.s3.DeleteObjects(c.ctx, deleted))
			require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
			c.waitUntilConversionFinished()
			c.finishConversion(started, narrowProfile)
			c.verifyWithLossOfAnyNodes(objects)
		})
	}
}

// The map shows every tablet the same free space, so only the nodes can decide which build gets it.
func TestCompetingBuildsDoNotFillDiskWithPartialShards(t *testing.T) {
	const rowCount, tabletCount = 512, 2
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.reservedBytes, options.settings.TabletCount = reservedBytes, tabletCount
	// The smallest batches, so that the builds interleave.
	options.linkBandwidth, options.settings.ConversionCap = 1<<10, 1
	c := startCluster(t, options)
	objects := c.putObjects("objects/", slices.Repeat([]int64{8 * rowSize}, rowCount/8))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	// The largest shard fits on every node beside the reservedBytes that are left to clients, but two typical ones do
	// not.
	var largestBytes int64
	for _, state := range c.listFileStates() {
		largestBytes = max(largestBytes, state.AllocatedBytes)
	}
	c.limitFreeSpace(reservedBytes+largestBytes+largestBytes/16, c.storageNodes...)

	var writtenNames sync.Map
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite {
			writtenNames.Store(filepath.Base(path), nil)
		}
		return nil
	})
	started := c.startConversion(narrowProfile)
	report := c.requireBlockedBySpace(started)
	require.Positive(t, report.ConvertedBytes, "no volume was split, although each would fit")
	files := c.listFileStates()
	for name := range writtenNames.Range {
		require.True(t, files[name.(string)].DurableBytes > 0, "shard %s was partly built and then discarded", name)
	}

	for _, node := range c.storageNodes {
		node.shardDisk.SetCapacity(memfs.DefaultCapacityBytes)
	}
	c.waitUntilConversionFinished()
	c.finishConversion(started, narrowProfile)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// Every 12+3 volume has a slot on 15 nodes, so only the spare can take the drained shards, however much space the
// others have.
func TestDrainIsRefusedUnlessAllVolumesTogetherFitOnTheirTargets(t *testing.T) {
	markParallel(t)
	for _, tabletCount := range []int{1, 4} {
		t.Run(fmt.Sprint(tabletCount, " tablets"), func(t *testing.T) {
			options := newClusterOptions(erasure.Nested, wideProfile)
			options.storageNodeCount = 16
			options.rackCount = 16
			options.reservedBytes = reservedBytes
			options.settings.TabletCount = tabletCount
			c := startCluster(t, options)
			drained, spare := c.storageNodes[0], c.storageNodes[15]
			c.drainNodes(spare)
			for round := range 4 {
				c.putObjects(fmt.Sprintf("round-%d/", round), slices.Repeat([]int64{rowSize}, 32))
				require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			}
			c.finishConversion(c.startConversion(wideProfile), wideProfile)
			_, err := c.admin.CancelDrain(c.ctx, selectNodes(spare))
			require.NoError(t, err)
			storedBytes := drained.sumAllocatedBytes()

			c.limitFreeSpace(storedBytes*6/10, spare)
			require.ErrorContains(t, c.admin.StartDrain(c.ctx, selectNodes(drained), false),
				"too few other nodes with free space")

			c.limitFreeSpace(storedBytes*3/2, spare)
			c.drainNodes(drained)
		})
	}
}
