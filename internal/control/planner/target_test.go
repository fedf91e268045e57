package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
)

func TestNodeThatWasCutOffIsAuditedOnlyForMissedPunch(t *testing.T) {
	for _, deletedRows := range []rowSet{0, 1} {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 18, rackCount: 6})
		m.record.IsSealed = true
		m.checkConvergence(wideProfile)
		node := m.getSlotNode(0)
		m.cutOffNode(node)
		m.syncMaps(cluster.NodeDown)
		m.deleteRows(deletedRows)
		m.runUntil(planner.Wait)
		clear(m.eventCounts)
		m.reconnectNode(node)
		m.syncMaps(cluster.NodeDown)
		m.checkConvergence(wideProfile)
		require.EqualValues(t, deletedRows, m.eventCounts["audit"])
		require.Equal(t, m.liveRows, node.files[m.record.Shards[0].Number].rows)
	}
}

// newRepairWithDownTarget returns a repair of lostCount nodes that has built its first batch, and whose first target is
// cut off.
func newRepairWithDownTarget(t *testing.T, lostCount int) (m *model, target *modelNode) {
	m = newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 22, rackCount: 22})
	for slot := range lostCount {
		m.crashNode(m.getSlotNode(slot))
	}
	m.syncMaps(cluster.NodeLost)
	m.runThrough(planner.Build)
	target = m.getNode(m.record.Operation.Pending[0].Node)
	m.cutOffNode(target)
	m.syncMaps(cluster.NodeDown)
	return m, target
}

func TestRepairWaitsForDownTargetAndKeepsProgress(t *testing.T) {
	m, target := newRepairWithDownTarget(t, 2)
	m.requireWait("is down", false)
	m.reconnectNode(target)
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(wideProfile)
	require.Equal(t, 2, m.eventCounts["build"], "3 rows take 2 batches")
	require.Zero(t, m.eventCounts["abort"])
}

func TestRepairReplacesDownTargetThatItCannotWaitFor(t *testing.T) {
	for name, prepare := range map[string]func() *model{
		"target is lost": func() *model {
			m, _ := newRepairWithDownTarget(t, 1)
			m.syncMaps(cluster.NodeLost)
			return m
		},
		"target is in maintenance": func() *model {
			m, target := newRepairWithDownTarget(t, 1)
			target.intent = maintenanceIntent
			m.syncMaps(cluster.NodeDown)
			return m
		},
		"next loss is fatal": func() *model {
			m, _ := newRepairWithDownTarget(t, 3)
			return m
		},
	} {
		m := prepare()
		require.Equal(t, planner.Abort, m.decideStep().Action, name)
		m.checkConvergence(wideProfile)
	}
}

func TestSlowTargetIsReplacedAtTheCostOfRackToleranceOnlyIfTheNextLossIsFatal(t *testing.T) {
	for lostCount := 1; lostCount <= 3; lostCount++ {
		m := newModel(t, modelOptions{
			basis: erasure.Nested, profile: wideProfile, nodeCount: 16 + lostCount, rackCount: 22,
		})
		for slot := range lostCount {
			m.crashNode(m.getSlotNode(slot))
		}
		for slot := 3; slot < 6; slot++ {
			m.getSlotNode(slot).Rack = m.nodes[15].Rack
		}
		m.syncMaps(cluster.NodeLost)
		m.runThrough(planner.Begin)
		state, target := m.readVolumeState(), m.record.Operation.Pending[0].Node
		require.NotNil(t, planner.ReplaceRepairTarget(state, m.getEnvironment(), target))
		require.Equal(t, lostCount == 3, planner.ReplaceSlowRepairTarget(state, m.getEnvironment(), target) != nil,
			"%d lost nodes", lostCount)

		m.nodes[15].Rack = "unused"
		m.syncMaps(cluster.NodeLost)
		require.NotNil(t, planner.ReplaceSlowRepairTarget(state, m.getEnvironment(), target))
	}
}

// A build whose lease is refused aborts its operation, so its next step is a Begin.
func TestScrubPrecedesTheBeginThatFollowsAFailedBuild(t *testing.T) {
	m := newConvertingModel(t, wideProfile, narrowProfile, 15, 5)
	m.runUntil(planner.Begin)
	m.now = m.now.Add(scrubInterval)
	environment := m.getEnvironment()
	require.Equal(t, planner.Begin, planner.Decide(m.readVolumeState(), environment).Action)
	environment.FailedActions = []planner.Action{planner.Build}
	require.Equal(t, planner.Scrub, planner.Decide(m.readVolumeState(), environment).Action)
}

type replacementTime int

