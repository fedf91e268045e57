package voterplan

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

func addServers(clusterMap *cluster.Map, serverCount, rackCount int) *cluster.Map {
	var delta cluster.Delta
	for range serverCount {
		index := len(clusterMap.Nodes) + len(delta.Nodes)
		delta.Nodes = append(delta.Nodes, cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), Rack: fmt.Sprint(index % rackCount),
			Roles: []config.Role{config.RoleMetadata},
		}})
	}
	return clusterMap.ApplyDelta(delta)
}

func setMetadataSpace(clusterMap *cluster.Map, space tablet.SpaceLevel) *cluster.Map {
	return clusterMap.PreviewNodes(cluster.ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *cluster.Node) {
		node.MetadataSpace = space
	})
}

func newMapWithTablets(serverCount, rackCount, tabletCount int) *cluster.Map {
	return newMapWithTabletsAndSpace(serverCount, rackCount, tabletCount, tablet.SpaceSufficient)
}

func newMapWithTabletsAndSpace(serverCount, rackCount, tabletCount int, space tablet.SpaceLevel) *cluster.Map {
	clusterMap := setMetadataSpace(addServers(&cluster.Map{
		Config: cluster.Config{Settings: metadata.NewDefaultSettings()},
	}, serverCount, rackCount), space)
	for index := range tabletCount {
		clusterMap = clusterMap.ApplyDelta(cluster.Delta{
			Tablets: []cluster.Tablet{
				{ID: tablet.ID(index + 1), Members: PlaceMembers(clusterMap, nil), IsReady: true},
			},
		})
	}
	return clusterMap
}

func TestReplicaMovesEvenOutCountsAndKeepRackTolerance(t *testing.T) {
	requireBalancedMoves(t, tablet.SpaceSufficient, map[int]int{3: 8, 4: 8, 12: 8})
	requireBalancedMoves(t, tablet.SpaceAmple, map[int]int{3: 12, 4: 12, 12: 12})
}

// finishMoves carries out all moves that clusterMap leads to.
func finishMoves(clusterMap *cluster.Map) *cluster.Map {
	for changed := PlanReplicaMoves(clusterMap); len(changed) > 0; changed = PlanReplicaMoves(clusterMap) {
		for index := range changed {
			entry := &changed[index]
			entry.Members = slices.Clone(entry.Members)
			entry.Members[slices.IndexFunc(entry.Members, func(member topology.Peer) bool {
				return member.ID == entry.Move.From
			})] = topology.Peer{ID: entry.Move.To}
			entry.Move = cluster.ReplicaMove{}
		}
		clusterMap = clusterMap.ApplyDelta(cluster.Delta{Tablets: changed})
	}
	return clusterMap
}

func TestReplicaMovesFollowTheSizesOfTablets(t *testing.T) {
	const largeBytes = 100 << 30
	clusterMap := finishMoves(newMapWithTablets(24, 1, 96))
	// The tablets of one server become large, so the counts are equal and the bytes are not.
	var large []cluster.Tablet
	for _, entry := range clusterMap.Tablets {
		if entry.HasMember(1) {
			entry.Bytes = largeBytes
			large = append(large, entry)
		}
	}
	clusterMap = clusterMap.ApplyDelta(cluster.Delta{Tablets: large})
	const smallServer topology.NodeID = 24
	sumBytes := func(clusterMap *cluster.Map) map[topology.NodeID]int64 {
		bytesByServer := map[topology.NodeID]int64{}
		for _, entry := range clusterMap.Tablets {
			for _, member := range entry.Members {
				bytesByServer[member.ID] += entry.Bytes
			}
		}
		return bytesByServer
	}
	initial := sumBytes(clusterMap)
	meanBytes := float64(len(large)*len(large[0].Members)) * largeBytes / 24
	require.Greater(t, float64(initial[1]), 2.9*meanBytes)
	require.Less(t, float64(slices.Max(slices.Collect(maps.Values(sumBytes(finishMoves(clusterMap)))))), 1.6*meanBytes)

	limited := clusterMap.PreviewNodes([]topology.NodeID{smallServer}, func(node *cluster.Node) {
		node.MetadataCapacityBytes = largeBytes
	})
	require.LessOrEqual(t, sumBytes(finishMoves(limited))[smallServer], initial[smallServer])
}

