package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func TestRacksThatDifferInLetterCaseAreOneRack(t *testing.T) {
	var nodes []Node
	var peers []topology.Peer
	for index, rack := range []string{"R1a", "r2", "r1a", "r3", "R1A"} {
		nodes = append(nodes,
			Node{NodeInfo: NodeInfo{ID: topology.NodeID(index + 1), Rack: rack, Cohort: "c"}, State: NodeUp})
		peers = append(peers, nodes[index].GetPeer())
	}
	incremental := new(Map)
	for _, node := range nodes {
		incremental = incremental.ApplyDelta(Delta{Nodes: []Node{node}})
	}
	for name, clusterMap := range map[string]*Map{
		"stored records": new(Map).ApplyDelta(Delta{Nodes: nodes}), "joining nodes": incremental,
	} {
		require.False(t, clusterMap.SurvivesRackLoss(peers), name)
		for _, id := range []topology.NodeID{3, 5} {
			require.Equal(t, clusterMap.Nodes[1].GetPlacementNode().Rack, clusterMap.Nodes[id].GetPlacementNode().Rack,
				name)
		}
		selected, err := clusterMap.SelectNodes(NodeSelector{Racks: []string{"r1A"}})
		require.NoError(t, err, name)
		require.Equal(t, []topology.NodeID{1, 3, 5}, ListNodeIDs(selected), name)

		restarted := clusterMap.Nodes[5]
		restarted.SetInfo(nodes[4].NodeInfo)
		require.Nil(t, restarted.UnconfirmedLabels, name)
	}
}
