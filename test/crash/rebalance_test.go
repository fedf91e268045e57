package crash

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/nodeadmin"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

// startUnevenCohorts returns a cluster with 15 used and 5 empty nodes in cohort a, and the last node alone in cohort b.
func startUnevenCohorts(t *testing.T) *testCluster {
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
	return c
}

// F801, F1401
func TestCohortsJoinAndLeaveARebalanceSeparately(t *testing.T) {
	c := startUnevenCohorts(t)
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

// F1561, F1562
func TestRebalanceWaitForACohortWithAnAwaitedNode(t *testing.T) {
	c := startUnevenCohorts(t)
	for _, tabletID := range c.syncMap().ListObjectTablets() {
		for _, id := range c.listVolumeIDs(tabletID) {
			for slot := range 4 {
				c.removeShardFile(c.getVolume(id), slot)
			}
		}
	}
	onlyA, onlyB, ignoreProgress := []string{"a"}, []string{"b"}, func(string) {}
	request := nodeadmin.MaintenanceRequest{IsForced: true, Duration: time.Hour}
	request.Names = []string{c.storageNodes[20].settings.Name}
	_, err := c.admin.StartMaintenance(c.ctx, request, ignoreProgress)
	require.NoError(t, err)
	require.NoError(t, c.admin.StartRebalance(c.ctx, []string{"a", "b"}))
	waitErrs := make(chan error, 1)
	go func() { waitErrs <- c.admin.WaitForRebalance(c.ctx, onlyB, ignoreProgress) }()
	// The second wait outlasts the time in which the wait for b could take the blockage of a for its own.
	for range 2 {
		require.ErrorContains(t, c.admin.WaitForRebalance(c.ctx, onlyA, ignoreProgress), "the rebalance is blocked")
	}
	require.NoError(t, c.admin.StopRebalance(c.ctx, onlyB))
	require.ErrorContains(t, <-waitErrs, "cohort b has been stopped")

	require.NoError(t, c.admin.StartRebalance(c.ctx, onlyB))
	require.NoError(t, c.admin.EndMaintenance(c.ctx, request.NodeSelector, false, ignoreProgress))
	require.NoError(t, c.admin.WaitForRebalance(c.ctx, onlyB, ignoreProgress))
}
