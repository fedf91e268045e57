package statemachine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// The hosts have 6 nodes each, so 6+3 stays host tolerant on the 15 nodes that remain.
func TestDrainFinishesAfterARepeatedSplitForHosts(t *testing.T) {
	const hostCount, nodesPerHost = 3, 6
	for firstIndex := range nodesPerHost {
		t.Run(fmt.Sprint(firstIndex), func(t *testing.T) {
			m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: hostCount * nodesPerHost, rackCount: 1})
			m.setHosts(nodesPerHost)
			m.runAndRestore(cluster.UndoneSplit{From: wideProfile, To: narrowProfile}, func() {})
			m.requireWait("too few hosts", true)
			require.Equal(t, narrowProfile, m.record.Profile)

			for hostIndex := range hostCount {
				node := m.nodes[hostIndex*nodesPerHost+firstIndex]
				node.intent = drainIntent
				m.syncMaps(cluster.NodeDown)
				m.requireWait("too few hosts", true)
				m.requireNoShardOn(node)
				require.Equal(t, placement.HostDomain, m.rootMap.GetToleratedDomain(&m.record.Volume))
			}

			m.convertTo(wideProfile)
			m.checkConvergence(wideProfile)
		})
	}
}
