package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestWaveAwaitsCopyThatKeptTheWiderProfile(t *testing.T) {
	narrow, wide := erasure.Profile{DataCount: 6, ParityCount: 3}, erasure.Profile{DataCount: 12, ParityCount: 3}
	for profile, target := range map[erasure.Profile]erasure.Profile{wide: narrow, narrow: wide} {
		index := newTestIndex(4*rackCount*cohortCount, 1)
		state, clusterMap := index.entries[0].state, *index.environment.Map
		var err error
		clusterMap.Config, err = reconfig.PlanWave(&clusterMap, cluster.WaveRequest{Profile: target}, index.environment.Now)
		require.NoError(t, err)
		state.Profile, state.CreationWave, state.CreatedAt = profile, clusterMap.Wave.ID, index.environment.Now
		var summary volumeSummary
		summary.addWaveProgress(&clusterMap, state, planner.Step{})
		require.Equal(t, 1, summary.conversion.VolumeCount)
		require.Equal(t, profile == wide, summary.createdInWaveAt.IsZero(), "a volume of profile %s", profile)

		state.Kind, summary = metadata.PackedVolume, volumeSummary{}
		summary.addWaveProgress(&clusterMap, state, planner.Step{})
		require.Zero(t, summary.createdInWaveAt, "a packed volume of profile %s", profile)
	}
}
