package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/config"
)

func TestNewTabletUsesServersInMaintenanceOnlyIfItsToleranceNeedsThem(t *testing.T) {
	startMaintenance := func(node *Node) { node.Intent.MaintenanceExpiry = 1 }
	for racks, isUsed := range map[string]bool{"abcdefgh": true, "aaabbbbcccc": true, "abcdefghijk": false} {
		clusterMap, peers := newRackMap(racks)
		clusterMap = clusterMap.PreviewNodes([]topology.NodeID{1, 2, 3}, startMaintenance)
		members := clusterMap.PlaceNewTablet(1)
		require.Len(t, members, 8, racks)
		require.True(t, clusterMap.SurvivesRackLoss(members), racks)
		require.Equal(t, isUsed, Tablet{Members: members}.HasMember(peers[0].ID), racks)
		require.ElementsMatch(t, members, clusterMap.PlaceMembers(members), "%s: the placement is stable", racks)
	}
}

func TestNewTabletUsesDrainingServersUpToSevenVoters(t *testing.T) {
	clusterMap, _ := newRackMap("abcdefgh")
	require.Len(t, clusterMap.PreviewNodes([]topology.NodeID{1, 2, 3}, NewDrainChange(false)).PlaceNewTablet(1), 7)
}

func TestNewTabletWaitsForServersThatAreDown(t *testing.T) {
	for _, test := range []struct {
		racks    string
		ids      []topology.NodeID
		state    NodeState
		expected error
	}{
		{"abcdefgh", []topology.NodeID{1}, NodeDown, nil},
		{"abcdefgh", []topology.NodeID{1, 2}, NodeDown, errkind.Unavailable},
		{"abc", nil, NodeDown, nil},
		{"abc", []topology.NodeID{1}, NodeDown, errkind.Unavailable},
		{"abc", []topology.NodeID{1}, NodeReplaced, nil},
		{"a", []topology.NodeID{1}, NodeLost, errkind.Unavailable},
	} {
		clusterMap, _ := newRackMap(test.racks)
		clusterMap = clusterMap.PreviewNodes(test.ids, func(node *Node) { node.State = test.state })
		require.ErrorIs(t, clusterMap.CheckNewTablet(clusterMap.PlaceNewTablet(1)), test.expected, "%+v", test)
	}
}

func TestVoterWithoutTheMetadataRoleIsReplaced(t *testing.T) {
	clusterMap, peers := newRackMap("abcdefghi")
	node := clusterMap.Nodes[1]
	node.Roles = []config.Role{config.RoleStorage}
	clusterMap = clusterMap.ApplyDelta(Delta{Nodes: []Node{node}})
	require.ElementsMatch(t, peers[1:], clusterMap.PlaceMembers(peers[:8]))
	require.True(t, clusterMap.hasMoveEnded(Tablet{Members: peers[1:], Move: ReplicaMove{From: 2, To: 1}}))
}
