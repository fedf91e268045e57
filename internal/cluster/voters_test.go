package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// newRackMap returns a map with one metadata server for each letter of racks, and those servers.
func newRackMap(racks string) (*Map, []topology.Peer) {
	var delta Delta
	var peers []topology.Peer
	for index, rack := range racks {
		info := NodeInfo{ID: topology.NodeID(index + 1), Rack: string(rack), Roles: []config.Role{config.RoleMetadata}}
		delta.Nodes, peers = append(delta.Nodes, Node{NodeInfo: info, State: NodeUp}), append(peers, info.GetPeer())
	}
	return (&Map{Config: Config{Settings: metadata.NewDefaultSettings()}}).ApplyDelta(delta), peers
}

func TestEighthVoterIsAddedUnlessItCostsRackTolerance(t *testing.T) {
	for racks, expectedCount := range map[string]int{"aaabbbc": 7, "aaabbbcc": 8, "aaabbbca": 7, "aaabbbcac": 8, "aaaabbbb": 8, "abcdefghi": 8} {
		clusterMap, peers := newRackMap(racks)
		placed := clusterMap.PlaceMembers(peers[:7])
		require.Len(t, placed, expectedCount, racks)
		require.Equal(t, clusterMap.SurvivesRackLoss(peers[:7]), clusterMap.SurvivesRackLoss(placed), racks)
		require.ElementsMatch(t, placed, clusterMap.PlaceMembers(placed), "%s: the placement is stable", racks)
		require.Len(t, clusterMap.PlaceMembers(nil), expectedCount, racks)
	}
}

func TestLostVotersAreKeptWithoutReplacements(t *testing.T) {
	clusterMap, peers := newRackMap("abcdefgh")
	loseNode := func(node *Node) { node.State = NodeLost }
	require.ElementsMatch(t, peers, clusterMap.PreviewNodes([]topology.NodeID{1}, loseNode).PlaceMembers(peers))
	require.ElementsMatch(t, peers[1:], clusterMap.PreviewNodes([]topology.NodeID{1}, NewDrainChange(false)).PlaceMembers(peers))
	require.ElementsMatch(t, peers, clusterMap.PreviewNodes([]topology.NodeID{1}, func(node *Node) { node.State = NodeDown }).PlaceMembers(peers))
	placed := clusterMap.PreviewNodes([]topology.NodeID{1, 2, 3}, loseNode).PlaceMembers(peers)
	require.ElementsMatch(t, peers, placed)
}

func TestReplicaMoveEndsWhenItsTargetHasBecomeTheEighthVoter(t *testing.T) {
	clusterMap, peers := newRackMap("abcdefgh")
	entry := Tablet{ID: 1, Members: peers, IsReady: true, Move: ReplicaMove{From: 1, To: 8}, Learners: []topology.NodeID{8}}
	require.Empty(t, clusterMap.ApplyDelta(Delta{Tablets: []Tablet{entry}}).PlanReplicaMoves())
	entry.Learners = nil
	require.Equal(t, []Tablet{{ID: 1, Members: peers, IsReady: true}}, clusterMap.ApplyDelta(Delta{Tablets: []Tablet{entry}}).PlanReplicaMoves())
}

func TestTabletRecordKeepsTheMembership(t *testing.T) {
	_, peers := newRackMap("abcd")
	for _, membership := range []tablet.Membership{
		{Voters: []uint64{1, 2, 3, 4}},
		{Voters: []uint64{1, 2, 4}},
		{Voters: []uint64{1, 2, 3, 4}, OutgoingVoters: []uint64{1, 2, 3}},
		{Voters: []uint64{2, 3}, OutgoingVoters: []uint64{1, 2, 3}},
		{Voters: []uint64{2, 3, 4}, OutgoingVoters: []uint64{1, 2, 3}},
	} {
		membership.Term, membership.Index, membership.Peers = 3, 9, peers
		require.Equal(t, membership, NewTabletRecord(1, membership).GetMembership())
	}
}
