package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

func TestShardThatAPartialScrubHasOmittedIsScrubbedAtItsReturn(t *testing.T) {
	for name, missedBatchCount := range map[string]int{"during the scrub": 1, "after the scrub": 2} {
		m := newConvertingModel(t, wideProfile, wideProfile, 15, 5)
		m.crashNode(m.getSlotNode(0))
		m.syncMaps(cluster.NodeLost)
		m.requireWait("no node", true)
		corrupt, node := m.record.Shards[1], m.getSlotNode(1)
		m.corruptChunks(corrupt, 1)
		m.cutOffNode(node)
		m.syncMaps(cluster.NodeDown)
		m.now = m.now.Add(scrubInterval)
		for range missedBatchCount {
			m.runThrough(planner.Scrub)
		}
		m.reconnectNode(node)
		m.syncMaps(cluster.NodeDown)
		m.requireWait("no node", true)
		require.NotEqual(t, corrupt.Number, m.record.Shards[1].Number, "return %s", name)
	}
}
