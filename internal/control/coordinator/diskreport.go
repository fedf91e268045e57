package coordinator

import (
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// SlowDiskCallDuration is the duration from which a call on a shard disk counts towards DiskReport.IsSlow.
const SlowDiskCallDuration = time.Second

// DiskReport holds the conditions of a node's disks that do not make it down.
type DiskReport struct {
	IsSlow   bool         `cbor:"1,keyasint,omitempty"`
	Refusals DiskRefusals `cbor:"150,keyasint,omitzero"`
}

// DiskRefusals holds the error with which each disk of a node refuses new files or writes although bytes are free.
type DiskRefusals struct {
	Shards   string `cbor:"1,keyasint,omitempty" json:"shards,omitempty"`
	Journal  string `cbor:"2,keyasint,omitempty" json:"journal,omitempty"`
	Metadata string `cbor:"3,keyasint,omitempty" json:"metadata,omitempty"`
}

func (m *monitor) listDiskReports(clusterMap *cluster.Map) map[topology.NodeID]DiskReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reports := map[topology.NodeID]DiskReport{}
	for id, seen := range m.selectAnsweringNodes(clusterMap) {
		report := seen.reply.Disk
		if report != (DiskReport{}) {
			reports[id] = report
		}
	}
	return reports
}
