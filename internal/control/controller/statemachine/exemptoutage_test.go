package statemachine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// newThreeDomainModel returns a sealed packed volume at 6+3 that survives the loss of any of 3 racks or hosts, and the nodes of one.
func newThreeDomainModel(t *testing.T, domain placement.Domain) (m *model, domainNodes []*modelNode) {
	options := modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 24, rackCount: 3}
	if domain == placement.HostDomain {
		options.rackCount = 1
	}
	if m = newModel(t, options); domain == placement.HostDomain {
		m.setHosts(8)
	}
	m.record.IsSealed, m.record.Kind = true, metadata.PackedVolume
	m.requireWait("", false)
	require.Equal(t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
	getDomainName := func(node *modelNode) string { return m.rootMap.Nodes[node.ID].GetPlacementNode().GetDomainName(domain) }
	for _, node := range m.nodes {
		if getDomainName(node) == getDomainName(m.nodes[0]) {
			domainNodes = append(domainNodes, node)
		}
	}
	return m, domainNodes
}

// widenPolicy sets the policy to 12+3, as the cancellation of a split or a restore does.
func (m *model) widenPolicy(cause string) {
	next := m.rootMap.Config
	if cause == "cancel" {
		next.Policies = map[string]cluster.Policy{cohortName: {Profile: wideProfile, IsFrozen: true}}
	} else {
		next.Restore.Epoch, next.Settings.DefaultProfile = 1, wideProfile
	}
	m.publishConfig(next)
	m.cachedMap = m.rootMap
}

// repairWithoutNodes declares nodes lost or removed, and runs the volume until it waits.
func (m *model) repairWithoutNodes(nodes []*modelNode, isRemoved bool) {
	for _, node := range nodes {
		node.isUp, node.isReplaced = false, isRemoved
	}
	m.syncMaps(cluster.NodeLost)
	m.runUntil(statemachine.Wait)
	require.Equal(m.t, 3, statemachine.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
}

// F288.
func TestSourceToleranceOfACancelledSplitOutlastsAnOutage(t *testing.T) {
	for _, domain := range []placement.Domain{placement.HostDomain, placement.RackDomain} {
		t.Run(domain.String(), func(t *testing.T) {
			m, lostNodes := newThreeDomainModel(t, domain)
			m.widenPolicy("cancel")
			m.repairWithoutNodes(lostNodes, false)
			require.Less(t, m.cachedMap.GetToleratedDomain(&m.record.Volume), domain)
			require.Equal(t, statemachine.SourceTolerance{Domain: domain, Profile: narrowProfile, BlocksMerge: true}, m.getSourceTolerance())
		})
	}
}

// F288.
func TestMergeThatWouldEndRackToleranceStaysRefusedInAnOutage(t *testing.T) {
	m, lostNodes := newThreeDomainModel(t, placement.RackDomain)
	m.widenPolicy("cancel")
	m.convertTo(wideProfile)
	m.requireWait("too few racks", true)
	m.repairWithoutNodes(lostNodes, false)
	require.Equal(t, narrowProfile, m.record.Profile)
	require.Equal(t, statemachine.SourceTolerance{Domain: placement.RackDomain, Profile: narrowProfile}, m.getSourceTolerance())

	for _, node := range lostNodes {
		m.restartNode(node)
	}
	m.syncMaps(cluster.NodeLost)
	m.requireWait("too few racks", true)
	require.True(t, statemachine.IsRackTolerant(m.cachedMap, &m.record.Volume))
	require.Empty(t, m.record.Retiring)

	for range 6 {
		m.addNode("rack3")
		m.addNode("rack4")
	}
	m.syncMaps(cluster.NodeLost)
	m.checkConvergence(wideProfile)
}

// F280.
func TestSourceKeepsItsProfileUntilARemovedDomainIsReplaced(t *testing.T) {
	for _, cause := range []string{"cancel", "restore"} {
		for _, domain := range []placement.Domain{placement.HostDomain, placement.RackDomain} {
			t.Run(fmt.Sprint(cause, "/", domain), func(t *testing.T) {
				m, removedNodes := newThreeDomainModel(t, domain)
				m.widenPolicy(cause)
				m.repairWithoutNodes(removedNodes, true)
				require.Equal(t, narrowProfile, m.record.Profile)
				expected := statemachine.SourceTolerance{Profile: narrowProfile, BlocksMerge: true, KeepsProfile: true}
				require.Equal(t, expected, m.getSourceTolerance())

				m.convertTo(wideProfile)
				require.False(t, m.getSourceTolerance().BlocksMerge)
				m.checkConvergence(wideProfile)
			})
		}
	}
}

func TestRestoredVolumeOnOneHostIsMerged(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 16, rackCount: 1})
	m.setHosts(16)
	m.record.IsSealed, m.record.Kind = true, metadata.PackedVolume
	m.widenPolicy("restore")
	require.False(t, m.getSourceTolerance().BlocksMerge)
	m.checkConvergence(wideProfile)
}
