package coordinator

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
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

func TestExclusionAddsNoFailureToALostRack(t *testing.T) {
	for name, test := range map[string]struct {
		rackSizes                []int
		lostCount, expectedCount int
	}{
		"equal racks":       {[]int{3, 3, 3, 3, 3, 3, 3}, 3, 0},
		"smallest rack":     {[]int{3, 8, 8, 8, 8, 8}, 3, 0},
		"nodes of 3 racks":  {slices.Repeat([]int{1}, 21), 3, 0},
		"two nodes":         {[]int{3, 3, 3, 3, 3, 3, 3}, 2, 1},
		"few of many nodes": {slices.Repeat([]int{40}, 10), 3, 1},
	} {
		delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
		for rack, size := range test.rackSizes {
			for range size {
				info := cluster.NodeInfo{ID: topology.NodeID(len(delta.Nodes) + 1), Rack: strconv.Itoa(rack), Roles: []config.Role{config.RoleStorage}}
				delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
			}
		}
		excluded := planExclusion((&cluster.Map{}).ApplyDelta(delta), delta.Nodes[test.lostCount:], []link{{20, topology.NodeID(len(delta.Nodes))}}, nil)
		require.Len(t, excluded, test.expectedCount, name)
	}
}
