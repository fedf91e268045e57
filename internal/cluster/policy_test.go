package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

var (
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
)

// newTestMap returns nodeCount storage nodes that alternate between the cohorts "old" and "young".
func newTestMap(nodeCount int) *Map {
	clusterMap := &Map{Config: Config{Settings: metadata.NewDefaultSettings()}, Nodes: map[topology.NodeID]Node{}}
	for id := range topology.NodeID(nodeCount) {
		info := NodeInfo{ID: id + 1, Cohort: []string{"old", "young"}[id%2], Roles: []config.Role{config.RoleStorage}}
		clusterMap.Nodes[info.ID] = Node{NodeInfo: info, State: NodeUp}
	}
	return clusterMap
}

func startWave(t *testing.T, clusterMap *Map, profile erasure.Profile, cohorts ...string) Wave {
	next, err := clusterMap.PlanWave(WaveRequest{Profile: profile, Cohorts: cohorts}, clusterMap.Wave.StartedAt.Add(time.Hour))
	require.NoError(t, err)
	clusterMap.Config = next
	return next.Wave
}

func TestRepeatedRequestResumesTheActiveWave(t *testing.T) {
	clusterMap := newTestMap(30)
	first := startWave(t, clusterMap, wideProfile)
	require.NoError(t, clusterMap.SetWaveState(WavePaused))
	first.JoinCount++
	require.Equal(t, first, startWave(t, clusterMap, wideProfile, "young"))

	require.NoError(t, clusterMap.SetWaveState(WaveFinished))
	require.Equal(t, first.ID+1, startWave(t, clusterMap, wideProfile).ID)
}

func TestNewWaveTakesOverUnfinishedCohorts(t *testing.T) {
	clusterMap := newTestMap(30)
	first := startWave(t, clusterMap, wideProfile, "young")
	require.Equal(t, narrowProfile, clusterMap.GetPolicy("old").Profile)
	second := startWave(t, clusterMap, wideProfile, "old")
	require.Equal(t, first.ID+1, second.ID)
	require.Equal(t, map[string]erasure.Profile{"old": wideProfile, "young": wideProfile}, second.Targets)
}

func TestCancellationRestoresThePolicyAndFreezesVolumes(t *testing.T) {
	clusterMap := newTestMap(30)
	startWave(t, clusterMap, wideProfile)
	require.NoError(t, clusterMap.SetWaveState(WaveCancelled))
	require.Equal(t, narrowProfile, clusterMap.GetPolicyProfile([]topology.NodeID{1, 2}))
	for _, profile := range []erasure.Profile{narrowProfile, wideProfile} {
		require.Equal(t, profile, clusterMap.GetTargetProfile(&metadata.Volume{Profile: profile, Shards: []metadata.Shard{{Node: 1}}}))
	}
	require.ErrorIs(t, clusterMap.SetWaveState(WaveRunning), errkind.Conflict)
	require.ErrorIs(t, clusterMap.SetWaveState(WaveCancelled), errkind.Conflict)
}

func TestImpossibleWavesAreRefused(t *testing.T) {
	for message, request := range map[string]WaveRequest{
		"needs 15 storage nodes":         {Profile: wideProfile},
		`cohort "absent" does not exist`: {Profile: narrowProfile, Cohorts: []string{"absent"}},
		"must divide":                    {Profile: erasure.Profile{DataCount: 5, ParityCount: 3}},
	} {
		_, err := newTestMap(14).PlanWave(request, time.Now())
		require.ErrorIs(t, err, errkind.Invalid)
		require.ErrorContains(t, err, message)
	}
}

func TestOutdatedRequestCannotReplaceWave(t *testing.T) {
	clusterMap := newTestMap(30)
	request := WaveRequest{Profile: narrowProfile, ExpectedWaveID: new(clusterMap.Wave.ID)}
	startWave(t, clusterMap, wideProfile)
	_, err := clusterMap.PlanWave(request, time.Now())
	require.ErrorIs(t, err, errkind.Conflict)
}
