package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// F1430. The files of 5 of 6 racks have one name, so only 3+3 on all nodes of the sixth survives a joined rack.
func TestWriteThatFitsNoJoinedRacksUsesTheRecordedOnes(t *testing.T) {
	recorded := controltest.NewRackMap(6, 3, 3, 3, 3, 3, 3)
	delta := cluster.Delta{Config: new(recorded.Config)}
	delta.Config.FormatVersion = release.Level5
	for _, node := range recorded.ListNodes(func(node cluster.Node) bool { return node.Rack != "r5" }) {
		node.UnconfirmedLabels = &cluster.NodeLabels{Rack: "hall1"}
		delta.Nodes = append(delta.Nodes, node)
	}
	joined := recorded.ApplyDelta(delta)
	stopped := joined.Nodes[18]
	stopped.State = cluster.NodeDown

	costs := map[placement.Domain]int{}
	for expectedRank, clusterMap := range map[placement.Domain]*cluster.Map{
		placement.JoinedRackDomain: joined, placement.RackDomain: joined.ApplyDelta(cluster.Delta{Nodes: []cluster.Node{stopped}}),
	} {
		selector := volumeSelector{clusterMap: clusterMap, Request: Request{Use: shard.ClientUse}}
		profile, nodes, err := selector.placeVolume(0)
		require.NoError(t, err)
		require.Equal(t, expectedRank,
			placement.RankSlots(clusterMap.Settings.Code.DataSlots, profile, clusterMap.ListPlacementNodes(nodes)))
		costs[expectedRank] = selector.getLayoutCost(profile, nodes)
	}
	require.Less(t, costs[placement.JoinedRackDomain], costs[placement.RackDomain])
}
