package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/shard"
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
