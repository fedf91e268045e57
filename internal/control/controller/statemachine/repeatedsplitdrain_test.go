package statemachine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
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

			var violation error
			for hostIndex := range hostCount {
				node := m.nodes[hostIndex*nodesPerHost+firstIndex]
				node.intent = drainIntent
				m.syncMaps(cluster.NodeDown)
				if reason := m.runUntil(statemachine.Wait).Reason; !strings.Contains(reason, "too few hosts") {
					violation = fmt.Errorf("the drain of node %s is blocked: %s", node.Name, reason)
					break
				}
				m.requireNoShardOn(node)
				require.Equal(t, placement.HostDomain, m.rootMap.GetToleratedDomain(&m.record.Volume))
			}
			knownbug.ExpectFailure(t, "F275", violation)
		})
	}
}
