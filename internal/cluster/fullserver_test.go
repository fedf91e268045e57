package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
)

func TestReplicasLeaveAFullServerOnlyForOneWithSpace(t *testing.T) {
	requireMovesFromFullServer(t, newMapWithTablets(12, 4, 24))
	requireMovesFromFullServer(t, newMapWithTabletsAndSpace(16, 4, 24, tablet.SpaceAmple))
}

func requireMovesFromFullServer(t *testing.T, clusterMap *Map) {
	for otherSpace, expectedMoveCount := range map[tablet.SpaceLevel]int{tablet.SpaceSufficient: maxMoveCount, tablet.SpaceLow: 0, tablet.SpaceFull: 0} {
		require.Empty(t, clusterMap.PlanReplicaMoves())
		servers := clusterMap.ListMetadataNodes()
		for index := range servers {
			servers[index].MetadataSpace = otherSpace
		}
		servers[0].MetadataSpace = tablet.SpaceFull
		changed := clusterMap.ApplyDelta(Delta{Nodes: servers}).PlanReplicaMoves()
		require.Len(t, changed, expectedMoveCount)
		for _, entry := range changed {
			require.Equal(t, servers[0].ID, entry.Move.From)
			require.Equal(t, servers[0].Rack, clusterMap.Nodes[entry.Move.To].Rack)
		}
	}
}
