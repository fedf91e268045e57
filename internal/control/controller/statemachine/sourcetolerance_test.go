package statemachine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

func (m *model) getSourceTolerance() statemachine.SourceTolerance {
	return statemachine.GetSourceTolerance(m.cachedMap, new(m.readVolumeState()))
}

// newRestoredModel has a sealed, host-tolerant packed volume at 6+3 on 4 hosts, under a policy of 12+3 and without a wave.
func newRestoredModel(t *testing.T) *model {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 16, rackCount: 1})
	m.setHosts(4)
	m.record.IsSealed, m.record.Kind = true, metadata.PackedVolume
	m.requireWait("", false)
	require.Equal(t, placement.HostDomain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
	next := m.rootMap.Config
	next.Restore.Epoch, next.Settings.DefaultProfile = 1, wideProfile
	m.publishConfig(next)
	m.cachedMap = m.rootMap
	return m
}

func TestDestinationKeepsRestoredHostToleranceUntilTheNextWave(t *testing.T) {
	m := newRestoredModel(t)
	m.requireWait("too few hosts", true)
	require.Equal(t, statemachine.SourceTolerance{Domain: placement.HostDomain, Profile: narrowProfile, BlocksMerge: true}, m.getSourceTolerance())

	m.convertTo(wideProfile)
	require.False(t, m.getSourceTolerance().BlocksMerge)
	m.requireWait("", false)
	require.Equal(t, wideProfile, m.record.Profile)
	require.Empty(t, m.record.Retiring)
}

func TestDestinationRegainsRestoredHostToleranceInsteadOfMerging(t *testing.T) {
	m := newRestoredModel(t)
	for slot := range 4 {
		m.getSlotNode(slot).Address = fmt.Sprint("host0:", 100+slot)
	}
	m.syncMaps(cluster.NodeDown)
	require.Equal(t, placement.NodeDomain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
	m.requireWait("too few hosts", true)
	require.Equal(t, narrowProfile, m.record.Profile)
}

func TestVolumeNarrowedByAnOutageIsMergedAfterARestore(t *testing.T) {
	m := newRestoredModel(t)
	m.record.IsNarrowed = true
	require.False(t, m.getSourceTolerance().BlocksMerge)
	m.requireWait("", false)
	require.Equal(t, wideProfile, m.record.Profile)
}

func TestSourceToleranceIncludesARepeatedSplit(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16, rackCount: 1})
	next := m.rootMap.Config
	next.Restore = cluster.Restore{Epoch: 1, UndoneSplit: cluster.UndoneSplit{From: wideProfile, To: narrowProfile}}
	m.publishConfig(next)
	m.setHosts(4)
	m.record.IsSealed = true
	expected := statemachine.SourceTolerance{Domain: placement.HostDomain, Profile: narrowProfile, BlocksMerge: true}
	require.Equal(t, expected, m.getSourceTolerance(), "before the split")
	m.requireWait("too few hosts", true)
	require.Equal(t, expected, m.getSourceTolerance(), "after the split")
}

func TestSourceToleranceIncludesOnlyParityThatIsHeld(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 2})
	m.convertTo(wideProfile)
	m.runUntil(statemachine.Retire)
	require.Equal(t, wideProfile, m.getSourceTolerance().Profile)

	for index, node := range m.nodes {
		m.setReportedRack(node, []string{"rack0", "rack1", "rack2", "rack3"}[index%4])
	}
	tolerance := m.getSourceTolerance()
	require.Less(t, tolerance.Domain, placement.RackDomain)
	require.Equal(t, placement.RackDomain, tolerance.ReportedDomain)
	require.Equal(t, narrowProfile, tolerance.Profile)
}

// Repair puts the volume on two of three domains, where it has no tolerance that a merge could lose.
func TestDestinationIsNotMergedDuringAnOutage(t *testing.T) {
	for domain, rackCount := range map[placement.Domain]int{placement.HostDomain: 1, placement.RackDomain: 3} {
		t.Run(domain.String(), func(t *testing.T) {
			m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 24, rackCount: rackCount})
			if domain == placement.HostDomain {
				m.setHosts(8)
			}
			m.record.IsSealed, m.record.Kind = true, metadata.PackedVolume
			m.requireWait("", false)
			next := m.rootMap.Config
			next.Restore.Epoch, next.Settings.DefaultProfile = 1, wideProfile
			m.publishConfig(next)
			m.cachedMap = m.rootMap
			expected := statemachine.SourceTolerance{Domain: domain, Profile: narrowProfile, BlocksMerge: true}
			assert.Equal(t, expected, m.getSourceTolerance(), "before the outage")

			getDomainName := func(node *modelNode) string { return m.rootMap.Nodes[node.ID].GetPlacementNode().GetDomainName(domain) }
			for _, node := range m.nodes {
				node.isUp = getDomainName(node) != getDomainName(m.nodes[0])
			}
			m.syncMaps(cluster.NodeLost)
			m.runUntil(statemachine.Wait)
			require.Less(t, m.cachedMap.GetToleratedDomain(&m.record.Volume), domain)
			require.Equal(t, narrowProfile, m.record.Profile)
			require.Equal(t, expected, m.getSourceTolerance(), "during the outage")

			for _, node := range m.nodes {
				node.isUp = true
			}
			m.syncMaps(cluster.NodeLost)
			m.runUntil(statemachine.Wait)
			require.Equal(t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
		})
	}
}
