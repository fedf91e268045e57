package controller

import (
	"maps"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

const (
	// A node is excluded from builds after writeFailureLimit failed writes in a row. The exclusion doubles
	// while the failures go on, so a transient error does not make a wave look blocked for good.
	writeFailureLimit = 3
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

func (c *controller) recordWriteFailure(node topology.NodeID, weight int, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failure := c.writeFailures[node]
	if failure.isExcluded() {
		return
	}
	failure.epoch, failure.time, failure.message = c.cluster.GetMap().Nodes[node].Epoch, time.Now(), cause.Error()
	if failure.count += weight; failure.count >= writeFailureLimit {
		failure.exclusion = min(max(2*failure.exclusion, minExclusion), maxExclusion)
	}
	c.writeFailures[node] = failure
}

func (c *controller) recordWriteSuccess(node topology.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.writeFailures, node)
}

// listExcludedNodes returns the latest error of each node that is excluded from builds.
func (c *controller) listExcludedNodes(clusterMap *cluster.Map) map[topology.NodeID]string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.writeFailures, func(id topology.NodeID, failure writeFailure) bool {
		node := clusterMap.Nodes[id]
		return time.Since(failure.time) > 2*maxExclusion || node.State != cluster.NodeUp || node.Epoch > failure.epoch
	})
	messages := map[topology.NodeID]string{}
	for id, failure := range c.writeFailures {
		if failure.isExcluded() {
			messages[id] = failure.message
		}
	}
	return messages
}
