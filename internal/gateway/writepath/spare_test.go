package writepath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestSpareNodesLeaveANodeForEachSlot(t *testing.T) {
	const maxCount = 12
	for _, test := range []struct{ dataCount, nodeCount, excludedCount, expected int }{
		{12, 15, 0, 0}, {12, 18, 0, 3}, {12, 18, 3, 0}, {6, 16, 0, 1}, {12, 100, 3, maxCount},
		// The slots share nodes already.
		{12, 15, 1, maxCount}, {6, 14, 0, maxCount},
	} {
		clusterMap := &cluster.Map{Config: cluster.Config{Settings: metadata.NewDefaultSettings()}, Nodes: map[topology.NodeID]cluster.Node{}}
		clusterMap.Settings.DefaultProfile = erasure.Profile{DataCount: test.dataCount, ParityCount: 3}
		for id := range topology.NodeID(test.nodeCount) {
			clusterMap.Nodes[id] = cluster.Node{NodeInfo: cluster.NodeInfo{Roles: []config.Role{config.RoleStorage}, FreeBytes: 1}, State: cluster.NodeUp}
		}
		require.Equal(t, test.expected, countSpareNodes(clusterMap, []topology.NodeID{0, 1, 2}[:test.excludedCount], maxCount), "%+v", test)
	}
}

func TestNodeCountsAsFailedWhileItIsDelayed(t *testing.T) {
	var set failedNodeSet
	set.addNode(1)
	require.Equal(t, []topology.NodeID{1}, set.selectFailed([]topology.NodeID{1, 2}))
	require.Empty(t, set.selectFailed([]topology.NodeID{2}))
	require.Empty(t, set.selectFailed([]topology.NodeID{1, 2}))
}

func TestToleranceIsThreeNodesOrOneRack(t *testing.T) {
	clusterMap := &cluster.Map{Config: cluster.Config{Settings: metadata.NewDefaultSettings()}, Nodes: map[topology.NodeID]cluster.Node{}}
	for index, rack := range []string{"a", "a", "a", "a", "b", "c"} {
		clusterMap.Nodes[topology.NodeID(index)] = cluster.Node{NodeInfo: cluster.NodeInfo{Rack: rack}}
	}
	require.False(t, exceedsTolerance(clusterMap, []topology.NodeID{0, 1, 2, 3}))
	require.False(t, exceedsTolerance(clusterMap, []topology.NodeID{3, 4, 5}))
	require.True(t, exceedsTolerance(clusterMap, []topology.NodeID{0, 1, 2, 4}))
}
