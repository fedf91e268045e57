package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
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
	balance, w := planner.Balance{}, m.startWorker()
	for _, node := range m.nodes {
		if node.Cohort == cohort {
			balance[node.ID] = planner.NodeLoad{}
		}
	}
	w.step, _ = planner.NewRebalancer(w.environment, balance).PlanMove(w.state)
	return w
}

func TestDrainLeavesItsCohortOnlyIfAllowed(t *testing.T) {
	for otherNodeCount, expected := range map[int]map[string]int{
		15: {otherCohortName: 15}, 14: {cohortName: 14, otherCohortName: 1},
	} {
		m := newCohortModel(t, otherNodeCount)
		node := m.getSlotNode(0)
		node.intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		step := m.runUntil(planner.Wait)
		require.True(t, step.IsBlocked)
		require.ErrorContains(t, step.Err, "cohort default would keep 14 nodes in 5 racks")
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
		require.Equal(t, planner.Begin, w.step.Action)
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

func TestSlotMovesToASmallNodeOfItsOwnCohort(t *testing.T) {
	for _, slots := range [][]int{{0}, {0, dataSlotCount}} {
		for name, intent := range map[string]cluster.NodeIntent{
			"repair": {}, "drain": drainIntent, "drain to any cohort": crossCohortDrainIntent,
		} {
			t.Run(fmt.Sprintf("%s of slots %v", name, slots), func(t *testing.T) {
				m := newSmallSpareModel(t, 15+len(slots))
				for _, slot := range slots {
					if m.getSlotNode(slot).intent = intent; !intent.IsDraining {
						m.crashNode(m.getSlotNode(slot))
					}
				}
				m.syncMaps(cluster.NodeLost)
				m.runUntil(planner.Wait)
				require.Equal(t, m.nodes[15].ID, m.getSlotNode(0).ID)
				require.Equal(t, map[string]int{cohortName: 15}, m.countCohortSlots())
			})
		}
	}
}

func TestRepairPrefersTheRackToleranceToASmallNodeOfItsOwnCohort(t *testing.T) {
	m := newSmallSpareModel(t, 16)
	for slot := 1; slot <= 3; slot++ {
		m.getSlotNode(slot).Rack = m.nodes[15].Rack
	}
	m.crashNode(m.getSlotNode(0))
	m.syncMaps(cluster.NodeLost)
	m.runThrough(planner.Commit)
	require.Equal(t, otherCohortName, m.getSlotNode(0).Cohort)
	require.True(t, planner.IsRackTolerant(m.rootMap, &m.record.Volume))
}

// newSmallSpareModel has a 6+3 volume, room for only a data slot on nodes[15], and another cohort with the most free
// space.
func newSmallSpareModel(t *testing.T, nodeCount int) *model {
	m := newMoveModel(t, narrowProfile, nodeCount, nodeCount)
	m.nodes[15].setFreeBytes(m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role))
	m.addOtherCohortNodes(15, nodeCount+15)
	for _, node := range m.nodes[nodeCount:] {
		node.setFreeBytes(2 * diskBytes)
	}
	return m
}
