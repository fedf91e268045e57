package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

func TestVerifiedMergeScrubsTheParityOfItsSuspendedOperation(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runThrough(planner.Build)
	m.publishWaveState(cluster.WavePaused)
	m.now = m.now.Add(scrubInterval)
	m.requireWait("paused", false)
	corrupt := m.record.Suspended.Pending[0]
	m.corruptChunks(corrupt, 2)
	require.NoError(t, m.startWave(cluster.WaveRequest{Profile: wideProfile, Verify: true}))
	m.syncMaps(cluster.NodeDown)
	m.runUntil(planner.Retire)
	require.Equal(t, wideProfile, m.record.Profile)
	require.NotEqual(t, corrupt.Number, m.record.Shards[dataSlotCount].Number)
}
