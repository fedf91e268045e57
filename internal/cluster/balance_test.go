package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

func addServers(clusterMap *Map, serverCount, rackCount int) *Map {
	var delta Delta
	for range serverCount {
		index := len(clusterMap.Nodes) + len(delta.Nodes)
		delta.Nodes = append(delta.Nodes, Node{State: NodeUp, NodeInfo: NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), Rack: fmt.Sprint(index % rackCount), Roles: []config.Role{config.RoleMetadata},
		}})
	}
	return clusterMap.ApplyDelta(delta)
}

func setMetadataSpace(clusterMap *Map, space tablet.SpaceLevel) *Map {
	return clusterMap.PreviewNodes(ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *Node) { node.MetadataSpace = space })
}

func newMapWithTablets(serverCount, rackCount, tabletCount int) *Map {
	return newMapWithTabletsAndSpace(serverCount, rackCount, tabletCount, tablet.SpaceSufficient)
}

func newMapWithTabletsAndSpace(serverCount, rackCount, tabletCount int, space tablet.SpaceLevel) *Map {
	clusterMap := setMetadataSpace(addServers(&Map{Config: Config{Settings: metadata.NewDefaultSettings()}}, serverCount, rackCount), space)
	for index := range tabletCount {
		clusterMap = clusterMap.ApplyDelta(Delta{Tablets: []Tablet{{ID: tablet.ID(index + 1), Members: clusterMap.PlaceMembers(nil), IsReady: true}}})
	}
	return clusterMap
}

func TestReplicaMovesEvenOutCountsAndKeepRackTolerance(t *testing.T) {
	requireBalancedMoves(t, tablet.SpaceSufficient, map[int]int{3: 8, 4: 8, 12: 8})
	requireBalancedMoves(t, tablet.SpaceAmple, map[int]int{3: 12, 4: 12, 12: 12})
}

// finishMoves carries out all moves that clusterMap leads to.
func finishMoves(clusterMap *Map) *Map {
	for changed := clusterMap.PlanReplicaMoves(); len(changed) > 0; changed = clusterMap.PlanReplicaMoves() {
		for index := range changed {
			entry := &changed[index]
			entry.Members = slices.Clone(entry.Members)
			entry.Members[slices.IndexFunc(entry.Members, func(member topology.Peer) bool {
				return member.ID == entry.Move.From
			})] = topology.Peer{ID: entry.Move.To}
			entry.Move = ReplicaMove{}
		}
		clusterMap = clusterMap.ApplyDelta(Delta{Tablets: changed})
	}
	return clusterMap
}

func TestReplicaMovesFollowTheSizesOfTablets(t *testing.T) {
	const largeBytes = 100 << 30
	clusterMap := finishMoves(newMapWithTablets(24, 1, 96))
	// The tablets of one server become large, so the counts are equal and the bytes are not.
	var large []Tablet
	for _, entry := range clusterMap.Tablets {
		if entry.HasMember(1) {
			entry.Bytes = largeBytes
			large = append(large, entry)
		}
	}
	clusterMap = clusterMap.ApplyDelta(Delta{Tablets: large})
	const smallServer topology.NodeID = 24
	sumBytes := func(clusterMap *Map) map[topology.NodeID]int64 {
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

	limited := clusterMap.PreviewNodes([]topology.NodeID{smallServer}, func(node *Node) {
		node.MetadataCapacityBytes = largeBytes
	})
	require.LessOrEqual(t, sumBytes(finishMoves(limited))[smallServer], initial[smallServer])
}

func requireBalancedMoves(t *testing.T, space tablet.SpaceLevel, voterCountsByRackCount map[int]int) {
	for rackCount, voterCount := range voterCountsByRackCount {
		clusterMap := setMetadataSpace(addServers(newMapWithTabletsAndSpace(12, rackCount, 48, space), 12, rackCount), space)
		for changed := clusterMap.PlanReplicaMoves(); len(changed) > 0; changed = clusterMap.PlanReplicaMoves() {
			clusterMap = clusterMap.ApplyDelta(Delta{Tablets: changed})
			require.Empty(t, clusterMap.PlanReplicaMoves(), "further moves while %d are in progress", len(changed))
			moving := slices.DeleteFunc(slices.Collect(maps.Values(clusterMap.Tablets)), func(entry Tablet) bool { return entry.Move == ReplicaMove{} })
			require.LessOrEqual(t, len(moving), maxMoveCount)
			for index := range moving {
				entry := &moving[index]
				require.False(t, entry.HasMember(entry.Move.To))
				entry.Members = slices.DeleteFunc(slices.Clone(entry.Members), func(member topology.Peer) bool { return member.ID == entry.Move.From })
				entry.Members = append(entry.Members, topology.Peer{ID: entry.Move.To})
			}
			clusterMap = clusterMap.ApplyDelta(Delta{Tablets: moving})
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
	started := clusterMap.PlanReplicaMoves()
	require.Len(t, started, 1)
	target := clusterMap.Nodes[started[0].Move.To]
	target.State = NodeDown
	ended := clusterMap.ApplyDelta(Delta{Tablets: started, Nodes: []Node{target}}).PlanReplicaMoves()
	require.Equal(t, []Tablet{clusterMap.Tablets[started[0].ID]}, ended)
}
