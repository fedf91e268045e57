package reporting

import (
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
)

// LinkDemand is what a node reads and sends as a source, and receives and writes as a target, whichever nodes build.
type LinkDemand struct {
	_                        struct{} `cbor:",toarray"`
	SentBytes, ReceivedBytes int64
}

func (demand LinkDemand) addDemand(added LinkDemand) LinkDemand {
	demand.SentBytes += added.SentBytes
	demand.ReceivedBytes += added.ReceivedBytes
	return demand
}

// LinkDemands holds the demand on each node. The ID 0 stands for the nodes that added parity slots will get.
type LinkDemands map[topology.NodeID]LinkDemand

func (demands LinkDemands) addDemand(node topology.NodeID, added LinkDemand) {
	demands[node] = demands[node].addDemand(added)
}

// AddVolume takes the minimum traffic of the volume's conversion. Its reads are those of the last data slots.
func (demands LinkDemands) AddVolume(
	clusterMap *cluster.Map, state *volumemeta.VolumeState, minimum volumemeta.Traffic,
) {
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
	for node, change := range planner.ListSpaceChanges(state, target, clusterMap.ShouldReencode(&state.Volume)) {
		demands.addDemand(node, LinkDemand{ReceivedBytes: change.WrittenBytes})
	}
}
