package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

func TestRebalanceSkipsVolumeOfPausedMerge(t *testing.T) {
	m := newMergedModel(t)
	require.NoError(t, m.setWaveState(cluster.WavePaused))
	m.setRebalance(true)
	m.addNodes(15, 5)
	m.requireWait("the conversion is paused", false)
	require.Len(t, m.record.Retiring, 6)
	require.True(t, m.startRebalanceWorker().step.IsIdle())
}

// requireCompleteCode asserts that every live row has a readable chunk for each role of profile.
func (m *model) requireCompleteCode(profile erasure.Profile) {
	m.t.Helper()
	for row := range m.liveRows.iterateRows() {
		for _, role := range m.record.Code.ListRoles(profile) {
			isReadable := slices.ContainsFunc(m.listReadableChunks(row), func(entry volumemeta.Shard) bool { return entry.Role == role })
			require.True(m.t, isReadable || !role.IsStored(m.usedSlots[row]), "row %d lacks chunk %s", row, role)
		}
	}
}

func TestPauseKeepsOldParityWhenANodeLeaves(t *testing.T) {
	departures := map[string]func(*model, *modelNode){
		"loss":        (*model).crashNode,
		"replacement": (*model).replaceDisk,
		"drain":       func(_ *model, node *modelNode) { node.intent = drainIntent },
	}
	for name, removeNode := range departures {
		for _, basis := range allBases {
			for _, target := range []erasure.Profile{wideProfile, newProfile(6, 2), newProfile(12, 2)} {
				for _, slot := range []int{0, dataSlotCount, dataSlotCount + 2} {
					t.Run(fmt.Sprintf("%s of slot %d in %s %s", name, slot, basis, target), func(t *testing.T) {
						m := newModel(t, modelOptions{basis: basis, profile: narrowProfile, nodeCount: 18, rackCount: 18})
						node := m.getSlotNode(slot)
						m.convertTo(target)
						m.runUntil(planner.Retire)
						m.publishWaveState(cluster.WavePaused)
						removeNode(m, node)
						m.syncMaps(cluster.NodeLost)
						m.requireWait("paused", false)
						m.requireNoShardOn(node)
						m.requireCompleteCode(narrowProfile)
						m.publishWaveState(cluster.WaveRunning)
						m.checkConvergence(target)
					})
				}
			}
		}
	}
}

func TestDrainMovesOldParityThatAPausedWaveNeedsAgain(t *testing.T) {
	m := newMergedModel(t)
	m.addNodes(5, 5)
	m.convertTo(newProfile(4, 3))
	drained := m.getSlotNode(dataSlotCount)
	drained.intent = drainIntent
	m.publishWaveState(cluster.WavePaused)
	m.requireWait("paused", false)
	m.requireNoShardOn(drained)
	buildCount := m.eventCounts["build"]
	m.convertTo(narrowProfile)
	m.checkConvergence(narrowProfile)
	require.Equal(t, buildCount, m.eventCounts["build"], "the reversal must reinstate the moved parity")
}

func TestDrainIsBlockedIfNoNodeCanTakeOldParityOfAPausedWave(t *testing.T) {
	m := newConvertingModel(t, wideProfile, newProfile(12, 2), 15, 15)
	drained := m.getSlotNode(dataSlotCount + 2)
	m.runUntil(planner.Retire)
	drained.intent = drainIntent
	m.publishWaveState(cluster.WavePaused)
	m.requireWait("the old parity cannot leave", true)
	m.requireCompleteCode(wideProfile)
	m.crashNode(drained)
	m.syncMaps(cluster.NodeLost)
	m.checkConvergence(newProfile(12, 2))
}
