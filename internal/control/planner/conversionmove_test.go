package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// fourDomainLabels places a volume so that it survives the loss of a domain at 6+3, and not with 12 data chunks.
const fourDomainLabels = "aabbcd" + "abccdd" + "abc"

// newTwoCohortModel has a 6+3 volume on fourDomainLabels, and a node of the other cohort for each letter of otherLabels.
func newTwoCohortModel(t *testing.T, domain placement.Domain, otherLabels string) *model {
	m := newLabelledModel(t, domain, fourDomainLabels+otherLabels)
	for _, node := range m.nodes[len(fourDomainLabels):] {
		node.Cohort = otherCohortName
	}
	m.syncMaps(cluster.NodeDown)
	require.Equal(t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
	return m
}

func (m *model) convertCohorts(profile erasure.Profile, cohorts ...string) {
	require.NoError(m.t, m.startWave(cluster.WaveRequest{Profile: profile, Cohorts: cohorts}))
	m.syncMaps(cluster.NodeDown)
}

func TestConversionMovesNoSlotToACohortThatOverridesItsTarget(t *testing.T) {
	for _, domain := range []placement.Domain{placement.RackDomain, placement.HostDomain} {
		for _, target := range []erasure.Profile{wideProfile, newProfile(12, 2)} {
			t.Run(fmt.Sprintf("%s/%s", domain, target), func(t *testing.T) {
				m := newTwoCohortModel(t, domain, "eeffgghh")
				m.convertCohorts(target, cohortName)
				m.requireWait(fmt.Sprintf("too few %ss", domain), true)
				require.Equal(t, map[string]int{cohortName: 15}, m.countCohortSlots())
				require.True(t, m.planEvenRebalance(cohortName).step.IsIdle())

				m.convertCohorts(target, otherCohortName)
				m.checkConvergence(target)
				require.Equal(t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
			})
		}
	}
}

func TestMergeMovesSlotsToTheCohortThatAllowsItsTarget(t *testing.T) {
	m := newTwoCohortModel(t, placement.HostDomain, "eee"+"fghijklmn")
	for _, node := range m.nodes[15:18] {
		node.Cohort = "third"
	}
	m.syncMaps(cluster.NodeDown)
	m.convertCohorts(wideProfile, cohortName, "third")
	m.checkConvergence(wideProfile)
	require.Equal(t, map[string]int{cohortName: 12, "third": 3}, m.countCohortSlots())
}

func TestRebalanceKeepsTheHostToleranceOfAPendingMerge(t *testing.T) {
	for _, spareCohort := range []string{cohortName, otherCohortName} {
		t.Run(spareCohort, func(t *testing.T) {
			m := newLabelledModel(t, placement.HostDomain, fourDomainLabels+"eee")
			balance := planner.Balance{}
			for index, node := range m.nodes {
				balance[node.ID] = planner.NodeLoad{TargetBytes: diskBytes}
				if index >= len(fourDomainLabels) {
					node.Cohort, balance[node.ID] = spareCohort, planner.NodeLoad{StoredBytes: diskBytes}
				}
			}
			m.syncMaps(cluster.NodeDown)
			m.convertTo(wideProfile)
			m.runThrough(planner.Commit)
			m.runUntil(planner.Begin)
			require.Equal(t, narrowProfile, m.record.Profile)
			require.Equal(t, 3, m.countMaxSlotsOnHost())

			w := m.startWorker()
			step, _ := planner.NewRebalancer(w.environment, balance).PlanMove(w.state)
			require.True(t, step.IsIdle(), "the step is %s %v", step.Action, step.Err)
		})
	}
}
