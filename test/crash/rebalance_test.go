package crash

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

// F801, F1401
func TestCohortsJoinAndLeaveARebalanceSeparately(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.settings.VolumeSize = 21, rowSize
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	for index, node := range c.storageNodes {
		node.settings.Cohort = []string{"a", "b"}[index/20]
	}
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.initializeCluster(adminSettings, slices.Concat(c.metadataNodes, c.storageNodes[:15]))
	for index := range 8 {
		c.putObjects(fmt.Sprint(index, "/"), []int64{rowSize})
	}
	c.startNodes(c.storageNodes[15:]...)
	c.waitUntilReady(c.storageNodes[15:])
	// No volume can move, because each has a shard on this node.
	c.stopNodes(c.storageNodes[0])
	require.Eventually(t, func() bool {
		return c.getNodeRecord(c.storageNodes[0]).State == cluster.NodeDown
	}, testTimeout/2, pollInterval)
	onlyA, onlyB, ignoreProgress := []string{"a"}, []string{"b"}, func(string) {}
	requireRunning := func(expected ...string) {
		rebalance := c.syncMap().Rebalance
		require.True(t, rebalance.IsRunning())
		require.Equal(t, expected, rebalance.Cohorts)
	}

	require.NoError(t, c.admin.StartRebalance(c.ctx, onlyA))
	require.NoError(t, c.admin.StartRebalance(c.ctx, onlyB))
	requireRunning("a", "b")
	require.NoError(t, c.admin.WaitForRebalance(c.ctx, onlyB, ignoreProgress), "only the moves of a remain")
	require.NoError(t, c.admin.StopRebalance(c.ctx, onlyB))
	requireRunning("a")
	require.NoError(t, c.admin.StartRebalance(c.ctx, nil))
	require.NoError(t, c.admin.StartRebalance(c.ctx, onlyB))
	requireRunning()

	require.NoError(t, c.admin.StopRebalance(c.ctx, onlyA))
	require.NoError(t, c.admin.WaitForRebalance(c.ctx, onlyB, ignoreProgress))
	for _, cohorts := range [][]string{onlyA, nil} {
		require.ErrorContains(t, c.admin.WaitForRebalance(c.ctx, cohorts, ignoreProgress), "cohort a has been stopped")
	}

	c.startNodes(c.storageNodes[0])
	require.NoError(t, c.admin.StartRebalance(c.ctx, onlyA))
	require.NoError(t, c.admin.WaitForRebalance(c.ctx, onlyA, ignoreProgress))
	require.NoError(t, c.admin.StartRebalance(c.ctx, onlyB))
	require.NoError(t, c.admin.WaitForRebalance(c.ctx, onlyA, ignoreProgress), "it had finished")
}
