package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestPauseNeedsNoWaveAndOutlastsOne(t *testing.T) {
	clusterMap := newTestMap(30)
	require.ErrorIs(t, clusterMap.SetWaveState(WaveRunning), errkind.Conflict)
	require.NoError(t, clusterMap.SetWaveState(WavePaused))
	require.True(t, clusterMap.IsCohortPaused("future"))
	for _, end := range []WaveState{WaveFinished, WaveCancelled} {
		require.Equal(t, WaveRunning, startWave(t, clusterMap, wideProfile, "young").State)
		require.NoError(t, clusterMap.SetWaveState(end))
		require.Equal(t, []string{"old"}, clusterMap.ListPausedCohorts())
	}
	require.True(t, clusterMap.IsVolumePaused(&metadata.Volume{Shards: []metadata.Shard{{Node: 2}, {Node: 1}}}), "a shared volume")
	require.False(t, clusterMap.IsVolumePaused(&metadata.Volume{Shards: []metadata.Shard{{Node: 2}}}))
	require.NoError(t, clusterMap.SetWaveState(WaveRunning, "old"))
	require.Zero(t, clusterMap.Pause)
}

func TestPausedWaveOfFormat1PausesAllCohorts(t *testing.T) {
	clusterMap := newTestMap(30)
	startWave(t, clusterMap, wideProfile, "old")
	clusterMap.Wave.State = WavePaused
	require.Equal(t, Pause{IsDefault: true}, clusterMap.GetPause())
	startWave(t, clusterMap, wideProfile, "young")
	require.Equal(t, []string{"old"}, clusterMap.ListPausedCohorts())
}

func TestCancellationOfOneCohortKeepsTheOthers(t *testing.T) {
	clusterMap := newTestMap(30)
	original := startWave(t, clusterMap, wideProfile)
	require.NoError(t, clusterMap.SetWaveState(WavePaused, "old"))
	require.Equal(t, WaveRunning, clusterMap.Wave.State)
	require.NoError(t, clusterMap.SetWaveState(WaveCancelled, "young"))
	require.Equal(t, WavePaused, clusterMap.Wave.State)
	require.Equal(t, map[string]erasure.Profile{"old": wideProfile}, clusterMap.Wave.Targets)
	require.Len(t, original.Targets, 2, "an earlier map is immutable")
	require.Equal(t, map[string]Policy{"old": {Profile: wideProfile}, "young": {Profile: narrowProfile, IsFrozen: true}}, clusterMap.Policies)
	require.ErrorContains(t, clusterMap.SetWaveState(WaveCancelled, "young"), "not part of wave 1")
	require.ErrorIs(t, clusterMap.SetWaveState(WaveCancelled, ""), errkind.Invalid)
	require.NoError(t, clusterMap.SetWaveState(WaveCancelled, "old"))
	require.Equal(t, WaveCancelled, clusterMap.Wave.State)
}

func TestAutomaticRequestCannotEndPause(t *testing.T) {
	clusterMap := newTestMap(30)
	require.NoError(t, clusterMap.SetWaveState(WavePaused, "old"))
	_, err := clusterMap.PlanWave(WaveRequest{Profile: wideProfile, Cohorts: []string{"old"}, ExpectedWaveID: new(clusterMap.Wave.ID)}, time.Time{})
	require.ErrorIs(t, err, errkind.Conflict)
}
