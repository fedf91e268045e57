package health

import (
	"sync"
	"time"

	"restripe/internal/base/topology"
)

// stallReportInterval limits the reports of one peer, because a call that waits for a low cap looks stalled too.
const stallReportInterval = 30 * time.Second

// stalledPeers collects the peers of background transfers that have received no frame for long. Such a peer may answer
// every probe, if only large packets are dropped.
type stalledPeers struct {
	mutex      sync.Mutex
	addedAt    map[topology.NodeID]time.Time
	unreported map[topology.NodeID]bool
}

func (stalled *stalledPeers) addPeer(id topology.NodeID) {
	stalled.mutex.Lock()
	defer stalled.mutex.Unlock()
	if stalled.addedAt == nil {
		stalled.addedAt, stalled.unreported = map[topology.NodeID]time.Time{}, map[topology.NodeID]bool{}
	}
	if time.Since(stalled.addedAt[id]) >= stallReportInterval {
		stalled.addedAt[id], stalled.unreported[id] = time.Now(), true
	}
}

// TakeStalledPeers returns the peers of the background transfers that have stalled since its last call.
func (table *Table) TakeStalledPeers() (ids []topology.NodeID) {
	table.stalled.mutex.Lock()
	defer table.stalled.mutex.Unlock()
	for id := range table.stalled.unreported {
		ids = append(ids, id)
	}
	clear(table.stalled.unreported)
	return ids
}
