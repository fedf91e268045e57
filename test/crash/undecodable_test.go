package crash

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controller"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore"
)

func getShardFilePath(node *testNode, volume *metadata.Volume, entry metadata.Shard) string {
	return filepath.Join(node.settings.Directory, config.ShardSubdirectory, getFileName(volume, entry))
}

// corruptDataBlock changes one byte of a block of the data shard of slot.
func (c *testCluster) corruptDataBlock(volume *metadata.Volume, slot int, block int64) {
	node := c.listSlotNodes(volume, slot)[0]
	require.NoError(c.t, node.shardDisk.CorruptByte(getShardFilePath(node, volume, volume.Shards[slot]), shardstore.GetBlockOffset(block)))
}

// locateFirstRow returns the volume and the first block of the first row of object.
func (c *testCluster) locateFirstRow(object workload.Object) (*metadata.Volume, int64) {
	location, err := c.admin.LocateObject(c.ctx, c.getTarget().Bucket, object.Key, "")
	require.NoError(c.t, err)
	return c.getVolume(c.parseVolumeName(location.Rows[0].Volume)), location.Rows[0].Block
}

// loseBlock corrupts one chunk of a block, stops the nodes of three others, and waits until the repair has committed.
func (c *testCluster) loseBlock(volume *metadata.Volume, block int64) (lostNodes []*testNode) {
	c.corruptDataBlock(volume, 0, block)
	lostNodes = c.listSlotNodes(volume, 1, 2, 12)
	c.stopNodes(lostNodes...)
	for _, node := range lostNodes {
		c.waitUntilLost(node)
	}
	require.NoError(c.t, c.admin.WaitUntilHealthy(c.ctx))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	require.False(c.t, status.IsHealthy)
	require.ElementsMatch(c.t, []int{-1, 3}, slices.Collect(maps.Keys(status.LogicalBytesByFaultTolerance)))
	require.Contains(c.t, fmt.Sprint(status.Outages), "1 block cannot be decoded")
	return lostNodes
}

// partitionByReadability requires that exactly the objects whose reads fail are listed as unreadable.
func (c *testCluster) partitionByReadability(objects []workload.Object) (readable, unreadable []workload.Object) {
	var expectedKeys, listedKeys []string
	for _, object := range objects {
		if c.s3.VerifyObjects(c.ctx, []workload.Object{object}) == nil {
			readable = append(readable, object)
		} else {
			unreadable, expectedKeys = append(unreadable, object), append(expectedKeys, object.Key)
		}
	}
	report, err := c.admin.ListDamagedObjects(c.ctx, admin.DamageRequest{MinCondition: cluster.Unverified, Limit: len(objects)})
	require.NoError(c.t, err)
	for _, object := range report.Objects {
		listedKeys = append(listedKeys, object.Key)
	}
	require.ElementsMatch(c.t, expectedKeys, listedKeys)
	return readable, unreadable
}

func startClusterWithSpareNodes(t *testing.T) *testCluster {
	options := newRepairOptions(erasure.Nested, wideProfile)
	options.storageNodeCount, options.rackCount, options.settings.TabletCount = 20, 10, 1
	return startCluster(t, options)
}

