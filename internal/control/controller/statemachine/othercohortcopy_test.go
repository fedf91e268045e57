package statemachine_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// newOtherCohortCopyModel returns a host-tolerant packed volume at 6+3 on 3 hosts, in a cohort whose policy of 12+3 is not frozen.
func newOtherCohortCopyModel(t *testing.T, otherPolicy cluster.Policy) (m *model, hostNodes []*modelNode) {
	m, hostNodes = newThreeDomainModel(t, placement.HostDomain)
	next := m.rootMap.Config
	next.Policies = map[string]cluster.Policy{cohortName: {Profile: wideProfile}, otherCohortName: otherPolicy}
	m.publishConfig(next)
	m.cachedMap = m.rootMap
	return m, hostNodes
}

// F302.
func TestCopyInAnotherCohortKeepsTheHostToleranceOfACancelledSplit(t *testing.T) {
	for name, otherPolicy := range map[string]cluster.Policy{
		"split is cancelled": {Profile: wideProfile, IsFrozen: true},
		"split is repeated":  {Profile: narrowProfile},
	} {
		t.Run(name, func(t *testing.T) {
			m, lostNodes := newOtherCohortCopyModel(t, otherPolicy)
			m.requireWait("too few hosts", true)
			expected := statemachine.SourceTolerance{Domain: placement.HostDomain, Profile: narrowProfile, BlocksMerge: true}
			require.Equal(t, expected, m.getSourceTolerance())

			drained := m.getSlotNode(0)
			drained.intent = drainIntent
			m.syncMaps(cluster.NodeDown)
			m.requireWait("too few hosts", true)
			require.NotContains(t, m.record.ListSlotNodes(), drained.ID)
			require.Equal(t, placement.HostDomain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
			drained.intent = cluster.NodeIntent{}

			m.repairWithoutNodes(lostNodes, false)
			require.Equal(t, expected, m.getSourceTolerance(), "during an outage")
			for _, node := range lostNodes {
				m.restartNode(node)
			}
			m.syncMaps(cluster.NodeLost)
			m.requireWait("too few hosts", true)
			require.Equal(t, placement.HostDomain, m.cachedMap.GetToleratedDomain(&m.record.Volume))

			m.convertTo(wideProfile)
			m.checkConvergence(wideProfile)
		})
	}
}

// F317.
func TestCopyInAnotherCohortIsNotMergedAfterADeadHostIsRemoved(t *testing.T) {
	m, removedNodes := newOtherCohortCopyModel(t, cluster.Policy{Profile: narrowProfile})
	m.requireWait("too few hosts", true)
	m.repairWithoutNodes(removedNodes, true)
	require.Equal(t, placement.NodeDomain, m.cachedMap.GetRequiredDomain(narrowProfile))
	require.Equal(t, narrowProfile, m.record.Profile)
	require.True(t, m.getSourceTolerance().KeepsProfile)

	m.convertTo(wideProfile)
	m.checkConvergence(wideProfile)
}

func TestPackedVolumeIsMergedIfNoOtherCohortExemptsIt(t *testing.T) {
	m, _ := newOtherCohortCopyModel(t, cluster.Policy{Profile: wideProfile})
	m.checkConvergence(wideProfile)
}

// newOtherCohortSourceModel returns a host-tolerant packed volume at 6+3 on 3 hosts. The nodes without a slot are in otherCohortName.
func newOtherCohortSourceModel(t *testing.T, changeConfig func(*cluster.Config)) *model {
	m, _ := newThreeDomainModel(t, placement.HostDomain)
	for _, node := range m.nodes {
		if !slices.Contains(m.record.ListSlotNodes(), node.ID) {
			node.Cohort = otherCohortName
		}
	}
	m.syncMaps(cluster.NodeDown)
	next := m.rootMap.Config
	next.Policies = map[string]cluster.Policy{cohortName: {Profile: narrowProfile}, otherCohortName: {Profile: wideProfile}}
	changeConfig(&next)
	m.publishConfig(next)
	m.cachedMap = m.rootMap
	require.Equal(t, placement.NodeDomain, m.cachedMap.GetRequiredDomain(wideProfile))
	require.Equal(t, placement.HostDomain, m.cachedMap.GetRequiredDomain(narrowProfile))
	require.Equal(t, placement.HostDomain, m.getSourceTolerance().Domain)
	return m
}

// F309. Without BlocksMerge, a destination in the other cohort gets IsNarrowed, and that cohort's policy merges it.
func TestMoveBlocksAMergeByALessTolerantCohort(t *testing.T) {
	m := newOtherCohortSourceModel(t, func(*cluster.Config) {})
	require.True(t, m.getSourceTolerance().BlocksMerge)
}

func TestMoveAllowsAMergeUnlessOnlyAnotherCohortIsLessTolerant(t *testing.T) {
	for name, profiles := range map[string][2]erasure.Profile{
		"both cohorts are wide":      {wideProfile, wideProfile},
		"both cohorts are narrow":    {narrowProfile, narrowProfile},
		"the other is host tolerant": {{DataCount: 3, ParityCount: 3}, narrowProfile},
	} {
		t.Run(name, func(t *testing.T) {
			m := newOtherCohortSourceModel(t, func(next *cluster.Config) {
				next.Policies = map[string]cluster.Policy{cohortName: {Profile: profiles[0]}, otherCohortName: {Profile: profiles[1]}}
			})
			require.False(t, m.getSourceTolerance().BlocksMerge)
		})
	}
}

// F309. A cohort that has never been converted has no entry in Policies.
func TestCopyKeepsTheHostToleranceOfACohortWithTheDefaultProfile(t *testing.T) {
	m := newOtherCohortSourceModel(t, func(next *cluster.Config) {
		next.Settings.DefaultProfile = narrowProfile
		next.Policies = map[string]cluster.Policy{cohortName: {Profile: wideProfile}}
	})
	require.True(t, m.getSourceTolerance().BlocksMerge)
	m.requireWait("too few hosts", true)
}

func TestMoveBlocksAMergeDuringTheWaveOfALessTolerantCohort(t *testing.T) {
	m := newOtherCohortSourceModel(t, func(next *cluster.Config) {
		next.Wave = cluster.Wave{ID: next.Wave.ID + 1, State: cluster.WaveRunning, Targets: map[string]erasure.Profile{otherCohortName: wideProfile}}
	})
	var violation error
	if !m.getSourceTolerance().BlocksMerge {
		violation = errors.New("BlocksMerge is false for a host-tolerant source while a wave converts another cohort to a profile that is not host tolerant")
	}
	knownbug.ExpectFailure(t, "F309", violation)
}

// F320. The repair leaves the source on two hosts, so its layout shows no tolerance for the destination to keep.
func TestMoveKeepsTheProfileOfASourceBesideALessTolerantCohortInAnOutage(t *testing.T) {
	m, lostNodes := newOtherCohortCopyModel(t, cluster.Policy{Profile: wideProfile})
	spareIndex := slices.IndexFunc(lostNodes, func(node *modelNode) bool { return !slices.Contains(m.record.ListSlotNodes(), node.ID) })
	lostNodes[spareIndex].Cohort = otherCohortName
	m.syncMaps(cluster.NodeDown)
	next := m.rootMap.Config
	next.Policies = map[string]cluster.Policy{cohortName: {Profile: narrowProfile}, otherCohortName: {Profile: wideProfile}}
	m.publishConfig(next)
	m.cachedMap = m.rootMap
	require.Equal(t, statemachine.SourceTolerance{Domain: placement.HostDomain, Profile: narrowProfile, BlocksMerge: true}, m.getSourceTolerance())

	m.repairWithoutNodes(lostNodes, false)
	require.Equal(t, statemachine.SourceTolerance{Profile: narrowProfile, BlocksMerge: true, KeepsProfile: true}, m.getSourceTolerance())
}

// F321. A copy that is made during an outage is narrower than its policy, and must not demand the larger domain of its own profile.
func TestMoveOfAnOutageCopyNeedsOnlyTheToleranceOfItsPolicy(t *testing.T) {
	outageProfile := erasure.Profile{DataCount: 3, ParityCount: 3}
	m, hostNodes := newOtherCohortCopyModel(t, cluster.Policy{Profile: wideProfile})
	m.convertTo(outageProfile)
	m.checkConvergence(outageProfile)
	for _, node := range hostNodes {
		node.Rack = "second"
	}
	m.syncMaps(cluster.NodeDown)
	m.repairWithoutNodes(hostNodes, false)
	hostNodes[0].Cohort = otherCohortName
	m.syncMaps(cluster.NodeLost)
	next := m.rootMap.Config
	next.Policies = map[string]cluster.Policy{cohortName: {Profile: narrowProfile}, otherCohortName: {Profile: wideProfile}}
	m.publishConfig(next)
	m.cachedMap = m.rootMap
	require.Equal(t, placement.RackDomain, m.cachedMap.GetRequiredDomain(outageProfile))
	require.Equal(t, statemachine.SourceTolerance{Domain: placement.HostDomain, Profile: outageProfile, BlocksMerge: true}, m.getSourceTolerance())
}
