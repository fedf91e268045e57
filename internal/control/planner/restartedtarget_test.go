package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

func TestPendingShardIsTrimmedAfterARestartOfItsNode(t *testing.T) {
	m := newSplittingModel(t, 16)
	m.publishWaveState(cluster.WavePaused)
	m.deleteRows(1)
	m.requireWait("paused", false)
	entry := m.record.Operation.Pending[0]
	target := m.getNode(entry.Node)
	m.restartNode(target)
	m.syncMaps(cluster.NodeDown)
	require.True(t, m.writeChunks(entry, 1), "the write of a late job")
	require.True(t, planner.NeedsTrim(m.readVolumeState(), m.cachedMap))
	m.requireWait("paused", false)
	require.Zero(t, target.files[entry.Number].rows&1)
	m.publishWaveState(cluster.WaveRunning)
	m.checkConvergence(narrowProfile)
}
