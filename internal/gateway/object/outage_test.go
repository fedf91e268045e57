package object

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
)

func TestToleranceIsThreeNodesOrOneRack(t *testing.T) {
	clusterMap := &cluster.Map{Config: cluster.Config{Settings: metadata.NewDefaultSettings()}, Nodes: map[topology.NodeID]cluster.Node{}}
	for index, rack := range []string{"a", "a", "a", "a", "b", "c"} {
		clusterMap.Nodes[topology.NodeID(index)] = cluster.Node{NodeInfo: cluster.NodeInfo{Rack: rack}}
	}
	require.False(t, exceedsTolerance(clusterMap, []topology.NodeID{0, 1, 2, 3}))
	require.False(t, exceedsTolerance(clusterMap, []topology.NodeID{3, 4, 5}))
	require.True(t, exceedsTolerance(clusterMap, []topology.NodeID{0, 1, 2, 4}))
}
