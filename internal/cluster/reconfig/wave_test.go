package reconfig

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
)

var (
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
)

// newTestMap returns nodeCount storage nodes that alternate between the cohorts "old" and "young".
func newTestMap(nodeCount int) *cluster.Map {
	clusterMap := &cluster.Map{
		Config: cluster.Config{Settings: metadata.NewDefaultSettings()}, Nodes: map[topology.NodeID]cluster.Node{},
	}
	for id := range topology.NodeID(nodeCount) {
		info := cluster.NodeInfo{
			ID: id + 1, Cohort: []string{"old", "young"}[id%2], Roles: []config.Role{config.RoleStorage},
		}
		clusterMap.Nodes[info.ID] = cluster.Node{NodeInfo: info, State: cluster.NodeUp}
	}
	return clusterMap
}

func startWave(t *testing.T, clusterMap *cluster.Map, profile erasure.Profile, cohorts ...string) cluster.Wave {
	next, err := PlanWave(clusterMap, cluster.WaveRequest{Profile: profile, Cohorts: cohorts},
		clusterMap.Wave.StartedAt.Add(time.Hour))
	require.NoError(t, err)
	clusterMap.Config = next
	return next.Wave
}

func TestRepeatedRequestResumesTheActiveWave(t *testing.T) {
	clusterMap := newTestMap(30)
	first := startWave(t, clusterMap, wideProfile)
	require.NoError(t, SetWaveState(clusterMap, cluster.WavePaused))
	first.JoinCount++
	require.Equal(t, first, startWave(t, clusterMap, wideProfile, "young"))

	require.NoError(t, SetWaveState(clusterMap, cluster.WaveFinished))
	require.Equal(t, first.ID+1, startWave(t, clusterMap, wideProfile).ID)
}

// F1400
func TestReencodeAppliesOnlyToTheCohortsOfItsRequest(t *testing.T) {
	for _, isFirstReencoded := range []bool{false, true} {
		clusterMap := newTestMap(30)
		requestWave := func(cohort string, isReencoded bool) (err error) {
			clusterMap.Config, err = PlanWave(clusterMap,
				cluster.WaveRequest{Profile: wideProfile, Cohorts: []string{cohort}, Reencode: isReencoded}, time.Now())
			return err
		}
		requireReencoded := func(isOldExpected, isYoungExpected bool) {
			for id, isExpected := range map[topology.NodeID]bool{1: isOldExpected, 2: isYoungExpected} {
				volume := &volumemeta.Volume{Shards: []volumemeta.Shard{{Node: id}}}
				require.Equal(t, isExpected, clusterMap.ShouldReencode(volume), "node %d", id)
			}
		}
		require.NoError(t, requestWave("old", isFirstReencoded))
		require.ErrorIs(t, requestWave("young", !isFirstReencoded), errkind.Conflict, "below level 5")
		requireReencoded(isFirstReencoded, false)

		clusterMap.FormatVersion = release.Level5
		require.NoError(t, requestWave("young", !isFirstReencoded))
		waveID := clusterMap.Wave.ID
		require.NoError(t, requestWave("old", isFirstReencoded))
		require.Equal(t, waveID, clusterMap.Wave.ID, "a repeated request joins the wave")
		requireReencoded(isFirstReencoded, !isFirstReencoded)

		require.NoError(t, requestWave("young", isFirstReencoded))
		require.Equal(t, waveID+1, clusterMap.Wave.ID)
		requireReencoded(isFirstReencoded, isFirstReencoded)
	}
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
	require.NoError(t, SetWaveState(clusterMap, cluster.WaveCancelled))
	require.Equal(t, narrowProfile, clusterMap.GetPolicyProfile([]topology.NodeID{1, 2}))
	for _, profile := range []erasure.Profile{narrowProfile, wideProfile} {
		require.Equal(t, profile,
			clusterMap.GetTargetProfile(&volumemeta.Volume{Profile: profile, Shards: []volumemeta.Shard{{Node: 1}}}))
	}
	require.ErrorIs(t, SetWaveState(clusterMap, cluster.WaveRunning), errkind.Conflict)
	require.ErrorIs(t, SetWaveState(clusterMap, cluster.WaveCancelled), errkind.Conflict)
}

