package coordinator

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
)

func TestNodesWithoutShardsDoNotCountTowardsTheExclusionLimit(t *testing.T) {
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
	for index := range 21 {
		info := cluster.NodeInfo{ID: topology.NodeID(index + 1), Rack: strconv.Itoa(index / 3), Roles: []config.Role{config.RoleStorage}}
		delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
	}
	planBesideLostRack := func(emptyNodes ...topology.NodeID) []topology.NodeID {
		return planExclusion((&cluster.Map{}).ApplyDelta(delta), delta.Nodes[3:], []link{{5, 21}, {9, 21}}, nil, emptyNodes...)
	}
	require.Empty(t, planBesideLostRack())
	require.Equal(t, []topology.NodeID{21}, planBesideLostRack(1, 2, 3), "the rack has been repaired")
	require.Equal(t, []topology.NodeID{21}, planBesideLostRack(21), "the node is only a target of the repair")
}
