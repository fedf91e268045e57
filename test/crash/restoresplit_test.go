package crash

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Four racks have 3 nodes and one has 6. After the loss of a small one, 12+3 has 6 chunks in the large rack, which it
// survives only with every parity of the split.
func TestRestoreRebuildsSplitParityOfMissingNode(t *testing.T) {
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
	directory := c.backUpMetadata()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	_, holders := c.locateRowHolders(objects[0])
	parityNodes := holders[wideProfile.DataCount:]
	removedIndex := slices.IndexFunc(racks, func(rack string) bool {
		return !slices.ContainsFunc(parityNodes, func(node *testNode) bool { return node.settings.Rack == rack })
	})
	removed := c.listRackNodes(racks[removedIndex])
	c.stopNodes(removed...)

	c.wipeMetadata()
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
