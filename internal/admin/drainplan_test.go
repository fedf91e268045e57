package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controller"
)

func TestDrainDurationPoolsOnlySharedLinks(t *testing.T) {
	for sharesLink, expectedSeconds := range map[bool]float64{false: 20, true: 5} {
		clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
		clusterMap.Settings.RepairCap = 0.5
		for id := topology.NodeID(1); id <= 4; id++ {
			clusterMap.Nodes[id] = cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
				ID: id, Host: "host", Roles: []config.Role{config.RoleStorage}, LinkBandwidth: 100, SharesLink: sharesLink,
			}}
		}
		require.InDelta(t, expectedSeconds, getBusiestLinkSeconds(clusterMap, controller.NodeBytes{1: 1000}), 1e-9)
	}
}
