package volumeindex

import (
	"maps"
	"sync"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

const (
	// A node is excluded from builds after WriteFailureLimit failed writes in a row. The exclusion doubles
	// while the failures go on, so a transient error does not make a wave look blocked for good.
	WriteFailureLimit = 3
	minExclusion      = 500 * time.Millisecond
	maxExclusion      = 16 * time.Second
)

// writeFailure describes the failed builds on a node since the last one that succeeded.
type writeFailure struct {
	count     int
	epoch     uint64
	time      time.Time
	exclusion time.Duration
	message   string
}

func (failure writeFailure) isExcluded() bool { return time.Since(failure.time) < failure.exclusion }

// writeFailureTable holds the nodes whose latest build has failed. It is safe for concurrent use, and its zero value
// is empty.
type writeFailureTable struct {
	mutex sync.Mutex
	nodes map[topology.NodeID]writeFailure
}

// RecordWriteFailure counts weight failed writes on node.
func (failures *writeFailureTable) RecordWriteFailure(node cluster.Node, weight int, cause error) {
	failures.mutex.Lock()
	defer failures.mutex.Unlock()
	failure := failures.nodes[node.ID]
	if failure.isExcluded() {
		return
	}
	failure.epoch, failure.time, failure.message = node.Epoch, time.Now(), cause.Error()
	failure.count += weight
	if failure.count >= WriteFailureLimit {
		failure.exclusion = min(max(2*failure.exclusion, minExclusion), maxExclusion)
	}
	if failures.nodes == nil {
		failures.nodes = map[topology.NodeID]writeFailure{}
	}
	failures.nodes[node.ID] = failure
}

// RecordWriteSuccess discards the failures of node.
func (failures *writeFailureTable) RecordWriteSuccess(node topology.NodeID) {
	failures.mutex.Lock()
	defer failures.mutex.Unlock()
	delete(failures.nodes, node)
}

// listExcludedNodes returns the latest error of each node that is excluded from builds.
func (failures *writeFailureTable) listExcludedNodes(clusterMap *cluster.Map) map[topology.NodeID]string {
	failures.mutex.Lock()
	defer failures.mutex.Unlock()
	maps.DeleteFunc(failures.nodes, func(id topology.NodeID, failure writeFailure) bool {
		node := clusterMap.Nodes[id]
		return time.Since(failure.time) > 2*maxExclusion || node.State != cluster.NodeUp || node.Epoch > failure.epoch
	})
	messages := map[topology.NodeID]string{}
	for id, failure := range failures.nodes {
		if failure.isExcluded() {
			messages[id] = failure.message
		}
	}
	return messages
}
