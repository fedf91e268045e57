package reconfig

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

func TestPauseNeedsNoWaveAndOutlastsOne(t *testing.T) {
	clusterMap := newTestMap(30)
	require.ErrorIs(t, SetWaveState(clusterMap, cluster.WaveRunning), errkind.Conflict)
	require.NoError(t, SetWaveState(clusterMap, cluster.WavePaused))
	require.True(t, clusterMap.IsCohortPaused("future"))
	for _, end := range []cluster.WaveState{cluster.WaveFinished, cluster.WaveCancelled} {
		require.Equal(t, cluster.WaveRunning, startWave(t, clusterMap, wideProfile, "young").State)
		require.NoError(t, SetWaveState(clusterMap, end))
		require.Equal(t, []string{"old"}, clusterMap.ListPausedCohorts())
	}
	require.True(t, clusterMap.IsVolumePaused(&volumemeta.Volume{Shards: []volumemeta.Shard{{Node: 2}, {Node: 1}}}),
		"a shared volume")
	require.False(t, clusterMap.IsVolumePaused(&volumemeta.Volume{Shards: []volumemeta.Shard{{Node: 2}}}))
	require.NoError(t, SetWaveState(clusterMap, cluster.WaveRunning, "old"))
	require.Zero(t, clusterMap.Pause)
}

func TestPausedWaveOfFormat1PausesAllCohorts(t *testing.T) {
	clusterMap := newTestMap(30)
	startWave(t, clusterMap, wideProfile, "old")
	clusterMap.Wave.State = cluster.WavePaused
	require.Equal(t, cluster.Pause{IsDefault: true}, clusterMap.GetPause())
	startWave(t, clusterMap, wideProfile, "young")
	require.Equal(t, []string{"old"}, clusterMap.ListPausedCohorts())
}

func TestCancellationOfOneCohortKeepsTheOthers(t *testing.T) {
	clusterMap := newTestMap(30)
	original := startWave(t, clusterMap, wideProfile)
	require.NoError(t, SetWaveState(clusterMap, cluster.WavePaused, "old"))
	require.Equal(t, cluster.WaveRunning, clusterMap.Wave.State)
	require.NoError(t, SetWaveState(clusterMap, cluster.WaveCancelled, "young"))
	require.Equal(t, cluster.WavePaused, clusterMap.Wave.State)
	require.Equal(t, map[string]erasure.Profile{"old": wideProfile}, clusterMap.Wave.Targets)
	require.Len(t, original.Targets, 2, "an earlier map is immutable")
	require.Equal(t,
		map[string]cluster.Policy{
			"old": {Profile: wideProfile}, "young": {Profile: narrowProfile, IsFrozen: true},
		}, clusterMap.Policies)
	require.ErrorContains(t, SetWaveState(clusterMap, cluster.WaveCancelled, "young"), "not part of wave 1")
	require.ErrorIs(t, SetWaveState(clusterMap, cluster.WaveCancelled, ""), errkind.Invalid)
	require.NoError(t, SetWaveState(clusterMap, cluster.WaveCancelled, "old"))
	require.Equal(t, cluster.WaveCancelled, clusterMap.Wave.State)
	require.Equal(t, []string{"old"}, clusterMap.ListPausedCohorts(), "a cancellation ends no pause")
}

func TestAutomaticRequestCannotEndPause(t *testing.T) {
	clusterMap := newTestMap(30)
	require.NoError(t, SetWaveState(clusterMap, cluster.WavePaused, "old"))
	_, err := PlanWave(clusterMap,
		cluster.WaveRequest{
			Profile: wideProfile, Cohorts: []string{"old"}, ExpectedWaveID: new(clusterMap.Wave.ID),
		}, time.Time{})
	require.ErrorIs(t, err, errkind.Conflict)
}

func TestCancellationKeepsTheRackToleranceOfWrites(t *testing.T) {
	for _, target := range []erasure.Profile{narrowProfile, {DataCount: 6, ParityCount: 2}} {
		// The keys are the rack counts at the start and at the cancellation of the wave.
		for rackCounts, expected := range map[[2]int]erasure.Profile{
			{5, 4}: narrowProfile, {5, 5}: wideProfile, {4, 4}: wideProfile,
		} {
			clusterMap := newTestMap(20)
			clusterMap.Settings.DefaultProfile = wideProfile
			assignRacks := func(rackCount int) {
				for id, node := range clusterMap.Nodes {
					node.Rack = fmt.Sprint("r", int(id)%rackCount)
					clusterMap.Nodes[id] = node
				}
			}
			assignRacks(rackCounts[0])
			clusterMap.Config = RaiseFailureDomain(clusterMap)
			startWave(t, clusterMap, target)
			assignRacks(rackCounts[1])
			require.NoError(t, SetWaveState(clusterMap, cluster.WaveCancelled))
			require.Equal(t, cluster.Policy{Profile: wideProfile, IsFrozen: true}, clusterMap.GetPolicy("old"))
			require.Equal(t, expected, clusterMap.FitProfile(wideProfile), "wave to %s, rack counts %v", target,
				rackCounts)
		}
	}
}

func TestCancellationDoesNotRestoreAnAbandonedWeakerTarget(t *testing.T) {
	for _, targets := range [][]erasure.Profile{
		{{DataCount: 6, ParityCount: 2}, narrowProfile}, {{DataCount: 6, ParityCount: 2}, wideProfile},
		{wideProfile, narrowProfile},
	} {
		clusterMap := newTestMap(20)
		for _, target := range targets {
			startWave(t, clusterMap, target)
		}
		require.NoError(t, SetWaveState(clusterMap, cluster.WaveCancelled))
		require.Equal(t, narrowProfile, clusterMap.GetPolicy("old").Profile, "targets %v", targets)
	}
}