func TestUndecodableBlockIsSkippedAndDecodedAfterANodeReturns(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 20))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	volume, block := c.locateFirstRow(objects[0])
	lostNodes := c.loseBlock(volume, block+1)

	// The second repair skips the block too, so that its chunk of slot 3 exists only on a lost node.
	laterLostNode := c.listSlotNodes(volume, 3)[0]
	c.stopNodes(laterLostNode)
	c.waitUntilLost(laterLostNode)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	shardCount := c.getVolume(volume.ID).ShardCount
	_, unreadable := c.partitionByReadability(objects)
	require.Equal(t, objects[:1], unreadable)
	require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "1 block cannot be decoded")
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.Equal(t, shardCount, c.getVolume(volume.ID).ShardCount, "a read, a scrub or an audit has taken the skipped block for new damage")
	selector := cluster.NodeSelector{Names: []string{lostNodes[0].settings.Name}}
	require.ErrorContains(t, c.admin.RemoveNodes(c.ctx, selector, true, true), "undecodable blocks")
	preview, err := controller.CollectPreviews(c.ctx, c.client, c.syncMap(), controller.PreviewRequest{Nodes: volume.ListSlotNodes()[4:5]})
	require.NoError(t, err)
	require.Equal(t, 1, preview.Refusals.VolumeCount, "a stop of a node with a remaining chunk")

	c.startNodes(lostNodes[0], laterLostNode)
	require.Empty(t, c.waitUntilHealthy().Outages)
	require.Empty(t, c.getVolume(volume.ID).Retiring)
	c.verifyWithLossOfAnyNodes(objects)
}

func TestPackedRowWithUndecodableBlockIsFreedWithItsUnreadableMembers(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{6000}, 64))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	volume := c.findFullWidthVolume()
	require.True(t, volume.ID.IsPacked())
	c.loseBlock(volume, 0)
	readable, unreadable := c.partitionByReadability(objects)
	require.NotEmpty(t, unreadable)
	require.LessOrEqual(t, len(unreadable), 6, "3 data chunks of the block are lost, and each has at most 2 members")

	require.NoError(t, c.s3.DeleteObjects(c.ctx, unreadable))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	status := c.waitUntilHealthy()
	require.True(t, status.IsHealthy, "problems %q, outages %q", status.Problems, status.Outages)
	c.verifyWithLossOfAnyNodes(readable)
}

// A restore leaves this state if a row was freed after the backup, and a node that does not answer may still hold it.
func TestRowThatMostShardsLackCostsOnlyItsObject(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 20))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	volume, block := c.locateFirstRow(objects[0])
	c.stopNodes(c.storageNodes...)
	for _, entry := range volume.Shards[1:] {
		node := c.listSlotNodes(volume, volume.Code.GetSlot(entry.Role))[0]
		directory, err := node.shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(node, volume, entry)))
		require.NoError(t, err)
		file, err := directory.OpenFile(getFileName(volume, entry), shardstore.OpenExisting)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.PunchHole(shardstore.GetBlockOffset(block), chunkSize), file.Sync(), file.Close(), directory.Close()))
	}
	c.startNodes(c.storageNodes...)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	readable, unreadable := c.partitionByReadability(objects)
	require.Equal(t, objects[:1], unreadable)
	c.verifyWithLossOfAnyNodes(readable)
}

func TestReadableRowWithoutChecksumsRegainsItsRedundancy(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects, volume, block := c.putSealedRow()
	nodes := c.listSlotNodes(volume, 0, 1, 2, 12)
	const checksumEntrySize = 16
	require.NoError(t, nodes[0].shardDisk.CorruptByte(getShardFilePath(nodes[0], volume, volume.Shards[0]), block*checksumEntrySize))
	c.stopNodes(nodes[1:]...)
	for _, node := range nodes[1:] {
		c.waitUntilLost(node)
	}
	require.Empty(t, c.waitUntilHealthy().Outages)
	c.verifyWithLossOfAnyNodes(objects)
}

func TestListingOfDamagedObjectsCountsSilentNodesAsDown(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	filter := controller.DamageFilter{SilentNodes: volume.ListSlotNodes()[:4], MinCondition: cluster.Unreadable}
	bucket, err := metadata.GetBucket.Call(c.ctx, c.client.Router, metadata.RootTablet, c.getTarget().Bucket)
	require.NoError(t, err)
	query := controller.DamageQuery{DamageFilter: filter, ContentSpan: metadata.ContentSpan{Bucket: bucket.ID}, Limit: 10}
	page, err := controller.ListDamagedObjects.Call(c.ctx, c.client.Router, 1, query)
	require.NoError(t, err)
	require.Len(t, page.Objects, 1)
}
