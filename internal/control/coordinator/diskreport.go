package coordinator

import (
	"time"

	"restripe/internal/base/topology"
)

// SlowDiskCallDuration is the duration from which a call on a shard disk counts towards DiskReport.IsSlow.
const SlowDiskCallDuration = time.Second

// DiskReport holds the conditions of a node's shard disk that do not make it down.
type DiskReport struct {
	IsSlow bool `cbor:"1,keyasint,omitempty"`
	// HasUnservedShards means that a node without the storage role has shard or journal files, which nothing punches.
	HasUnservedShards bool `cbor:"2,keyasint,omitempty"`
}

func (m *monitor) listDiskReports() map[topology.NodeID]DiskReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reports := map[topology.NodeID]DiskReport{}
	for id, seen := range m.observations {
		if seen.reply != nil && !seen.isDown && seen.reply.Disk != (DiskReport{}) {
			reports[id] = seen.reply.Disk
		}
	}
	return reports
}
