package volumeindex

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
)

func TestPublishedSummaryIsOutdatedByLossOfRedundancy(t *testing.T) {
	const volumeCount = 10
	index := newTestIndex(controltest.RackCount*controltest.CohortCount, volumeCount)
	clusterMap := index.Environment.Map
	changeNode := func(change func(*cluster.Node)) *cluster.Map {
		node := clusterMap.Nodes[1]
		change(&node)
		return clusterMap.ApplyDelta(cluster.Delta{Version: clusterMap.Version + 1, Nodes: []cluster.Node{node}})
	}
	var publisher summaryPublisher
	isOutdated := func(current *cluster.Map) bool {
		_, isOutdated := publisher.getSummary(current)
		return isOutdated
	}
	require.True(t, isOutdated(clusterMap), "before the first pass")

	publisher.publishSummary(index, publisher.getBasis(clusterMap))
	summary, _ := publisher.getSummary(clusterMap)
	require.Equal(t, map[int]int64{3: volumeCount * 12 << 20}, summary.LogicalBytesByFaultTolerance)
	require.False(t, isOutdated(clusterMap))
	require.False(t, isOutdated(changeNode(func(node *cluster.Node) { node.FreeBytes /= 2 })))
	require.True(t, isOutdated(changeNode(func(node *cluster.Node) { node.State = cluster.NodeDown })))
	require.True(t, isOutdated(changeNode(func(node *cluster.Node) { node.Epoch++ })))

	basis := publisher.getBasis(clusterMap)
	publisher.recordDamage()
	require.True(t, isOutdated(clusterMap))
	publisher.publishSummary(index, basis)
	require.True(t, isOutdated(clusterMap), "the pass began before the damage")
	publisher.publishSummary(index, publisher.getBasis(clusterMap))
	require.False(t, isOutdated(clusterMap))
}

func TestOutdatedSummaryWaitsForNextPass(t *testing.T) {
	const timeout = time.Second
	index := newTestIndex(controltest.RackCount*controltest.CohortCount, 1)
	clusterMap := index.Environment.Map
	for description, test := range map[string]struct {
		isOutdated                 bool
		passDuration, expectedWait time.Duration
	}{
		"current summary": {false, timeout / 2, 0},
		"short pass":      {true, timeout / 2, timeout / 2},
		"long pass":       {true, 2 * timeout, timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			var publisher summaryPublisher
			runPass := func() { publisher.publishSummary(index, publisher.getBasis(clusterMap)) }
			runPass()
			if test.isOutdated {
				publisher.recordDamage()
			}
			startedAt := time.Now()
			publisher.waitForCurrentSummary(t.Context(), clusterMap, timeout, func() {
				time.AfterFunc(test.passDuration, runPass)
			})
			require.Equal(t, test.expectedWait, time.Since(startedAt), description)
			_, isOutdated := publisher.getSummary(clusterMap)
			require.Equal(t, test.expectedWait == timeout, isOutdated, description)
		})
	}
}
