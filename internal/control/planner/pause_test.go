package planner_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

func TestRebalanceIsBlockedByVolumeOfPausedMerge(t *testing.T) {
	m := newMergedModel(t)
	require.NoError(t, m.setWaveState(cluster.WavePaused))
	m.setRebalance(true)
	m.addNodes(15, 5)
	m.requireWait("the conversion is paused", false)
	require.Len(t, m.record.Retiring, 6)
	balance := planner.Balance{}
	for index, node := range m.nodes {
		balance[node.ID] = planner.NodeLoad{StoredBytes: int64(1-index/15) << 30, TargetBytes: 1 << 29}
	}
	rebalancer := planner.NewRebalancer(m.getEnvironment(), maps.Clone(balance))
	step, movedBytes := rebalancer.PlanMove(m.readVolumeState())
	require.ErrorContains(t, step.Err, "the conversion is paused")
	require.True(t, step.IsBlocked)
	require.Zero(t, movedBytes)
	require.Equal(t, balance, rebalancer.Balance, "other volumes must be able to make the moves")

	step, _ = planner.NewRebalancer(m.getEnvironment(), planner.Balance{}).PlanMove(m.readVolumeState())
	require.True(t, step.IsIdle(), "the volume needs no move")
}

// F772: the other 4 racks cannot place 12+3.
func TestDrainOfARackSplitsItsVolumesDespiteAHold(t *testing.T) {
	for name, holdConversions := range map[string]func(*model){
		"window": func(m *model) { m.setWindowClosed(true) },
		"pause":  func(m *model) { m.publishWaveState(cluster.WavePaused) },
	} {
		for _, basis := range allBases {
			for rackIndex := range 5 {
				t.Run(fmt.Sprint(name, "/", basis, "/", rackIndex), func(t *testing.T) {
					m := newModel(t, modelOptions{basis: basis, profile: wideProfile, nodeCount: 15, rackCount: 5})
					m.convertTo(narrowProfile)
					holdConversions(m)
					require.Error(t, m.runUntil(planner.Wait).Err)
					drained := slices.DeleteFunc(slices.Clone(m.nodes), func(node *modelNode) bool {
						return node.Rack != m.nodes[rackIndex].Rack
					})
					for _, node := range drained {
						node.intent = drainIntent
					}
					m.syncMaps(cluster.NodeDown)
					step := m.runUntil(planner.Wait)
					require.False(t, step.IsBlocked, step.Err)
					for _, node := range drained {
						m.requireNoShardOn(node)
					}
					m.requireCompleteCode(narrowProfile)
				})
			}
		}
	}
}

func TestPauseHoldsAConversionForADrainThatDropsAParity(t *testing.T) {
	m := newConvertingModel(t, newProfile(12, 4), wideProfile, 16, 16)
	m.publishWaveState(cluster.WavePaused)
	m.getSlotNode(0).intent = drainIntent
	m.syncMaps(cluster.NodeDown)
	require.Error(t, m.runUntil(planner.Wait).Err)
	require.Equal(t, newProfile(12, 4), m.record.Profile)
}

// F828
func TestDrainOfAParityNodeKeepsTheProgressOfAHeldSplit(t *testing.T) {
	for _, basis := range allBases {
		m := newModel(t, modelOptions{basis: basis, profile: wideProfile, nodeCount: 18, rackCount: 6})
		m.convertTo(narrowProfile)
		m.runThrough(planner.Build)
		builtSpans := m.record.Operation.ListBuiltSpans()
		require.NotEmpty(t, builtSpans)
		m.setWindowClosed(true)
		drained := m.getSlotNode(dataSlotCount)
		drained.intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		m.requireWait("the conversion window is closed", false)
		m.requireNoShardOn(drained)
		m.setWindowClosed(false)
		m.runThrough(planner.Begin)
		require.Equal(t, builtSpans, m.record.Operation.ListBuiltSpans())
		m.checkConvergence(narrowProfile)
	}
}

// newHeldConversionModel returns a volume whose conversion has built one batch, and those spans.
func newHeldConversionModel(t *testing.T, options modelOptions, target erasure.Profile) (*model, shard.Ranges) {
	m := newModel(t, options)
	m.changeConfig(func(next *cluster.Config) {
		next.FormatVersion, next.Settings.Code.ParitySlots = release.Level5, target.ParityCount
	})
	m.convertTo(target)
	m.runThrough(planner.Build)
	builtSpans := m.record.Operation.ListBuiltSpans()
	require.NotEmpty(t, builtSpans)
	m.setWindowClosed(true)
	return m, builtSpans
}

func (m *model) checkConversionResumes(target erasure.Profile, builtSpans shard.Ranges) {
	m.t.Helper()
	m.setWindowClosed(false)
	m.runThrough(planner.Begin)
	require.Equal(m.t, builtSpans, m.record.Operation.ListBuiltSpans())
	m.checkConvergence(target)
}

