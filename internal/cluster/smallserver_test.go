package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet"
)

func TestBalancingLeavesHalfOfASmallServerFree(t *testing.T) {
	const tabletBytes = 1 << 30
	for capacityBytes, expectedCount := range map[int64]int{tabletBytes / 2: 0, 7 * tabletBytes: 3, 13 * tabletBytes: 6} {
		clusterMap := newMapWithTabletsAndSpace(8, 4, 24, tablet.SpaceAmple)
		servers := clusterMap.ListMetadataNodes()
		small := servers[0]
		small.ID, small.MetadataCapacityBytes = 100, capacityBytes
		for index, server := range servers {
			servers[index].MetadataBytes = int64(clusterMap.CountReplicas()[uint64(server.ID)]) * tabletBytes
			servers[index].MetadataCapacityBytes = 1000 * tabletBytes
		}
		clusterMap = clusterMap.ApplyDelta(Delta{Nodes: append(servers, small)})
		for range len(clusterMap.Tablets) {
			moved := clusterMap.PlanReplicaMoves()
			for index, entry := range moved {
				kept := slices.DeleteFunc(slices.Clone(entry.Members), func(member topology.Peer) bool { return member.ID == entry.Move.From })
				moved[index] = Tablet{ID: entry.ID, Members: append(kept, clusterMap.Nodes[entry.Move.To].GetPeer())}
			}
			clusterMap = clusterMap.ApplyDelta(Delta{Tablets: moved})
		}
		require.Equal(t, expectedCount, clusterMap.CountReplicas()[uint64(small.ID)], "capacity of %d bytes", capacityBytes)
	}
}

func TestBalancingSkipsAServerWithoutCapacityBeforeAnySizeIsReported(t *testing.T) {
	for capacityBytes, isMoveExpected := range map[int64]bool{0: true, 1: false, 1 << 30: true} {
		clusterMap := newMapWithTabletsAndSpace(8, 4, 24, tablet.SpaceAmple)
		added := clusterMap.ListMetadataNodes()[0]
		added.ID, added.MetadataCapacityBytes = 100, capacityBytes
		clusterMap = clusterMap.ApplyDelta(Delta{Nodes: append(clusterMap.ListMetadataNodes(), added)})
		require.Equal(t, isMoveExpected, len(clusterMap.PlanReplicaMoves()) > 0, "capacity of %d bytes", capacityBytes)
	}
}
