package controller

import (
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
)

const (
	// minCongestedAge is the age from which a worker may be waiting for a slow node.
	minCongestedAge = 5 * time.Second
	// maxOverflowFactor bounds the workers of a pool, in multiples of getWorkerLimit.
	maxOverflowFactor = 4
)

// congestion describes the workers of one pool that a slow node may be holding. Workers on such a node outlast the others,
// so they accumulate until they fill the pool. They therefore count only against the volumes that share their nodes.
type congestion struct {
	// nodes holds the nodes that are up, and whose workers of minCongestedAge take more than half of the pool.
	nodes map[topology.NodeID]bool
	// workerCount is the number of the pool's workers whose volume uses one of nodes.
	workerCount int
}

// findCongestionLocked ignores scrubs, whose limit bounds their load.
func (workers *workerTable) findCongestionLocked(pool workerPool, clusterMap *cluster.Map) congestion {
	found, workerCounts := congestion{nodes: map[topology.NodeID]bool{}}, map[topology.NodeID]int{}
	for _, running := range workers.running {
		if running.workerPool != pool || pool.class == qos.ClassScrub || time.Since(running.startedAt) < minCongestedAge {
			continue
		}
		var counted []topology.NodeID
		for _, entry := range running.state.ListAllShards() {
			if !slices.Contains(counted, entry.Node) && clusterMap.Nodes[entry.Node].GetShardState() == cluster.NodeUp {
				counted = append(counted, entry.Node)
				workerCounts[entry.Node]++
			}
		}
	}
	for node, workerCount := range workerCounts {
		if 2*workerCount > workers.shares.getClassLimit(clusterMap, pool.class) {
			found.nodes[node] = true
		}
	}
	for _, running := range workers.running {
		if running.workerPool == pool && found.affectsVolume(&running.state.Volume) {
			found.workerCount++
		}
	}
	return found
}

func (found congestion) affectsVolume(volume *metadata.Volume) bool {
	return len(found.nodes) > 0 && volume.ContainsShard(func(entry metadata.Shard) bool { return found.nodes[entry.Node] })
}

// extendLimit returns the number of running workers below which the pool takes volume.
func (found congestion) extendLimit(workerLimit int, volume *metadata.Volume) int {
	if found.affectsVolume(volume) {
		return workerLimit
	}
	return min(workerLimit+found.workerCount, maxOverflowFactor*workerLimit)
}
