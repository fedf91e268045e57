package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
)

const otherCohortName = "other"

var crossCohortDrainIntent = cluster.NodeIntent{IsDraining: true, AllowsOtherCohorts: true}

func (m *model) addOtherCohortNodes(nodeCount, rackCount int) {
	m.addNodes(nodeCount, rackCount)
	for _, node := range m.nodes[len(m.nodes)-nodeCount:] {
		node.Cohort = otherCohortName
	}
	m.syncMaps(cluster.NodeDown)
}

func (m *model) countCohortSlots() map[string]int {
	slotCounts := map[string]int{}
	for _, id := range m.record.ListSlotNodes() {
		slotCounts[m.getNode(id).Cohort]++
	}
	return slotCounts
}

// newCohortModel has a 12+3 volume on all 15 nodes of its cohort, and another cohort with the policy 6+3.
func newCohortModel(t *testing.T, otherNodeCount int) *model {
	m := newMoveModel(t, wideProfile, 15, 5)
	m.addOtherCohortNodes(otherNodeCount, 5)
	require.NoError(t, m.startWave(cluster.WaveRequest{Profile: narrowProfile, Cohorts: []string{otherCohortName}}))
	m.syncMaps(cluster.NodeDown)
	return m
}

// planEvenRebalance plans a rebalance of cohort in which no node has a surplus.
func (m *model) planEvenRebalance(cohort string) *worker {
	m.setRebalance(true)
	m.syncMaps(cluster.NodeDown)
	balance, w := statemachine.Balance{}, m.startWorker()
	for _, node := range m.nodes {
		if node.Cohort == cohort {
			balance[node.ID] = statemachine.NodeLoad{}
		}
	}
	w.step, _ = statemachine.NewRebalancer(w.environment, balance).PlanMove(w.state)
	return w
}

func TestDrainLeavesItsCohortOnlyIfAllowed(t *testing.T) {
	for otherNodeCount, expected := range map[int]map[string]int{15: {otherCohortName: 15}, 14: {cohortName: 14, otherCohortName: 1}} {
		m := newCohortModel(t, otherNodeCount)
		node := m.getSlotNode(0)
		node.intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		step := m.runUntil(statemachine.Wait)
		require.True(t, step.IsBlocked)
		require.Contains(t, step.Reason, "cohort default would keep 14 nodes in 5 racks")
		require.Equal(t, wideProfile, m.record.Profile)

		node.intent = crossCohortDrainIntent
		m.syncMaps(cluster.NodeDown)
		m.checkConvergence(narrowProfile)
		require.Equal(t, expected, m.countCohortSlots())
	}
}

func TestRebalanceReturnsSharedVolumeToItsPrimaryCohort(t *testing.T) {
	// The remaining row uses 3 slots, so the move of slot 11 copies no byte.
	for _, slot := range []int{0, dataSlotCount - 1, dataSlotCount} {
		m := newCohortModel(t, 15)
		m.deleteRows(0b101)
		lost := m.getSlotNode(slot)
		m.crashNode(lost)
		m.syncMaps(cluster.NodeLost)
		m.checkConvergence(narrowProfile)
		require.True(t, m.planEvenRebalance(cohortName).step.IsIdle(), "the cohort is still too small")

		m.addNode(m.getSlotNode(1).Rack)
		if m.getSlotNode(1).Rack != lost.Rack {
			require.True(t, m.planEvenRebalance(cohortName).step.IsIdle(), "a rack would hold 4 slots")
			m.addNode(lost.Rack)
		}
		require.True(t, m.planEvenRebalance(otherCohortName).step.IsIdle(), "the cohort is not selected")
		w := m.planEvenRebalance(cohortName)
		require.Equal(t, statemachine.Begin, w.step.Action)
		w.runRemainingPhases()
		m.checkConvergence(wideProfile)
		require.Equal(t, map[string]int{cohortName: 15}, m.countCohortSlots())
	}
}

func TestVolumeThatEntersAFrozenCohortGetsItsProfile(t *testing.T) {
	m := newCohortModel(t, 15)
	m.rootMap.Policies[otherCohortName] = cluster.Policy{Profile: narrowProfile, IsFrozen: true}
	m.getSlotNode(0).intent = crossCohortDrainIntent
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(narrowProfile)
}