// F1403
func TestEveryEndOfAMoveKeepsTheProgressOfAHeldSplit(t *testing.T) {
	cancelDrain := func(_ *model, drained *modelNode) { drained.intent = cluster.NodeIntent{} }
	for name, endMove := range map[string]func(*model, *modelNode){
		"commit":           func(*model, *modelNode) {},
		"cancellation":     cancelDrain,
		"loss of the node": (*model).crashNode,
		"failed build":     func(m *model, drained *modelNode) { m.record.Operation = nil; cancelDrain(m, drained) },
	} {
		for _, basis := range allBases {
			t.Run(fmt.Sprint(name, "/", basis), func(t *testing.T) {
				m, builtSpans := newHeldConversionModel(t,
					modelOptions{basis: basis, profile: wideProfile, nodeCount: 18, rackCount: 6}, narrowProfile)
				targetCount, drained := len(m.record.Operation.Pending), m.getSlotNode(dataSlotCount)
				drained.intent = drainIntent
				m.syncMaps(cluster.NodeDown)
				m.runThrough(planner.Build)
				require.True(t, m.record.Operation.IsMove())
				endMove(m, drained)
				m.syncMaps(cluster.NodeLost)
				m.requireWait("the conversion window is closed", false)
				require.Len(t, m.record.Suspended.Pending, targetCount)
				m.checkConversionResumes(narrowProfile, builtSpans)
			})
		}
	}
}

// F1404: one node without a slot is the target of the fourth parity. With 16 nodes, the drain has no other.
func TestDrainAvoidsTheTargetOfAHeldConversion(t *testing.T) {
	for slot := range wideProfile.GetWidth() {
		for _, nodeCount := range []int{16, 17} {
			m, builtSpans := newHeldConversionModel(t, modelOptions{
				basis: erasure.Nested, profile: wideProfile, nodeCount: nodeCount, rackCount: nodeCount,
			}, newProfile(12, 4))
			drained := m.getSlotNode(slot)
			drained.intent = drainIntent
			m.syncMaps(cluster.NodeDown)
			m.runUntil(planner.Wait)
			m.requireNoShardOn(drained)
			if nodeCount == 17 {
				m.checkConversionResumes(newProfile(12, 4), builtSpans)
			}
		}
	}
}

// F1404
func TestRebalanceAvoidsTheTargetOfAHeldConversion(t *testing.T) {
	m, _ := newHeldConversionModel(t,
		modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 17, rackCount: 17}, newProfile(12, 4))
	balance := planner.Balance{}
	for _, node := range m.nodes {
		balance[node.ID] = planner.NodeLoad{TargetBytes: 1 << 29}
	}
	for _, id := range m.record.ListSlotNodes() {
		balance[id] = planner.NodeLoad{StoredBytes: 1 << 30, TargetBytes: 1 << 29}
	}
	step, _ := planner.NewRebalancer(m.getEnvironment(), balance).PlanMove(m.readVolumeState())
	require.Equal(t, planner.Begin, step.Action, step.Err)
	for _, entry := range step.Next.Operation.Pending {
		require.NotEqual(t, m.record.Operation.Pending[0].Node, entry.Node)
	}
}

// F1405
func TestOnlyARepairCancelsTheRunningBatchesOfAHeldSplit(t *testing.T) {
	m, _ := newHeldConversionModel(t,
		modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 18, rackCount: 6}, narrowProfile)
	m.getSlotNode(dataSlotCount).intent = drainIntent
	m.syncMaps(cluster.NodeDown)
	require.Equal(t, planner.Abort, m.decideStep().Action)
	require.True(t, m.decideStep().NeedsStoppedJobs)
	m.crashNode(m.getSlotNode(0))
	m.syncMaps(cluster.NodeLost)
	require.Equal(t, planner.Abort, m.decideStep().Action)
	require.False(t, m.decideStep().NeedsStoppedJobs)
}

// F827
func TestOnlyAnActiveWaveReencodes(t *testing.T) {
	for state, isExpected := range map[cluster.WaveState]bool{cluster.WaveRunning: true, cluster.WaveFinished: false} {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 5})
		require.NoError(t, m.startWave(cluster.WaveRequest{Profile: wideProfile, Reencode: true}))
		m.publishWaveState(state)
		require.Equal(t, isExpected, m.runUntil(planner.Begin).Next.Operation.Reencode, state)
	}
}

func TestStopOfOneCohortAbortsOnlyItsMoves(t *testing.T) {
	m := newMoveModel(t, wideProfile, 30, 5)
	m.record.IsSealed = true
	m.runUntil(planner.Wait)
	m.setRebalance(true)
	m.syncMaps(cluster.NodeDown)
	m.startRebalanceWorker().runRemainingPhases()
	for cohort, expected := range map[string]planner.Action{m.nodes[0].Cohort: planner.Build, "other": planner.Abort} {
		m.changeConfig(func(next *cluster.Config) { next.Rebalance.Cohorts = []string{cohort} })
		m.syncMaps(cluster.NodeDown)
		require.Equal(t, expected, m.decideStep().Action)
	}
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
