package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

func TestSplitKeepsItsProgressWhenTargetsAreLost(t *testing.T) {
	// The split takes 2 batches and so does the repair. After the loss of all targets the repair has done the whole split.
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
