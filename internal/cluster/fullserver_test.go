package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet"
)

func planAllChanges(clusterMap *Map, members []topology.Peer) []topology.Peer {
	for range 2 * len(members) {
		members = clusterMap.PlanMembers(members)
	}
	return members
}

func setServerSpace(clusterMap *Map, server topology.Peer, space tablet.SpaceLevel, capacityBytes int64) *Map {
	return clusterMap.PreviewNodes([]topology.NodeID{server.ID}, func(node *Node) {
		node.MetadataSpace, node.MetadataCapacityBytes = space, capacityBytes
	})
}

func TestReplicasLeaveAFullServerOnlyIfTheOthersHaveSpace(t *testing.T) {
	for _, space := range []tablet.SpaceLevel{tablet.SpaceSufficient, tablet.SpaceAmple} {
		initial := newMapWithTabletsAndSpace(16, 4, 24, space)
		members := initial.Tablets[1].Members
		for _, otherSpace := range []tablet.SpaceLevel{space, tablet.SpaceLow, tablet.SpaceFull} {
			clusterMap := setServerSpace(setMetadataSpace(initial, otherSpace), members[0], tablet.SpaceFull, 1)
			planned := planAllChanges(clusterMap, members)
			require.Len(t, planned, len(members))
			require.Equal(t, otherSpace.IsLow(), slices.Contains(planned, members[0]))
			require.Equal(t, initial.CountLargestRack(members), clusterMap.CountLargestRack(planned))
		}
	}
}

func TestFullServerWithoutASpareReturnsOnlyWithAmpleSpace(t *testing.T) {
	const tabletBytes = 1 << 30
	for _, serverCount := range []int{8, 12} {
		clusterMap := newMapWithTabletsAndSpace(serverCount, 4, 1, tablet.SpaceAmple)
		clusterMap = clusterMap.PreviewNodes(ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *Node) {
			node.MetadataBytes = tabletBytes
		})
		members := clusterMap.Tablets[1].Members
		full := members[0]
		for _, step := range []struct {
			space         tablet.SpaceLevel
			capacityBytes int64
			expectedCount int
		}{
			{tablet.SpaceFull, tabletBytes, serverCount - 1},
			{tablet.SpaceAmple, tabletBytes, serverCount - 1},
			{tablet.SpaceAmple, tablet.AmpleSpaceFactor * tabletBytes, serverCount},
		} {
			members = planAllChanges(setServerSpace(clusterMap, full, step.space, step.capacityBytes), members)
			require.Len(t, members, step.expectedCount, "%+v", step)
			require.Equal(t, step.expectedCount == serverCount, slices.Contains(members, full))
		}
	}
}

func TestTabletKeepsSevenVotersBesideFullServers(t *testing.T) {
	clusterMap := newMapWithTablets(8, 4, 1)
	members := clusterMap.Tablets[1].Members
	for _, member := range members[:2] {
		clusterMap = setServerSpace(clusterMap, member, tablet.SpaceFull, 1)
	}
	require.Len(t, planAllChanges(clusterMap, members), 7)
}
