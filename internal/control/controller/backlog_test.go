package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/planner"
)

func TestRepairBacklogHasVolumeWhoseRelocationIsPossible(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		index := newTestIndex(4*rackCount*cohortCount, 1)
		entry, environment := index.entries[0], index.environment
		environment.Map.Config = reconfig.RaiseFailureDomain(environment.Map)
		setFreeBytes := func(freeBytes int64) {
			delta := cluster.Delta{Version: environment.Map.Version + 1}
			for _, node := range environment.Map.Nodes {
				node.FreeBytes, node.RepairFreeBytes = freeBytes, freeBytes
				delta.Nodes = append(delta.Nodes, node)
			}
			environment.Map = environment.Map.ApplyDelta(delta)
			index.updateDecisions(environment, nil)
		}
		entry.state.IsSealed, entry.state.CreatedAt, entry.layout = isSealed, environment.Now, nil
		firstNode := (entry.state.Shards[0].Node-1)%rackCount + 1
		for slot := range 4 {
			entry.state.Shards[slot].Node, entry.state.Shards[slot].IsTrimmed = firstNode+topology.NodeID(slot*rackCount*cohortCount), false
		}
		setFreeBytes(0)
		require.Zero(t, entry.summary.repair.VolumeCount, "no node has space")
		setFreeBytes(1 << 40)
		require.Equal(t, 1, entry.summary.repair.VolumeCount, "the next step is %s", entry.step.Action)
	}
}

func TestCollectionBacklogHasVolumeThatMissedAPunchDuringItsRepair(t *testing.T) {
	index := newTestIndex(3*rackCount, 1)
	state := index.entries[0].state
	environment := loseFirstRack(state, index.environment)
	environment.Map.CollectionEpoch++
	state.Volume = *planner.Decide(state, environment).Next
	state.Shards[1].IsTrimmed = false
	var summary volumeSummary
	summary.addBacklogs(environment.Map, state, planner.Decide(state, environment))
	require.Equal(t, 1, summary.collection.VolumeCount)
}
