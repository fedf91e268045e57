package planner_test

import (
	"errors"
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
			isReadable := slices.ContainsFunc(m.listReadableChunks(row), func(entry volumemeta.Shard) bool {
				return entry.Role == role
			})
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
						m := newModel(t, modelOptions{
							basis: basis, profile: narrowProfile, nodeCount: 18, rackCount: 18,
						})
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

func (m *model) setWindowClosed(isClosed bool) {
	next := m.rootMap.Config
	next.IsWindowClosed = isClosed
	m.publishConfig(next)
	m.cachedMap = m.rootMap
}

func TestClosedWindowHoldsOnlyConversions(t *testing.T) {
	for name, test := range map[string]struct {
		// The window closes when the conversion has reached nextAction.
		nextAction  planner.Action
		change      func(m *model)
		isConverted bool
	}{
		"before the seal":  {nextAction: planner.Seal},
		"before the begin": {nextAction: planner.Begin},
		"during the build": {nextAction: planner.Build},
		"after the commit": {nextAction: planner.Retire, isConverted: true},
		"repair": {nextAction: planner.Build, change: func(m *model) {
			m.replaceDisk(m.getSlotNode(7))
		}},
		"drain": {nextAction: planner.Build, change: func(m *model) {
			m.getSlotNode(7).intent = drainIntent
		}},
		"scrub": {nextAction: planner.Build, change: func(m *model) { m.now = m.now.Add(scrubInterval) }},
		"too few racks": {nextAction: planner.Begin, isConverted: true, change: func(m *model) {
			for index, node := range m.nodes {
				node.Rack = m.nodes[index%4].Rack
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, modelOptions{basis: erasure.Separate, profile: wideProfile, nodeCount: 18, rackCount: 6})
			m.convertTo(narrowProfile)
			m.runUntil(test.nextAction)
			m.setWindowClosed(true)
			if test.change != nil {
				test.change(m)
				m.syncMaps(cluster.NodeLost)
			}
			step := m.runUntil(planner.Wait)
			if !test.isConverted {
				require.Equal(t, planner.Step{Err: errors.New("the conversion window is closed")}, step)
				require.Equal(t, wideProfile, m.record.Profile)
				require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
				require.False(t, planner.IsScrubOverdue(&m.record.Volume,
					planner.Environment{Map: m.cachedMap, Now: m.now}))
				require.False(t, m.getSlotNode(7).intent.IsDraining)
				m.setWindowClosed(false)
				step = m.runUntil(planner.Wait)
			}
			require.True(t, step.IsIdle(), step.Err)
			require.Equal(t, narrowProfile, m.record.Profile)
			require.Empty(t, m.record.Retiring)
		})
	}
}
