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

// F1670. The node has stored the confirmation of other labels than those of the backup.
func TestRestoreKeepsConfirmedLabelsWhateverTheFileNames(t *testing.T) {
	backup := NodeInfo{ID: 1, Rack: "r0", Cohort: "old"}
	for _, confirmed := range []NodeLabels{{Rack: "r1", Cohort: "old"}, {Rack: "r0", Cohort: "new"}} {
		for _, configured := range []NodeLabels{confirmed, {Rack: "r2", Cohort: "other"}, backup.GetLabels()} {
			node := Node{NodeInfo: backup, IsAbsentSinceRestore: true}
			node.SetInfo(NodeInfo{ID: 1, Rack: configured.Rack, Cohort: configured.Cohort, ConfirmedLabels: confirmed})
			require.Equal(t, confirmed, node.GetLabels(), configured)
			if configured == confirmed {
				require.Nil(t, node.UnconfirmedLabels)
			} else {
				require.Equal(t, &configured, node.UnconfirmedLabels)
			}
		}
	}
}
