package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// newNarrowedModel returns a narrowed volume under a policy of wideProfile, on hosts that have hostSizes nodes.
// options.seed selects the host of each node, and the hosts are assigned to options.rackCount racks in turn.
func newNarrowedModel(t *testing.T, options modelOptions, hostSizes []int) *model {
	var hostIndexes []int
	for hostIndex, nodeCount := range hostSizes {
		for range nodeCount {
			hostIndexes = append(hostIndexes, hostIndex)
		}
	}
	options.nodeCount = len(hostIndexes)
	m := newModel(t, options)
	for index, nodeIndex := range m.random.Perm(len(m.nodes)) {
		node, hostIndex := m.nodes[nodeIndex], hostIndexes[index]
		node.Address, node.Rack = fmt.Sprintf("host%d:%d", hostIndex, index), fmt.Sprintf("rack%d", hostIndex%options.rackCount)
	}
	m.rootMap.Settings.DefaultProfile, m.record.IsNarrowed, m.now = wideProfile, true, m.now.Add(time.Minute)
	m.rootMap.FailureDomain = placement.NodeDomain
	m.syncMaps(cluster.NodeDown)
	return m
}

// requireBoundedCommits runs the volume until it waits. It may relocate, move slots for a merge, and merge.
func (m *model) requireBoundedCommits() {
	maxCommitCount := m.eventCounts["commit"] + 3
	for step := m.decideStep(); step.Action != planner.Wait; step = m.decideStep() {
		m.runThrough(step.Action)
		require.LessOrEqual(m.t, m.eventCounts["commit"], maxCommitCount, "the layout does not converge")
	}
}

func TestMergeAndRelocationDoNotUndoEachOther(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, hostSizes := range [][]int{{6, 5, 4}, {5, 5, 5}, {8, 8}, {4, 4, 4, 4}, {9, 3, 3}, {7, 4, 2, 1, 1}, {4, 4, 4, 4, 4}} {
		for _, profile := range []erasure.Profile{narrowProfile, newProfile(4, 3), newProfile(3, 3)} {
			for rackCount := 1; rackCount <= len(hostSizes); rackCount++ {
				t.Run(fmt.Sprintf("%s on hosts %v in %d racks", profile, hostSizes, rackCount), func(t *testing.T) {
					for seed := range uint64(8) {
						m := newNarrowedModel(t, modelOptions{basis: allBases[seed%2], profile: profile, rackCount: rackCount, seed: seed}, hostSizes)
						m.requireBoundedCommits()
						m.checkConvergence(wideProfile)
					}
				})
			}
		}
	}
}

func TestMergeIntoAnotherCohortIsNotUndone(t *testing.T) {
	for seed := range uint64(64) {
		m := newNarrowedModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, rackCount: 1, seed: seed}, []int{6, 5, 4})
		m.setFailureDomain(placement.HostDomain)
		m.requireBoundedCommits()
		m.requireToleratedDomain(placement.HostDomain)
		m.setFailureDomain(placement.NodeDomain)
		m.convertTo(wideProfile)
		for _, node := range m.nodes {
			if !slices.Contains(m.record.ListSlotNodes(), node.ID) {
				node.Cohort = "other"
				break
			}
		}
		m.rootMap.Policies["other"] = cluster.Policy{Profile: narrowProfile}
		m.syncMaps(cluster.NodeDown)
		m.requireBoundedCommits()
		if m.record.Profile == narrowProfile {
			require.Equal(t, placement.HostDomain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
		}
	}
}

func TestPausedMergeDoesNotDelayHostTolerance(t *testing.T) {
	for seed := range uint64(8) {
		m := newNarrowedModel(t, modelOptions{basis: erasure.Separate, profile: narrowProfile, rackCount: 1, seed: seed}, []int{6, 5, 4})
		m.convertTo(wideProfile)
		m.runThrough(planner.Begin)
		require.NoError(t, m.setWaveState(cluster.WavePaused))
		m.setFailureDomain(placement.HostDomain)
		m.requireBoundedCommits()
		m.requireToleratedDomain(placement.HostDomain)
		require.NoError(t, m.setWaveState(cluster.WaveRunning))
		m.setFailureDomain(placement.NodeDomain)
		m.requireBoundedCommits()
		m.checkConvergence(wideProfile)
	}
}

func TestNarrowedVolumeOnThreeRacksReachesItsPolicy(t *testing.T) {
	m := newNarrowedModel(t, modelOptions{basis: allBases[0], profile: narrowProfile, rackCount: 3}, []int{5, 5, 5})
	m.requireBoundedCommits()
	m.checkConvergence(wideProfile)
}
