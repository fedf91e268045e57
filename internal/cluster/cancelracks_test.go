package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

func TestCancellationKeepsTheRackToleranceOfWrites(t *testing.T) {
	for rackCount, expected := range map[int]erasure.Profile{4: narrowProfile, 5: wideProfile} {
		clusterMap := newTestMap(20)
		clusterMap.Settings.DefaultProfile = wideProfile
		for id, node := range clusterMap.Nodes {
			node.Rack = fmt.Sprint("r", int(id)%rackCount)
			clusterMap.Nodes[id] = node
		}
		startWave(t, clusterMap, narrowProfile)
		require.NoError(t, clusterMap.SetWaveState(WaveCancelled))
		require.Equal(t, Policy{Profile: expected, IsFrozen: true}, clusterMap.GetPolicy("old"), "%d racks", rackCount)
	}
}
