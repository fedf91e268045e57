package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/metadata"
)

func TestCollectionBacklogOmitsDestinationOfLaterRequest(t *testing.T) {
	index := newTestIndex(rackCount*cohortCount, 1)
	state, environment := index.entries[0].state, index.environment
	state.Kind, state.IsSealed, state.CreationCollectionEpoch, environment.Map.CollectionEpoch = metadata.PackedVolume, false, 2, 3
	for movingEpoch, expectedCount := range map[uint64]int{0: 1, 2: 0, 3: 1} {
		environment.MovingEpoch = movingEpoch
		var summary volumeSummary
		summary.addBacklogs(environment.Map, state, planner.Decide(state, environment))
		require.Equal(t, expectedCount, summary.collection.VolumeCount, "MovingEpoch %d", movingEpoch)
	}
}

func TestCollectionAwaitsOnlyTheVolumesThatMayHoldItsGarbage(t *testing.T) {
	tests := map[string]struct {
		// isUntrimmed and isNodeDown describe a shard when request 1 ends. Afterwards it is untrimmed and up.
		isUntrimmed, isNodeDown bool
		expectedCount           int
	}{
		"audit of a later request":        {expectedCount: 0},
		"audit of the request":            {isUntrimmed: true, expectedCount: 1},
		"audit of a node that comes back": {isUntrimmed: true, isNodeDown: true, expectedCount: 1},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			index := newTestIndex(rackCount*cohortCount, 1)
			clusterMap, entry := index.environment.Map, index.entries[0]
			entry.state.CreationCollectionEpoch = 1
			setShard := func(epoch uint64, isUntrimmed, isNodeDown bool) {
				node := clusterMap.Nodes[entry.state.Shards[0].Node]
				node.State = map[bool]cluster.NodeState{false: cluster.NodeUp, true: cluster.NodeDown}[isNodeDown]
				clusterMap.Nodes[node.ID], clusterMap.CollectionEpoch = node, epoch
				entry.updateReclaimedEpoch(index.scheduledEpoch)
				entry.state.Shards[0].IsTrimmed, entry.layout = !isUntrimmed, nil
				index.updateDecisions(index.environment, nil)
			}
			setShard(1, test.isUntrimmed, test.isNodeDown)
			index.markScheduled(1)
			setShard(2, true, false)

			require.Equal(t, planner.Audit, entry.step.Action)
			require.Equal(t, test.expectedCount, index.getCollectionBacklog(1).VolumeCount)

			index.markScheduled(2)
			require.Equal(t, 1, index.getCollectionBacklog(2).VolumeCount)
		})
	}
}

// A move of an earlier request can create its destination after the request, and leave deleted bytes in it.
func TestCollectionAwaitsTheTrimOfADestinationThatFollowsTheRequest(t *testing.T) {
	index := newTestIndex(rackCount*cohortCount, 1)
	state, environment := index.entries[0].state, index.environment
	state.Kind, state.CreationCollectionEpoch, environment.Map.CollectionEpoch = metadata.PackedVolume, 2, 2
	state.Shards[0].IsTrimmed = false
	// The repair precedes the audit.
	state.Shards[1].Damage = metadata.Incomplete
	step := planner.Decide(state, environment)
	require.Equal(t, planner.Begin, step.Action)
	var summary volumeSummary
	summary.addBacklogs(environment.Map, state, step)
	require.Equal(t, 1, summary.collection.VolumeCount)
}
