package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// F280. Between the removal of the dead host and the join of its replacement, the permanent nodes are on two hosts.
func TestDestinationRegainsHostToleranceAfterAHostReplacement(t *testing.T) {
	const nodesPerHost = 8
	replaceHost := func(isRemovedBeforeJoin bool) (placement.Domain, erasure.Profile) {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 3 * nodesPerHost, rackCount: 1})
		m.setHosts(nodesPerHost)
		m.record.IsSealed, m.record.Kind = true, metadata.PackedVolume
		m.requireWait("", false)
		next := m.rootMap.Config
		next.Restore.Epoch, next.Settings.DefaultProfile = 1, wideProfile
		m.publishConfig(next)
		m.cachedMap = m.rootMap
		require.Equal(t, placement.HostDomain, m.cachedMap.GetToleratedDomain(&m.record.Volume))

		for _, node := range m.nodes[:nodesPerHost] {
			node.isUp, node.isReplaced = false, isRemovedBeforeJoin
		}
		m.syncMaps(cluster.NodeLost)
		m.runUntil(statemachine.Wait)

		for range nodesPerHost {
			m.addNode("rack0")
		}
		m.setHosts(nodesPerHost)
		m.runUntil(statemachine.Wait)
		return m.cachedMap.GetToleratedDomain(&m.record.Volume), m.record.Profile
	}
	domain, _ := replaceHost(false)
	require.Equal(t, placement.HostDomain, domain, "without the removal")

	domain, profile := replaceHost(true)
	require.Equal(t, placement.HostDomain, domain, "after the removal")
	require.Equal(t, narrowProfile, profile)
}
