package keyadmin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
)

// F1001.
func TestFormerIDOfAReplacedDiskIsNoGateway(t *testing.T) {
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
	for id, state := range map[topology.NodeID]cluster.NodeState{
		1: cluster.NodeReplaced, 2: cluster.NodeUp, 3: cluster.NodeLost,
	} {
		info := cluster.NodeInfo{ID: id, Roles: []config.Role{config.RoleStorage, config.RoleGateway}}
		clusterMap.Nodes[id] = cluster.Node{NodeInfo: info, State: state}
	}
	require.ElementsMatch(t, []topology.NodeID{2, 3}, cluster.ListNodeIDs(listGateways(clusterMap)))
}
