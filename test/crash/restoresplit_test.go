package crash

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
)

func TestRestoreRebuildsSplitParityOfMissingNode(t *testing.T) {
	checkRestoreRepeatsSplit(t, false, nil)
}

func TestRestoreRepeatsSplitOfVolumeWithoutAnySplitParity(t *testing.T) {
	checkRestoreRepeatsSplit(t, true, []string{"second/", "third/", "fourth/"})
}

func TestRestoreRepeatsSplitOfClusterWithoutAnySplitParity(t *testing.T) {
	checkRestoreRepeatsSplit(t, true, nil)
}

// Four racks have 3 nodes and one has 6. After the loss of a small one, 12+3 has 6 chunks in the large rack, which it
// survives only with every parity of the split. With hidesAllParity, the restore finds that parity only for the volumes of otherPrefixes.
func checkRestoreRepeatsSplit(t *testing.T, hidesAllParity bool, otherPrefixes []string) {
	options := newSpareNodeOptions()
	options.storageNodeCount = 18
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	racks := []string{"0", "1", "2", "3", "4"}
	for index, node := range c.storageNodes {
		node.settings.Rack = racks[min(index/3, 4)]
	}
	c.initializeCluster(adminSettings, c.listNodes())
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	for _, prefix := range otherPrefixes {
		objects = append(objects, c.putObjects(prefix, []int64{rowSize})...)
		require.NoError(t, c.admin.Scrub(c.ctx, true))
	}
	directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	row, holders := c.locateRowHolders(objects[0])
	parityNodes := holders[wideProfile.DataCount:]
	removedIndex := slices.IndexFunc(racks, func(rack string) bool {
		return !slices.ContainsFunc(parityNodes, func(node *testNode) bool { return node.settings.Rack == rack })
	})
	removed := c.listRackNodes(racks[removedIndex])
	c.stopNodes(removed...)

	c.wipeMetadata()
	if hidesAllParity {
		c.removeShardFiles(parityNodes, func(name string) bool {
			_, isEarlier := earlierFiles[name]
			return !isEarlier && strings.HasPrefix(name, row.Volume+"-")
		})
	}
	c.stopNodes(parityNodes[0])
	c.restoreWithMissingNodes(directory, len(removed)+1)
	c.startNodes(parityNodes[0])
	c.settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	for _, node := range removed {
		c.waitUntilLost(node)
	}
	c.waitUntilHealthy()
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.waitForSweeps()
	require.Zero(t, c.waitUntilHealthy().LogicalBytesRackVulnerable)
	require.NoError(t, c.admin.UpdateSettings(c.ctx, options.settings))
	for _, rack := range slices.Delete(racks, removedIndex, removedIndex+1) {
		c.stopNodes(c.listRackNodes(rack)...)
		require.NoError(t, c.s3.VerifyObjects(c.ctx, objects), "without rack %s", rack)
		c.startNodes(c.listRackNodes(rack)...)
		c.waitUntilHealthy()
	}
}

func (c *testCluster) listRackNodes(rack string) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.storageNodes), func(node *testNode) bool { return node.settings.Rack != rack })
}

func (c *testCluster) removeShardFiles(nodes []*testNode, isSelected func(name string) bool) {
	for _, node := range nodes {
		shardDirectory, err := node.shardDisk.OpenDirectory(filepath.Join(node.settings.Directory, config.ShardSubdirectory))
		require.NoError(c.t, err)
		for name := range node.shardDisk.ListFileStates() {
			if isSelected(name) {
				require.NoError(c.t, shardDirectory.RemoveFile(name))
			}
		}
		require.NoError(c.t, shardDirectory.Sync())
		require.NoError(c.t, shardDirectory.Close())
	}
}
