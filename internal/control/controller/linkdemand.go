package controller

import (
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

// The shares of a cap that a wave reaches, and the time for its start and end. See journal/wave-rate.md.
const (
	// These apply to the sum of all links, which are never all busy. One that several nodes share is idle less often.
	ownCapShare, sharedCapShare = 0.82, 0.88
	// busiestCapShare applies to the bytes that a link must carry, beside which its nodes also build some rows.
	busiestCapShare = 0.75
	rampDuration    = 2500 * time.Millisecond
	// transfersPerBatch is that of a split.
	transfersPerBatch = 8
)

// LinkDemand is what a node sends as a source of a wave, and receives as a target, whichever nodes build.
type LinkDemand struct {
	_                        struct{} `cbor:",toarray"`
	SentBytes, ReceivedBytes int64
}

func (demand LinkDemand) addDemand(added LinkDemand) LinkDemand {
	demand.SentBytes += added.SentBytes
	demand.ReceivedBytes += added.ReceivedBytes
	return demand
}

// GetUsableCapShare returns the part of its cap that link carries in the mean of a long wave.
func GetUsableCapShare(link cluster.LinkID) float64 {
	if link.IsShared() {
		return sharedCapShare
	}
	return ownCapShare
}

// LinkDemands holds the demand on each node. The ID 0 stands for the nodes that added parity slots will get.
type LinkDemands map[topology.NodeID]LinkDemand

func (demands LinkDemands) addDemand(node topology.NodeID, added LinkDemand) {
	demands[node] = demands[node].addDemand(added)
}

// addVolume takes the minimum traffic of the volume's conversion. Its reads are those of the last data slots.
func (demands LinkDemands) addVolume(clusterMap *cluster.Map, state *metadata.VolumeState, minimum metadata.Traffic) {
	if minimum.NetworkBytes == 0 {
		return
	}
	unassignedBytes := min(minimum.DiskReadBytes, minimum.NetworkBytes)
	for _, entry := range slices.Backward(state.Shards) {
		if entry.Role.IsData() {
			sentBytes := min(unassignedBytes, state.Usage.GetStoredBytes(entry.Role))
			demands.addDemand(entry.Node, LinkDemand{SentBytes: sentBytes})
			unassignedBytes -= sentBytes
		}
	}
	target := clusterMap.GetTargetProfile(&state.Volume)
	for node, change := range statemachine.ListSpaceChanges(state, target, clusterMap.Wave.Reencode) {
		demands.addDemand(node, LinkDemand{ReceivedBytes: change.WrittenBytes})
	}
}

// EstimateDuration returns how long the conversion cap lets a wave take that has these demands and sends networkBytes
// in all. It returns 0 for a wave that sends nothing.
func (demands LinkDemands) EstimateDuration(clusterMap *cluster.Map, networkBytes int64) time.Duration {
	capRates, linkDemands := map[cluster.LinkID]float64{}, map[cluster.LinkID]LinkDemand{}
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		key := node.GetLinkID()
		capRates[key] += clusterMap.Settings.ConversionCap * float64(node.LinkBandwidth)
		if demand, exists := demands[node.ID]; exists {
			linkDemands[key] = linkDemands[key].addDemand(demand)
		}
	}
	var totalRate, usableRate, busiestSeconds float64
	for key, demand := range linkDemands {
		totalRate += capRates[key]
		usableRate += GetUsableCapShare(key) * capRates[key]
		busiestSeconds = max(busiestSeconds, float64(max(demand.SentBytes, demand.ReceivedBytes))/max(1, capRates[key]))
	}
	if networkBytes == 0 || totalRate == 0 {
		return 0
	}
	seconds := max(float64(networkBytes)/usableRate, busiestSeconds/busiestCapShare)
	// The first batches start together, and the last ones end alone.
	meanRate := totalRate / float64(len(linkDemands))
	batchBlocks, _ := sizeBatches(qos.ClassConversion, meanRate, 1)
	overheadSeconds := rampDuration.Seconds() + float64(transfersPerBatch*batchBlocks*shard.BlockSize)/meanRate
	// The limit of about 30 years keeps the conversion from overflowing.
	return time.Duration(min(seconds+min(seconds, overheadSeconds), 1e9) * float64(time.Second))
}
