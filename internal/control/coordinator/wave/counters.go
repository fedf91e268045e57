package wave

import (
	"context"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
)

const (
	// checkpointIntervalPerNode times the node count is the least time between two writes of a wave's counters.
	checkpointIntervalPerNode = 2500 * time.Microsecond
)

// waveCounters holds the last counters of each node with the sums up to them, so that the next leader can continue
// the measurement from any stored state. Only what a node moves between that state and its crash goes uncounted.
type waveCounters struct {
	WaveID   uint64                           `cbor:"1,keyasint"`
	Measured liveness.ClassTraffic            `cbor:"2,keyasint"`
	Nodes    map[topology.NodeID]nodeCounters `cbor:"3,keyasint"`
	// loadedAt and storedAt are when this leader loaded the record and last stored it.
	loadedAt, storedAt time.Time
}

type nodeCounters struct {
	Incarnation uint64 `cbor:"1,keyasint"`
	// Traffic is nil if the node has not answered since before the wave.
	Traffic *liveness.ClassTraffic `cbor:"2,keyasint,omitempty"`
	// Moved is the node's conversion traffic in the wave. Its network bytes are those sent plus those received.
	Moved volumemeta.Traffic `cbor:"3,keyasint,omitzero"`
}

// NodeLoad compares the conversion traffic of single nodes. Its network bytes are those sent plus those received.
type NodeLoad struct {
	// Busiest is the traffic of the node BusiestName, which has the largest sum of network and disk bytes.
	BusiestName string             `cbor:"1,keyasint" json:"busiest_name"`
	Busiest     volumemeta.Traffic `cbor:"2,keyasint" json:"busiest"`
	// Mean covers NodeCount nodes: those that have moved bytes, and the selected cohorts' storage nodes that are up.
	Mean      volumemeta.Traffic `cbor:"3,keyasint" json:"mean"`
	NodeCount int                `cbor:"4,keyasint" json:"node_count"`
}

func newWaveCounters(clusterMap *cluster.Map, replies map[topology.NodeID]*liveness.ProbeReply) waveCounters {
	counters := waveCounters{Nodes: map[topology.NodeID]nodeCounters{}}
	for id, node := range clusterMap.Nodes {
		counters.Nodes[id] = nodeCounters{Incarnation: node.Incarnation}
	}
	for id, reply := range replies {
		counters.Nodes[id] = nodeCounters{Incarnation: reply.Info.Incarnation, Traffic: &reply.Traffic}
	}
	return counters
}

func (counters *waveCounters) addReplies(replies map[topology.NodeID]*liveness.ProbeReply) {
	for id, reply := range replies {
		last := counters.Nodes[id]
		if last.Incarnation != reply.Info.Incarnation {
			last.Traffic = &liveness.ClassTraffic{}
		}
		if last.Traffic != nil {
			counters.Measured.AddDifference(reply.Traffic, *last.Traffic)
			last.Moved = last.Moved.AddTraffic(reply.Traffic.Conversion).SubtractTraffic(last.Traffic.Conversion)
			last.Moved.NetworkBytes += reply.Traffic.ConversionReceivedBytes - last.Traffic.ConversionReceivedBytes
		}
		counters.Nodes[id] = nodeCounters{reply.Info.Incarnation, &reply.Traffic, last.Moved}
	}
}

func sumBytes(traffic volumemeta.Traffic) int64 {
	return traffic.NetworkBytes + traffic.DiskReadBytes + traffic.DiskWriteBytes
}

func (counters *waveCounters) getNodeLoad(clusterMap *cluster.Map) (load NodeLoad) {
	var total volumemeta.Traffic
	for _, id := range slices.Sorted(maps.Keys(counters.Nodes)) {
		node, moved := clusterMap.Nodes[id], counters.Nodes[id].Moved
		if _, isSelected := clusterMap.Wave.Targets[node.Cohort]; isSelected && node.IsUpStorage() ||
			sumBytes(moved) > 0 {
			total, load.NodeCount = total.AddTraffic(moved), load.NodeCount+1
		}
		if sumBytes(moved) > sumBytes(load.Busiest) {
			load.BusiestName, load.Busiest = node.Name, moved
		}
	}
	divisor := int64(max(1, load.NodeCount))
	load.Mean = volumemeta.Traffic{
		NetworkBytes: total.NetworkBytes / divisor, DiskReadBytes: total.DiskReadBytes / divisor,
		DiskWriteBytes: total.DiskWriteBytes / divisor,
	}
	return load
}

// updateCounters brings tracker.counters up to date. Until isFinal, it uses the failure detector's replies.
func (tracker *Tracker) updateCounters(ctx context.Context, clusterMap *cluster.Map, isFinal bool) error {
	if tracker.counters.WaveID != clusterMap.Wave.ID {
		stored, err := tablet.View(ctx, tracker.root.Leader, func(reader tablet.Reader) (waveCounters, error) {
			stored, _, err := counterTable.Get(reader, nil)
			return stored, err
		})
		if err != nil {
			return err
		}
		// Earlier replies may precede the stored counters.
		tracker.counters = stored
		tracker.counters.loadedAt = time.Now()
	}
	if isFinal {
		tracker.monitor.ProbeStorageNodes(ctx, clusterMap)
	}
	tracker.counters.addReplies(tracker.monitor.ListReplies(tracker.counters.loadedAt))
	return nil
}
