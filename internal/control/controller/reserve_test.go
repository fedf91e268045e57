package controller

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestNewVolumeIgnoresPolicyOfCohortThatIsTooSmall(t *testing.T) {
	clusterMap := newTestIndex(rackCount*cohortCount, 0).environment.Map
	members := clusterMap.GetCohortSize("0").Nodes
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(members[14:]), cluster.NewDrainChange(true))
	clusterMap.Policies = map[string]cluster.Policy{"0": {Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}}
	for volumeIndex := range uint64(200) {
		profile, _, err := (&allocator{clusterMap: clusterMap, allocationRequest: allocationRequest{use: shard.ClientUse}}).placeVolume(volumeIndex)
		require.NoError(t, err)
		require.Equal(t, "12+3", profile.String())
	}
}

func TestNewVolumeIsNotSharedWithACohortThatIsTooSmall(t *testing.T) {
	clusterMap := newTestIndex(rackCount*cohortCount, 0).environment.Map
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(clusterMap.GetCohortSize("0").Nodes[14:]), cluster.NewDrainChange(true))
	// As in a cluster of two cohorts, cohort 1 has no spare node, and all others are draining.
	drained := clusterMap.ListNodes(func(node cluster.Node) bool { return node.Cohort != "0" && node.Cohort != "1" })
	drained = append(drained, clusterMap.GetCohortSize("1").Nodes[15:]...)
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(drained), cluster.NewDrainChange(true))
	clusterMap.Policies = map[string]cluster.Policy{"1": {Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}}
	for volumeIndex := range uint64(200) {
		profile, nodes, err := (&allocator{clusterMap: clusterMap, allocationRequest: allocationRequest{use: shard.ClientUse}}).placeVolume(volumeIndex)
		require.NoError(t, err)
		require.Equal(t, "6+3", profile.String())
		for _, id := range nodes {
			require.Equal(t, "1", clusterMap.Nodes[id].Cohort)
		}
	}
}

// The busiest source of a split sets its duration, and staging volumes are not split.
func TestStagingVolumesKeepTheSourcesOfASplitEven(t *testing.T) {
	const nodeCount = 18
	leader, clusterMap := tablettest.StartLeader(t), newTestIndex(nodeCount, 0).environment.Map
	clusterMap.Settings.TabletCount = 1
	sourceCounts := map[topology.NodeID]int{}
	for _, kind := range slices.Repeat([]metadata.VolumeKind{metadata.GeneralVolume, metadata.StagingVolume}, nodeCount) {
		volume, err := tablet.Update(t.Context(), leader, tablet.RequestID{}, "", func(transaction *tablet.Transaction) (metadata.Volume, error) {
			request := allocationRequest{ReservationRequest: ReservationRequest{Kind: kind}, use: shard.ClientUse}
			volume, _, err := (&allocator{tabletID: 1, transaction: transaction, clusterMap: clusterMap, allocationRequest: request}).createVolume()
			return volume, err
		})
		require.NoError(t, err)
		if kind == metadata.GeneralVolume {
			for _, node := range volume.ListSlotNodes()[6:12] {
				sourceCounts[node]++
			}
		}
	}
	require.Equal(t, slices.Repeat([]int{6}, nodeCount), slices.Collect(maps.Values(sourceCounts)))
}
