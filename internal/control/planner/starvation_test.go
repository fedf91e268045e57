package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
)

func (m *model) publishWaveState(state cluster.WaveState) {
	require.NoError(m.t, m.setWaveState(state))
	m.syncMaps(cluster.NodeDown)
}

func TestPausedConversionIsSuspendedForAScrubAndKeepsItsProgress(t *testing.T) {
	for name, m := range map[string]*model{
		"split":        newConvertingModel(t, wideProfile, narrowProfile, 16, 8),
		"added parity": newConvertingModel(t, newProfile(12, 2), wideProfile, 64, 16),
	} {
		m.runThrough(planner.Build)
		m.publishWaveState(cluster.WavePaused)
		m.now = m.now.Add(scrubInterval)
		require.True(t, m.decideStep().NeedsStoppedJobs, name)
		m.requireWait("paused", false)
		require.Equal(t, 2, m.eventCounts["scrub"], name)
		m.publishWaveState(cluster.WaveRunning)
		m.checkConvergence(m.cachedMap.GetTargetProfile(&m.record.Volume))
		require.Equal(t, 2, m.eventCounts["build"], name)
	}
}

func TestPausedConversionIsSuspendedForARetirement(t *testing.T) {
	m := newMergedModel(t)
	m.addNodes(5, 5)
	drained := m.getSlotNode(0)
	drained.intent.IsDraining = true
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Commit)
	m.addNodes(20, 40)
	m.convertTo(newProfile(12, 2))
	m.runThrough(planner.Begin)
	m.publishWaveState(cluster.WavePaused)
	m.requireWait("paused", false)
	require.False(t, m.record.ContainsShard(func(entry volumemeta.Shard) bool { return entry.Node == drained.ID }))
}

func TestMoveRetiresItsShardsBeforeAConversionBegins(t *testing.T) {
	m := newConvertingModel(t, wideProfile, narrowProfile, 16, 8)
	m.getSlotNode(0).intent.IsDraining = true
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Retire)
	require.Equal(t, wideProfile, m.record.Profile)
	m.checkConvergence(narrowProfile)
}

func TestPendingShardCatchesUpOnMissedPunches(t *testing.T) {
	m := newSplittingModel(t, 16)
	m.publishWaveState(cluster.WavePaused)
	target := m.getSlotNode(dataSlotCount)
	m.cutOffNode(target)
	m.syncMaps(cluster.NodeDown)
	m.deleteRows(1)
	m.requireWait("paused", false)
	m.reconnectNode(target)
	m.syncMaps(cluster.NodeDown)
	m.requireWait("paused", false)
	for number, file := range target.files {
		require.Zero(t, file.rows&1, "shard %d keeps the deleted row", number)
	}
	m.publishWaveState(cluster.WaveRunning)
	m.checkConvergence(narrowProfile)
	require.Equal(t, 2, m.eventCounts["build"])
}

func TestShardsOfNodeWithoutStorageRoleAreRebuilt(t *testing.T) {
	m := newConvertingModel(t, wideProfile, wideProfile, 16, 8)
	node := m.getSlotNode(0)
	node.Roles = []config.Role{config.RoleGateway}
	m.restartNode(node)
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(wideProfile)
	require.NotEqual(t, node.ID, m.getSlotNode(0).ID)
}
