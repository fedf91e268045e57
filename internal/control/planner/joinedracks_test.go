package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

// setConfiguredRack gives the files of all nodes of recordedRack the rack configuredRack.
func (m *model) setConfiguredRack(recordedRack, configuredRack string) {
	m.rootMap.FormatVersion = release.Level5
	nodes := m.rootMap.ListNodes(func(node cluster.Node) bool { return node.Rack == recordedRack })
	for index := range nodes {
		nodes[index].UnconfirmedLabels = &cluster.NodeLabels{Rack: configuredRack, Cohort: nodes[index].Cohort}
	}
	m.applyDelta(cluster.Delta{Version: m.rootMap.Version + 1, Nodes: nodes})
	m.syncMaps(cluster.NodeDown)
}

// F1593.
func TestJoinedRackRelocatesNoSlotToAnotherCohort(t *testing.T) {
	m := newMoveModel(t, wideProfile, 15, 5)
	for range 9 {
		m.addNode("other rack")
		m.nodes[len(m.nodes)-1].Cohort = otherCohortName
	}
	m.record.IsSealed = true
	m.syncMaps(cluster.NodeDown)
	m.setConfiguredRack("rack0", "rack1")
	m.runUntil(planner.Wait)
	require.False(t, m.cachedMap.HasTargetRank(&m.record.Volume))
	require.Equal(t, map[string]int{cohortName: 15}, m.countCohortSlots())
}

// F1596. The joined racks hold 12+3 only with all nodes of the other four.
func TestDrainOfANodeThatAJoinedRackNeedsIsBlocked(t *testing.T) {
	m := newMoveModel(t, wideProfile, 18, 6)
	m.record.IsSealed = true
	m.setConfiguredRack("rack0", "rack1")
	m.runUntil(planner.Wait)
	require.True(t, m.cachedMap.HasTargetRank(&m.record.Volume))

	lostNode, drainingNode := m.nodes[2], m.nodes[3]
	m.crashNode(lostNode)
	m.syncMaps(cluster.NodeLost)
	m.runUntil(planner.Wait)
	drainingNode.intent = drainIntent
	m.syncMaps(cluster.NodeLost)
	m.runUntil(planner.Wait)
	m.restartNode(lostNode)
	m.syncMaps(cluster.NodeDown)
	m.requireWait("needs a draining node", true)

	m.setConfiguredRack("rack0", "rack0")
	m.runUntil(planner.Wait)
	m.requireNoShardOn(drainingNode)
}
