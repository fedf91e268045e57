package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

// scrubAfterFailure runs the whole scrub that becomes due while action keeps failing.
func (m *model) scrubAfterFailure(action planner.Action) {
	m.now = m.now.Add(2 * scrubInterval)
	for dueAt := m.now; m.record.Verified.Time.Before(dueAt); {
		w := m.startWorker()
		w.environment.FailedActions = []planner.Action{action}
		w.step = planner.Decide(w.state, w.environment)
		require.Equal(m.t, planner.Scrub, w.step.Action)
		w.runRemainingPhases()
	}
}

func TestScrubRunsBesideAFailingMergeAndDoesNotCoverItsParity(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runThrough(planner.Build)
	m.scrubAfterFailure(planner.Build)
	m.runThrough(planner.Commit)
	require.Equal(t, planner.Scrub, m.decideStep().Action)
	m.checkConvergence(wideProfile)
	require.Equal(t, 2, m.eventCounts["build"])
}

func TestScrubBesideAnOperationDoesNotCoverTheShardThatItReinstates(t *testing.T) {
	m := newMergedModel(t)
	m.record.MarkDamage(m.record.Retiring[0].Number, volumemeta.Incomplete)
	m.convertTo(narrowProfile)
	m.runUntil(planner.Build)
	m.scrubAfterFailure(planner.Build)
	m.runThrough(planner.Commit)
	require.Equal(t, planner.Scrub, m.decideStep().Action)
	m.checkConvergence(narrowProfile)
}

func TestScrubFindsDamageWhileAConversionWaitsForANodeInMaintenance(t *testing.T) {
	for _, holdsCurrentShard := range []bool{false, true} {
		m := newConvertingModel(t, newProfile(12, 2), wideProfile, 64, 16)
		m.runThrough(planner.Build)
		node := m.getNode(m.record.Operation.Pending[0].Node)
		if holdsCurrentShard {
			m = newConvertingModel(t, wideProfile, narrowProfile, 16, 8)
			m.runThrough(planner.Build)
			node = m.getSlotNode(dataSlotCount)
		}
		node.intent = maintenanceIntent
		m.crashNode(node)
		m.syncMaps(cluster.NodeDown)
		m.requireWait("is down", false)
		m.corruptChunks(m.record.Shards[0], m.liveRows)
		m.now = m.now.Add(2 * scrubInterval)
		m.runThrough(planner.Scrub)
		require.Equal(t, volumemeta.Incomplete, m.record.Shards[0].Damage)
		m.runThrough(planner.Commit)
		require.Equal(t, volumemeta.Intact, m.record.Shards[0].Damage)
		m.runUntil(planner.Wait)
	}
}

func TestParityThatMissedAScrubIsScrubbedAlthoughNothingRetires(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 5})
	m.convertTo(narrowProfile)
	m.runThrough(planner.Build)
	m.scrubAfterFailure(planner.Build)
	m.runThrough(planner.Commit)
	require.Equal(t, planner.Scrub, m.decideStep().Action)
	require.False(t, m.decideStep().IsPeriodic)
	require.True(t, planner.AwaitsRepairStep(m.readVolumeState(), m.cachedMap))
	m.checkConvergence(narrowProfile)
	require.False(t, planner.AwaitsRepairStep(m.readVolumeState(), m.cachedMap))
}
