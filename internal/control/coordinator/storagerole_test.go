package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

func TestLossOfStorageRoleKeepsTheRequiredRackTolerance(t *testing.T) {
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
	clusterMap.FailureDomain = placement.RackDomain
	for id := topology.NodeID(1); id <= 15; id++ {
		clusterMap.Nodes[id] = applyInfo(cluster.Node{}, cluster.NodeInfo{ID: id, Rack: fmt.Sprint("r", int(id)%5), Roles: []config.Role{config.RoleStorage}})
	}
	info := clusterMap.Nodes[1].NodeInfo
	info.Roles = []config.Role{config.RoleGateway}
	for restartCount := range 3 {
		require.True(t, clusterMap.CanPlaceProfile(erasure.Profile{DataCount: 12, ParityCount: 3}), "after %d restarts", restartCount)
		info.Incarnation++
		clusterMap.Nodes[1] = applyInfo(clusterMap.Nodes[1], info)
	}
}

func TestNamesakeWithoutStorageRoleCountsAsFormerStorageNode(t *testing.T) {
	for _, isDraining := range []bool{false, true} {
		info := cluster.NodeInfo{ID: 1, Name: "n1", Roles: []config.Role{config.RoleStorage}}
		fixture := newRootFixture(t, cluster.Node{NodeInfo: info, State: cluster.NodeDown, Epoch: 1, Intent: cluster.NodeIntent{IsDraining: isDraining}})
		info.ID, info.Roles = 2, []config.Role{config.RoleGateway}
		clusterMap := fixture.editMap(func(editor mapEditor) error { return editor.claimName(indexNameHolders(editor.Map), info) })
		require.Equal(t, !isDraining, clusterMap.Nodes[2].HasLostStorageRole)
	}
}
