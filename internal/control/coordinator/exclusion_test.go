package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
)

func TestExclusionLeavesEnoughNodesInServiceForAWrite(t *testing.T) {
	clusterMap, nodes := &cluster.Map{Config: cluster.Config{Settings: metadata.NewDefaultSettings()}}, make([]cluster.Node, 12)
	for index := range nodes {
		nodes[index].Roles = []config.Role{config.RoleStorage}
	}
	require.Equal(t, 3, getExclusionLimit(clusterMap, nodes))
	nodes[0].Intent.IsDraining, nodes[1].Intent.MaintenanceExpiry = true, 1
	require.Equal(t, 1, getExclusionLimit(clusterMap, nodes))
}
