package statemachine_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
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

func TestPackedVolumeIsMergedIfNoOtherCohortExemptsIt(t *testing.T) {
	m, _ := newOtherCohortCopyModel(t, cluster.Policy{Profile: wideProfile})
	m.checkConvergence(wideProfile)
}

// Without BlocksMerge, a destination in the other cohort gets IsNarrowed, and that cohort's policy merges it.
func TestMoveBlocksAMergeByALessTolerantCohort(t *testing.T) {
	m, _ := newThreeDomainModel(t, placement.HostDomain)
	for _, node := range m.nodes {
		if !slices.Contains(m.record.ListSlotNodes(), node.ID) {
			node.Cohort = otherCohortName
		}
	}
	m.syncMaps(cluster.NodeDown)
	next := m.rootMap.Config
	next.Policies = map[string]cluster.Policy{cohortName: {Profile: narrowProfile}, otherCohortName: {Profile: wideProfile}}
	m.publishConfig(next)
	m.cachedMap = m.rootMap
	require.Equal(t, placement.NodeDomain, m.cachedMap.GetRequiredDomain(wideProfile))
	require.Equal(t, placement.HostDomain, m.cachedMap.GetRequiredDomain(narrowProfile))
	require.Equal(t, placement.HostDomain, m.getSourceTolerance().Domain)
	var violation error
	if !m.getSourceTolerance().BlocksMerge {
		violation = errors.New("BlocksMerge is false for a host-tolerant source, although another cohort's policy is not host tolerant")
	}
	knownbug.ExpectFailure(t, "F309", violation)
}