func requireBalancedMoves(t *testing.T, space tablet.SpaceLevel, voterCountsByRackCount map[int]int) {
	for rackCount, voterCount := range voterCountsByRackCount {
		clusterMap := setMetadataSpace(addServers(newMapWithTabletsAndSpace(12, rackCount, 48, space), 12, rackCount),
			space)
		for changed := PlanReplicaMoves(clusterMap); len(changed) > 0; changed = PlanReplicaMoves(clusterMap) {
			clusterMap = clusterMap.ApplyDelta(cluster.Delta{Tablets: changed})
			require.Empty(t, PlanReplicaMoves(clusterMap), "further moves while %d are in progress", len(changed))
			moving := slices.DeleteFunc(slices.Collect(maps.Values(clusterMap.Tablets)),
				func(entry cluster.Tablet) bool { return entry.Move == cluster.ReplicaMove{} })
			require.LessOrEqual(t, len(moving), maxMoveCount)
			for index := range moving {
				entry := &moving[index]
				require.False(t, entry.HasMember(entry.Move.To))
				entry.Members = slices.DeleteFunc(slices.Clone(entry.Members), func(member topology.Peer) bool {
					return member.ID == entry.Move.From
				})
				entry.Members = append(entry.Members, topology.Peer{ID: entry.Move.To})
			}
			clusterMap = clusterMap.ApplyDelta(cluster.Delta{Tablets: moving})
		}
		replicaCounts := slices.Collect(maps.Values(clusterMap.CountReplicas()))
		require.Len(t, replicaCounts, 24)
		require.LessOrEqual(t, slices.Max(replicaCounts)-slices.Min(replicaCounts), 1, "%d racks", rackCount)
		for _, entry := range clusterMap.Tablets {
			rackSizes := map[string]int{}
			for _, member := range entry.Members {
				rackSizes[clusterMap.Nodes[member.ID].Rack]++
			}
			require.Len(t, entry.Members, voterCount)
			require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(rackSizes))), max(3, voterCount/rackCount))
		}
	}
}

func TestReplicaMoveEndsWhenItsTargetIsDown(t *testing.T) {
	clusterMap := addServers(newMapWithTablets(7, 8, 2), 1, 8)
	started := PlanReplicaMoves(clusterMap)
	require.Len(t, started, 1)
	target := clusterMap.Nodes[started[0].Move.To]
	target.State = cluster.NodeDown
	ended := PlanReplicaMoves(clusterMap.ApplyDelta(cluster.Delta{Tablets: started, Nodes: []cluster.Node{target}}))
	require.Equal(t, []cluster.Tablet{clusterMap.Tablets[started[0].ID]}, ended)
}

func planAllChanges(clusterMap *cluster.Map, members []topology.Peer) []topology.Peer {
	for range 2 * len(members) {
		members = PlanMembers(clusterMap, members)
	}
	return members
}

func setServerSpace(
	clusterMap *cluster.Map, server topology.Peer, space tablet.SpaceLevel, capacityBytes int64,
) *cluster.Map {
	return clusterMap.PreviewNodes([]topology.NodeID{server.ID}, func(node *cluster.Node) {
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
		clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(
			clusterMap.ListMetadataNodes()), func(node *cluster.Node) {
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

func TestBalancingLeavesHalfOfASmallServerFree(t *testing.T) {
	const tabletBytes = 1 << 30
	for capacityBytes, expectedCount := range map[int64]int{
		tabletBytes / 2: 0, 7 * tabletBytes: 3, 13 * tabletBytes: 6,
	} {
		clusterMap := newMapWithTabletsAndSpace(8, 4, 24, tablet.SpaceAmple)
		servers := clusterMap.ListMetadataNodes()
		small := servers[0]
		small.ID, small.MetadataCapacityBytes = 100, capacityBytes
		for index, server := range servers {
			servers[index].MetadataBytes = int64(clusterMap.CountReplicas()[uint64(server.ID)]) * tabletBytes
			servers[index].MetadataCapacityBytes = 1000 * tabletBytes
		}
		clusterMap = clusterMap.ApplyDelta(cluster.Delta{Nodes: append(servers, small)})
		for range len(clusterMap.Tablets) {
			moved := PlanReplicaMoves(clusterMap)
			for index, entry := range moved {
				kept := slices.DeleteFunc(slices.Clone(entry.Members), func(member topology.Peer) bool {
					return member.ID == entry.Move.From
				})
				moved[index] = cluster.Tablet{
					ID: entry.ID, Members: append(kept, clusterMap.Nodes[entry.Move.To].GetPeer()),
				}
			}
			clusterMap = clusterMap.ApplyDelta(cluster.Delta{Tablets: moved})
		}
		require.Equal(t, expectedCount, clusterMap.CountReplicas()[uint64(small.ID)], "capacity of %d bytes",
			capacityBytes)
	}
}

func TestBalancingSkipsAServerWithoutCapacityBeforeAnySizeIsReported(t *testing.T) {
	for capacityBytes, isMoveExpected := range map[int64]bool{0: true, 1: false, 1 << 30: true} {
		clusterMap := newMapWithTabletsAndSpace(8, 4, 24, tablet.SpaceAmple)
		added := clusterMap.ListMetadataNodes()[0]
		added.ID, added.MetadataCapacityBytes = 100, capacityBytes
		clusterMap = clusterMap.ApplyDelta(cluster.Delta{Nodes: append(clusterMap.ListMetadataNodes(), added)})
		require.Equal(t, isMoveExpected, len(PlanReplicaMoves(clusterMap)) > 0, "capacity of %d bytes", capacityBytes)
	}
}
