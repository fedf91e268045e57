package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/tablettest"
)

func TestSweepRetriesUseExcludedServersIfNoOtherIsUp(t *testing.T) {
	client := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 2}).Client
	c := &coordinator{monitor: newMonitor(t.Context(), NewService(cluster.NewClient(client, nil)), tablettest.StartLeader(t))}
	newServer := func(id topology.NodeID, state cluster.NodeState, reason cluster.DownReason) cluster.Node {
		return cluster.Node{NodeInfo: cluster.NodeInfo{ID: id, Roles: []config.Role{config.RoleMetadata}}, State: state, DownReason: reason}
	}
	clusterMap := new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: []cluster.Node{
		newServer(c.leader.GetNodeID(), cluster.NodeDown, cluster.BrokenLink), newServer(11, cluster.NodeDown, cluster.BrokenLink),
		newServer(12, cluster.NodeDown, cluster.NoAnswer), newServer(13, cluster.NodeReplaced, cluster.BrokenLink),
	}})
	require.Equal(t, []topology.Peer{{ID: 11}}, c.listOtherServers(clusterMap))
	clusterMap = clusterMap.ApplyDelta(cluster.Delta{Version: 1, Nodes: []cluster.Node{newServer(14, cluster.NodeUp, 0)}})
	require.Equal(t, []topology.Peer{{ID: 14}}, c.listOtherServers(clusterMap))
}
