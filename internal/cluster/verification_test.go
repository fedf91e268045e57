package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata"
)

func TestVerificationLastsUntilTheCohortIsConvertedAgain(t *testing.T) {
	clusterMap := newTestMap(30)
	oldVolume, youngVolume := &metadata.Volume{Shards: []metadata.Shard{{Node: 1}}}, &metadata.Volume{Shards: []metadata.Shard{{Node: 2}}}
	requestVerification := func() uint64 {
		next, err := clusterMap.PlanWave(WaveRequest{Profile: wideProfile, Cohorts: []string{"old"}, Verify: true}, clusterMap.Wave.StartedAt)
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
	require.NoError(t, clusterMap.SetWaveState(WaveCancelled))
	require.Equal(t, verifiedID, clusterMap.GetVerificationWaveID(oldVolume))
	require.Zero(t, clusterMap.GetVerificationWaveID(youngVolume))

	startWave(t, clusterMap, wideProfile, "old")
	require.Zero(t, clusterMap.GetVerificationWaveID(oldVolume))
}
