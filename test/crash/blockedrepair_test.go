package crash

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
)

// loseNodes stops nodes, and waits until all are lost.
func (c *testCluster) loseNodes(nodes ...*testNode) {
	c.stopNodes(nodes...)
	for _, node := range nodes {
		c.waitUntilLost(node)
	}
}

func TestVolumeWithOnlyLostRowsIsRepaired(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects, volume, _ := c.putSealedRow()
	directory := c.backUpMetadata()
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	// Not even a row of one data chunk is decodable without these slots.
	nodes := c.listSlotNodes(volume, 0, 12, 13, 14)
	c.stopNodes(nodes...)
	c.wipeMetadata()
	c.restoreWithMissingNodes(directory, len(nodes))
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	c.requireUnreadable(objects)
}

func TestNarrowRowsAreRepairedBesideRowsThatLackTooManyShards(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	wide := c.putObjects("wide/", slices.Repeat([]int64{rowSize}, 40))
	narrow := c.putObjects("narrow/", slices.Repeat([]int64{chunkSize + 1}, 40))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	wideVolumes := c.listVolumeNames(wide)
	index := slices.IndexFunc(narrow, func(object workload.Object) bool { return wideVolumes[c.listObjectVolumes(object)[0]] })
	require.NotEqual(t, -1, index)
	volume, _ := c.locateFirstRow(narrow[index])
	nodes := c.listSlotNodes(volume, 0, 9, 10, 11)
	c.setShardInjector(refuseReadsAndBackgroundWork)
	c.loseNodes(nodes...)
	c.setShardInjector(nil)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	c.verifyWithLossOfAnyNodes(narrow[index : index+1])

	c.startNodes(nodes[1])
	require.Empty(t, c.waitUntilHealthy().Outages)
	c.verifyWithLossOfAnyNodes(slices.Concat(wide, narrow))
}

func TestReadableMembersOfUndecodableRowAreMovedInAQuarantine(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{6000}, 64))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	volume, files := c.findFullWidthVolume(), c.listShardFileStates()
	nodes := c.listSlotNodes(volume, 0, 1, 2, 12)
	require.NoError(t, nodes[0].shardDisk.CorruptByte(getShardFilePath(nodes[0], volume, volume.Shards[0]), 0))
	c.loseNodes(nodes[1:]...)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	c.verifyWithLossOfAnyNodes(objects)
	remaining := c.listShardFileStates()
	for name, state := range files {
		require.GreaterOrEqual(t, remaining[name].AllocatedBytes, state.AllocatedBytes, "quarantined file %s", name)
	}

	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestAuditFindsAbsentChecksumPage(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	node, entry := c.listSlotNodes(volume, 12)[0], volume.Shards[12]
	c.stopNodes(node)
	directory, err := node.shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(node, volume, entry)))
	require.NoError(t, err)
	file, err := directory.OpenFile(getFileName(volume, entry), shardstore.OpenExisting)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.PunchHole(0, shardstore.GetBlockOffset(0)), file.Sync(), file.Close(), directory.Close()))
	c.startNodes(node)
	c.waitUntilHealthy()
	require.NotEqual(t, entry.Number, c.getVolume(volume.ID).Shards[12].Number)
}
