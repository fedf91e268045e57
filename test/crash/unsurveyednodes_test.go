package crash

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) waitUntilEmpty(nodes []*testNode) {
	c.t.Helper()
	c.waitUntil("the drained nodes are empty", func() string {
		if index := slices.IndexFunc(nodes, (*testNode).hasShardBytes); index >= 0 {
			return "a shard file on node " + nodes[index].settings.Name
		}
		return ""
	})
}

func TestVolumeOnLaterNodesSurvivesReleaseInTheirAbsence(t *testing.T) {
	options := newSpareNodeOptions()
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	later := c.storageNodes[15:]
	c.initializeCluster(adminSettings, slices.Concat(c.metadataNodes, c.storageNodes[:15]))
	objects := c.putObjects("small/", []int64{3000})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	_, holders := c.locateRowHolders(objects[0])
	directory := c.backUpMetadata()
	c.startNodes(later...)
	c.drainNodes(holders...)
	c.waitUntilEmpty(c.storageNodes[:15])

	c.wipeMetadata()
	c.stopNodes(later...)
	files := c.listShardFileStates()
	require.EqualValues(t, 1, c.restoreMetadata(directory).LostRowCount)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.startNodes(later...)
	c.waitForSweeps()
	require.Len(t, c.listShardFileStates(), len(files))
	require.Contains(t, fmt.Sprint(c.getStatus().Warnings), "the quarantine has resumed")
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "has not seen the shard files of node")

	directory = c.backUpMetadata()
	c.wipeMetadata()
	require.Zero(t, c.restoreMetadata(directory).LostRowCount)
	c.waitUntilHealthy()
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestReleaseOutlastsAnOutageOfTheRoot(t *testing.T) {
	c := startCluster(t, newSpareNodeOptions())
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	c.stopNodes(c.metadataNodes...)
	releaseResult := make(chan error, 1)
	go func() { releaseResult <- c.admin.ReleaseQuarantine(c.ctx) }()
	for range 2 {
		_, err := c.client.SyncMap(c.ctx)
		require.Error(t, err)
	}
	c.startNodes(c.metadataNodes...)
	require.NoError(t, <-releaseResult)
	require.False(t, c.syncMap().Restore.HasQuarantine)
}
