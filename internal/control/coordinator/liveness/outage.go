package liveness

import (
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// The repair delay outlasts a change of the root's leader through cluster.Node.OutageDuration.

const (
	// A leader records an outage after minOutageStep, and then each time that its own part has doubled, so that short
	// terms add up too. It does so at least outageStepsPerDelay times per repair delay.
	minOutageStep       = 5 * time.Second
	outageStepsPerDelay = 8
	// linkDiscoveryTimeout is how long a new leader may take to find the broken links again.
	linkDiscoveryTimeout = time.Minute
)

// inheritOutages has an effect only in the first round of a term. It requires m.mutex, as does takeInheritedExclusion.
func (m *Monitor) inheritOutages(clusterMap *cluster.Map) {
	if !m.inheritedAt.IsZero() {
		return
	}
	m.inheritedAt, m.inheritedExclusions = time.Now(), map[topology.NodeID]time.Duration{}
	for id, node := range clusterMap.Nodes {
		// A node with a broken link answers the probes, so an answer does not end its outage.
		if node.DownReason == cluster.BrokenLink {
			m.inheritedExclusions[id] = node.OutageDuration
		} else if seen := m.getObservation(id); seen.reply == nil {
			seen.inheritedOutage = node.OutageDuration
		}
	}
}

// takeInheritedExclusion returns how long earlier leaders had excluded a node, if this one continues their exclusion.
func (m *Monitor) takeInheritedExclusion(id topology.NodeID) time.Duration {
	if time.Since(m.inheritedAt) > linkDiscoveryTimeout {
		return 0
	}
	defer delete(m.inheritedExclusions, id)
	return m.inheritedExclusions[id]
}

// getOutageDuration returns how long probes have confirmed, in this term and earlier ones, that the node has not
// answered.
func (seen *observation) getOutageDuration() time.Duration {
	duration := seen.inheritedOutage
	if !seen.confirmedAt.IsZero() {
		duration += seen.confirmedAt.Sub(seen.failedAt)
	}
	return duration
}

// getRecordedOutage returns the next OutageDuration of node. It grows in steps, because each change is a map version.
func (seen *observation) getRecordedOutage(node cluster.Node, repairDelay time.Duration) time.Duration {
	if node.State == cluster.NodeUp {
		return 0
	}
	recorded, actual := node.OutageDuration, min(seen.getOutageDuration(), repairDelay)
	step := min(max(minOutageStep, recorded-seen.inheritedOutage), repairDelay/outageStepsPerDelay)
	if actual > recorded && actual-recorded < step && actual < repairDelay {
		return recorded
	}
	return actual
}
