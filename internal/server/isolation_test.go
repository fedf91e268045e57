package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/rpc/health"
)

func TestIsolationRequiresHalfOfOneRole(t *testing.T) {
	// Each character is a node: healthy, slow, unreachable, refusing, or down in the map.
	states := map[rune]health.State{'h': health.Healthy, 's': health.Slow, 'u': health.Unreachable, 'r': health.Refusing, 'd': health.Unreachable}
	for _, test := range []struct{ metadata, storage, expected string }{
		{"", "", ""},
		{"uuuhhhhh", "uuuhhhhhh", ""},
		{"ssssssss", "ddddddhhh", ""},
		{"uurrhhhh", "hhhhhhhhh", "cut off: 4 of 8 metadata nodes do not answer"},
		{"hhhhhhhh", "uuuuuuuhd", "cut off: 7 of 8 storage nodes do not answer"},
	} {
		clusterMap, statesByID := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}, map[topology.NodeID]health.State{}
		for role, symbols := range map[config.Role]string{config.RoleMetadata: test.metadata, config.RoleStorage: test.storage} {
			for _, symbol := range symbols {
				node := cluster.Node{NodeInfo: cluster.NodeInfo{ID: topology.NodeID(len(statesByID) + 1), Roles: []config.Role{role}}, State: cluster.NodeUp}
				if symbol == 'd' {
					node.State = cluster.NodeDown
				}
				clusterMap.Nodes[node.ID], statesByID[node.ID] = node, states[symbol]
			}
		}
		err := checkReachability(clusterMap, func(peer topology.Peer) health.State { return statesByID[peer.ID] })
		if test.expected == "" {
			require.NoError(t, err, test)
		} else {
			require.EqualError(t, err, test.expected, test)
		}
	}
}
