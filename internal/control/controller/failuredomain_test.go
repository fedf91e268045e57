package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// countMaxRackChunks returns the largest number of chunks that a stripe has in one rack.
func countMaxRackChunks(clusterMap *cluster.Map, volume *metadata.Volume) (maxCount int) {
	nodes, dataSlots := volume.ListSlotNodes(), volume.Code.DataSlots
	for data := range slices.Chunk(nodes[:dataSlots], volume.Profile.DataCount) {
		chunkCounts := map[string]int{}
		for _, id := range slices.Concat(data, nodes[dataSlots:]) {
			chunkCounts[clusterMap.Nodes[id].Rack]++
			maxCount = max(maxCount, chunkCounts[clusterMap.Nodes[id].Rack])
		}
	}
	return maxCount
}

// newRandomCohortMap returns 3 to 6 racks, of which one may be down, and two cohorts whose policies may not fit them.
func newRandomCohortMap(random *rand.Rand) *cluster.Map {
	rackSizes := make([]int, 3+random.IntN(4))
	for rack := range rackSizes {
		rackSizes[rack] = 5 + random.IntN(5)
	}
	initial := newRackMap(6, rackSizes...)
	delta := cluster.Delta{Version: 2, Config: new(initial.Config), Nodes: initial.ListNodes(cluster.Node.IsPermanent)}
	for index := range delta.Nodes {
		delta.Nodes[index].Cohort = fmt.Sprint("c", random.IntN(2))
	}
	delta.Config.Policies = map[string]cluster.Policy{}
	for _, cohort := range []string{"c0", "c1"} {
		profile := erasure.Profile{DataCount: 6 << random.IntN(2), ParityCount: 3}
		delta.Config.Policies[cohort] = cluster.Policy{Profile: profile, IsFrozen: random.IntN(2) == 0}
	}
	return changeRack(initial.ApplyDelta(delta), random.IntN(2*len(rackSizes)), nodeOutages["down"])
}

func TestRowMoveCommitsOnlyToADestinationWithinTheFailureDomain(t *testing.T) {
	refusedCount := 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		clusterMap := newRandomCohortMap(random)
		require.Equal(t, placement.RackDomain, clusterMap.FailureDomain)
		sourceProfile := erasure.Profile{DataCount: 3 << random.IntN(3), ParityCount: 3}
		a := newClientSelector(clusterMap)
		a.sourceProfile = sourceProfile
		profile, nodes, err := a.placeVolume(seed)
		require.NoError(t, err, "seed %d", seed)
		destination := &metadata.Volume{Code: clusterMap.Settings.Code, Profile: profile}
		for _, role := range destination.Code.ListRoles(profile) {
			entry := metadata.Shard{Role: role, Node: nodes[destination.Code.GetSlot(role)]}
			destination.Shards = append(destination.Shards, entry)
		}
		destination.SortShards()
		require.LessOrEqual(t, countMaxRackChunks(clusterMap, destination), 3, "seed %d", seed)
		require.NoError(t, checkDestination(clusterMap, sourceProfile, destination), "seed %d", seed)

		// A rack is confirmed while the row is being copied.
		rack := clusterMap.Nodes[nodes[random.IntN(len(nodes))]].Rack
		confirmed := clusterMap.PreviewNodes([]topology.NodeID{nodes[0]}, func(node *cluster.Node) { node.Rack = rack })
		if countMaxRackChunks(confirmed, destination) > 3 {
			require.ErrorIs(t, checkDestination(confirmed, sourceProfile, destination), errDestinationOutdated, "seed %d", seed)
			refusedCount++
		}
	}
	require.Positive(t, refusedCount)
}
