package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/shard"
)

// No worker ever ends, as on a very slow disk.
func TestWorkersOnASlowNodeBlockNoOtherRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeCount = 40
		index := newTestView(2*rackCount*cohortCount, volumeCount)
		index.environment.Map.Settings.TabletCount = 100
		// The first half of the volumes have the nodes of one volume of cohort 0, and the others those of one of cohort 1.
		slowShards, otherShards := index.entries[0].state.Shards, index.entries[1].state.Shards
		for id, entry := range index.entries {
			entry.state.Shards = otherShards
			if id < volumeCount/2 {
				entry.state.Shards = slowShards
			}
		}
		environment := index.environment
		lost := []cluster.Node{environment.Map.Nodes[slowShards[0].Node], environment.Map.Nodes[otherShards[0].Node]}
		lost[0].State, lost[1].State = cluster.NodeLost, cluster.NodeLost
		environment.Map = environment.Map.ApplyDelta(cluster.Delta{Version: 2, Nodes: lost})
		index.updateDecisions(environment, nil)

		workers, workerLimit := newTestWorkers(), getWorkerLimit(environment.Map, qos.ClassRepair)
		addWorkers := func() (slowCount, otherCount int) {
			workers.addWorkers(index, func(id shard.VolumeID, added *worker) {
				added.state = index.entries[id].state
				if id < volumeCount/2 {
					slowCount++
				} else {
					otherCount++
				}
			})
			return slowCount, otherCount
		}
		for _, expectedCounts := range [][2]int{{workerLimit, 0}, {0, workerLimit}, {0, 0}} {
			slowCount, otherCount := addWorkers()
			require.Equal(t, expectedCounts, [2]int{slowCount, otherCount})
			slowCount, otherCount = addWorkers()
			require.Zero(t, slowCount+otherCount, "new workers count towards the limit")
			time.Sleep(10 * time.Second)
		}
	})
}