const (
	replacedBeforeRepair replacementTime = iota
	replacedAfterRepair
	// replacedAtReturn leaves the volume no step between the replacement and the return of the lost rack.
	replacedAtReturn
)

// F278.
func TestDiskReplacementDuringRackOutageKeepsRackTolerance(t *testing.T) {
	require.NoError(t, checkDiskReplacementsDuringRackOutage(t, replacedBeforeRepair))
}

// F278. The only free node at the time of the repair is in a rack that already has 3 shards without a copy.
func TestLateDiskReplacementDuringRackOutageKeepsRackTolerance(t *testing.T) {
	require.NoError(t, checkDiskReplacementsDuringRackOutage(t, replacedAfterRepair))
}

// F278. The failed node counts as one that may return, like those of the lost rack.
func TestDiskReplacementAfterRackOutageKeepsRackTolerance(t *testing.T) {
	require.NoError(t, checkDiskReplacementsDuringRackOutage(t, replacedAtReturn))
}

// checkDiskReplacementsDuringRackOutage replaces the disk of each slot in a model of its own, and returns an error if
// the volume does not survive the loss of any rack once the lost rack has returned.
func checkDiskReplacementsDuringRackOutage(t *testing.T, replacement replacementTime) (violation error) {
	for slot := range wideProfile.GetWidth() {
		m, lostNodes := newRackOutageModel(t)
		failedNode := m.getSlotNode(slot)
		if replacement != replacedBeforeRepair {
			m.restoreDisk(failedNode, nil)
			m.syncMaps(cluster.NodeLost)
			m.runUntil(planner.Wait)
		}
		m.replaceDisk(failedNode)
		m.syncMaps(cluster.NodeLost)
		if replacement != replacedAtReturn {
			require.False(t, m.runUntil(planner.Wait).IsBlocked)
		}
		require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
		require.False(t, slices.Contains(m.record.ListSlotNodes(), failedNode.ID))

		for _, node := range lostNodes {
			m.restartNode(node)
		}
		m.syncMaps(cluster.NodeLost)
		m.sweepNodes()
		nodesByRack := map[string][]topology.NodeID{}
		for _, node := range m.nodes {
			nodesByRack[node.Rack] = append(nodesByRack[node.Rack], node.ID)
		}
		for rack, nodes := range nodesByRack {
			if !isDecodable(m.listReadableChunks(0), dataSlotCount, nodes) {
				violation = fmt.Errorf("after the replacement of the disk of slot %d, row 0 is undecodable without %s",
					slot, rack)
			}
		}
		m.checkConvergence(wideProfile)
		require.True(t, planner.IsRackTolerant(m.cachedMap, &m.record.Volume))
	}
	return violation
}

func TestSplitKeepsItsProgressWhenTargetsAreLost(t *testing.T) {
	// The split takes 2 batches and so does the repair. After the loss of all targets the repair has done the whole
	// split.
	for lostCount, expectedBuildCount := range map[int]int{1: 4, 2: 4, 3: 3} {
		m := newSplittingModel(t, 24)
		survivors := m.record.Operation.Pending[lostCount:]
		for index := range lostCount {
			m.crashNode(m.getSlotNode(dataSlotCount + index))
		}
		m.syncMaps(cluster.NodeLost)
		m.runThrough(planner.Commit)
		require.Equal(t, wideProfile, m.record.Profile, "the repair commits first")
		if len(survivors) > 0 {
			require.Equal(t, survivors, m.runUntil(planner.Build).Shards)
		}
		m.checkConvergence(narrowProfile)
		require.Equal(t, expectedBuildCount, m.eventCounts["build"], "%d lost targets", lostCount)
	}
}

func TestReplacementOfAnAbortedRepairIsNotTrusted(t *testing.T) {
	m := newSplittingModel(t, 24)
	original := m.getSlotNode(dataSlotCount)
	m.crashNode(original)
	m.syncMaps(cluster.NodeLost)
	m.runThrough(planner.Build)
	m.crashNode(m.getNode(m.record.Operation.Pending[0].Node))
	m.syncMaps(cluster.NodeLost)
	m.runThrough(planner.Abort)
	m.restartNode(original)
	m.syncMaps(cluster.NodeLost)
	m.checkConvergence(narrowProfile)
}

func TestRowsThatAJobWritesAfterTheirPunchAreTrimmed(t *testing.T) {
	m := newSplittingModel(t, 16)
	const freedRow = rowSet(1)
	m.deleteRows(freedRow)
	m.runThrough(planner.Punch)
	target := m.record.Operation.Pending[0]
	require.True(t, m.writeChunks(target, freedRow))
	m.checkConvergence(narrowProfile)
	require.Zero(t, m.getNode(target.Node).files[target.Number].rows&freedRow)
}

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
