package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

func TestCancellationKeepsTheRackToleranceOfWrites(t *testing.T) {
	for _, target := range []erasure.Profile{narrowProfile, {DataCount: 6, ParityCount: 2}} {
		// The keys are the rack counts at the start and at the cancellation of the wave.
		for rackCounts, expected := range map[[2]int]erasure.Profile{{5, 4}: narrowProfile, {5, 5}: wideProfile, {4, 4}: wideProfile} {
			clusterMap := newTestMap(20)
			clusterMap.Settings.DefaultProfile = wideProfile
			assignRacks := func(rackCount int) {
				for id, node := range clusterMap.Nodes {
					node.Rack = fmt.Sprint("r", int(id)%rackCount)
					clusterMap.Nodes[id] = node
				}
			}
			assignRacks(rackCounts[0])
			clusterMap.Config = clusterMap.RaiseFailureDomain()
			startWave(t, clusterMap, target)
			assignRacks(rackCounts[1])
			require.NoError(t, clusterMap.SetWaveState(WaveCancelled))
			require.Equal(t, Policy{Profile: wideProfile, IsFrozen: true}, clusterMap.GetPolicy("old"))
			require.Equal(t, expected, clusterMap.FitProfile(wideProfile), "wave to %s, rack counts %v", target, rackCounts)
		}
	}
}

func TestCancellationDoesNotRestoreAnAbandonedWeakerTarget(t *testing.T) {
	for _, targets := range [][]erasure.Profile{
		{{DataCount: 6, ParityCount: 2}, narrowProfile}, {{DataCount: 6, ParityCount: 2}, wideProfile}, {wideProfile, narrowProfile},
	} {
		clusterMap := newTestMap(20)
		for _, target := range targets {
			startWave(t, clusterMap, target)
		}
		require.NoError(t, clusterMap.SetWaveState(WaveCancelled))
		require.Equal(t, narrowProfile, clusterMap.GetPolicy("old").Profile, "targets %v", targets)
	}
}