func TestImpossibleWavesAreRefused(t *testing.T) {
	for message, request := range map[string]cluster.WaveRequest{
		"needs 15 storage nodes":         {Profile: wideProfile},
		`cohort "absent" does not exist`: {Profile: narrowProfile, Cohorts: []string{"absent"}},
		"must divide":                    {Profile: erasure.Profile{DataCount: 5, ParityCount: 3}},
	} {
		_, err := PlanWave(newTestMap(14), request, time.Now())
		require.ErrorIs(t, err, errkind.Invalid)
		require.ErrorContains(t, err, message)
	}
}

func TestOutdatedRequestCannotReplaceWave(t *testing.T) {
	clusterMap := newTestMap(30)
	request := cluster.WaveRequest{Profile: narrowProfile, ExpectedWaveID: new(clusterMap.Wave.ID)}
	startWave(t, clusterMap, wideProfile)
	_, err := PlanWave(clusterMap, request, time.Now())
	require.ErrorIs(t, err, errkind.Conflict)
}

func TestWaveDoesNotCountLostOrDrainingNodes(t *testing.T) {
	for nodeCount, expectedMessage := range map[int]string{
		19: "too few racks: 12+3 would not survive the loss of a rack", 15: "needs 15 storage nodes",
	} {
		healthy := newTestMap(nodeCount)
		for id, node := range healthy.Nodes {
			node.Rack = fmt.Sprint("r", (id-1)%5)
			healthy.Nodes[id] = node
		}
		healthy.Config = RaiseFailureDomain(healthy)
		_, err := PlanWave(healthy, cluster.WaveRequest{Profile: wideProfile}, time.Now())
		require.NoError(t, err)
		for _, change := range []func(*cluster.Node){cluster.NewDrainChange(false), func(node *cluster.Node) {
			node.State = cluster.NodeLost
		}} {
			_, err := PlanWave(healthy.PreviewNodes([]topology.NodeID{5}, change),
				cluster.WaveRequest{Profile: wideProfile}, time.Now())
			require.ErrorContains(t, err, expectedMessage)
		}
	}
}

func TestVerificationLastsUntilAWaveOfTheCohortHasFinished(t *testing.T) {
	clusterMap := newTestMap(30)
	oldVolume, youngVolume := &volumemeta.Volume{
		Shards: []volumemeta.Shard{{Node: 1}},
	}, &volumemeta.Volume{Shards: []volumemeta.Shard{{Node: 2}}}
	requestVerification := func() uint64 {
		next, err := PlanWave(clusterMap,
			cluster.WaveRequest{
				Profile: wideProfile, Cohorts: []string{"old"}, Verify: true,
			}, clusterMap.Wave.StartedAt)
		require.NoError(t, err)
		clusterMap.Config = next
		return next.Wave.ID
	}
	unverified := startWave(t, clusterMap, wideProfile, "old")
	firstID, verifiedID := requestVerification(), requestVerification()
	require.Greater(t, firstID, unverified.ID, "a scrub from before the request must not count")
	require.Greater(t, verifiedID, firstID, "a scrub from before a repeated request must not count")
	require.Equal(t, verifiedID, startWave(t, clusterMap, wideProfile, "old").ID)

	startWave(t, clusterMap, wideProfile, "young")
	require.NoError(t, SetWaveState(clusterMap, cluster.WaveCancelled))
	require.Equal(t, verifiedID, clusterMap.GetVerificationWaveID(oldVolume))
	require.Zero(t, clusterMap.GetVerificationWaveID(youngVolume))

	startWave(t, clusterMap, wideProfile, "old")
	require.Equal(t, verifiedID, clusterMap.GetVerificationWaveID(oldVolume), "after a cancellation")
	startWave(t, clusterMap, narrowProfile, "old")
	startWave(t, clusterMap, wideProfile, "old")
	require.Equal(t, verifiedID, clusterMap.GetVerificationWaveID(oldVolume), "after a reversal")

	require.NoError(t, SetWaveState(clusterMap, cluster.WaveFinished))
	startWave(t, clusterMap, wideProfile, "old")
	require.Zero(t, clusterMap.GetVerificationWaveID(oldVolume))
}
