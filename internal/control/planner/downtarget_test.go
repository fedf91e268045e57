package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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

// newRepairWithDownTarget returns a repair of lostCount nodes that has built its first batch, and whose first target is cut off.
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
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16 + lostCount, rackCount: 22})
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
		require.Equal(t, lostCount == 3, planner.ReplaceSlowRepairTarget(state, m.getEnvironment(), target) != nil, "%d lost nodes", lostCount)

		m.nodes[15].Rack = "unused"
		m.syncMaps(cluster.NodeLost)
		require.NotNil(t, planner.ReplaceSlowRepairTarget(state, m.getEnvironment(), target))
	}
}
