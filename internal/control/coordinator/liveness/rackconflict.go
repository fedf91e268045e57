package liveness

import (
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
)

// observeRackConflict returns the evidence by which a node that answers with a rack conflict becomes lost. Neither its
// answers nor its restarts restart the repair delay. It requires m.mutex.
func (m *Monitor) observeRackConflict(node cluster.Node) *observation {
	if m.conflictedAt == nil {
		m.conflictedAt = map[topology.NodeID]time.Time{}
	}
	if _, exists := m.conflictedAt[node.ID]; !exists {
		m.conflictedAt[node.ID] = time.Now().Add(-node.OutageDuration)
	}
	return &observation{
		failedAt: m.conflictedAt[node.ID], confirmedAt: time.Now(), failure: probeFailure{Reason: cluster.RackConflict},
		isDown: true,
	}
}

// recordRackConflict returns the record of a node whose answer gives next. It takes only the first answer of an epoch,
// so that free space causes no map versions. It leaves a change of host to the registration, which may refuse it:
// the nodes of that host would otherwise have the conflict too.
func recordRackConflict(recorded, next cluster.Node) cluster.Node {
	if next.Epoch == recorded.Epoch || next.GetHost() != recorded.GetHost() {
		next = recorded
	}
	return mapstore.MarkRackConflict(recorded, next)
}
