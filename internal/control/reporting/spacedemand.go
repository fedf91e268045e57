package reporting

import (
	"cmp"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// SpaceDemand sums the planner.SpaceChange of the volumes of a wave on one node.
type SpaceDemand struct {
	_ struct{} `cbor:",toarray"`
	// GrowthBytes is the net change of the volumes that grow. MaxTransientBytes is the most old parity that one of them
	// holds until its retirement.
	GrowthBytes, MaxTransientBytes int64
	// ReclaimedBytes is the net decrease of the other volumes. Smallest and Largest are those among them that write the
	// fewest and the most bytes, and are zero if none writes any.
	ReclaimedBytes    int64
	Smallest, Largest planner.SpaceChange
}

func newSpaceDemand(change planner.SpaceChange) SpaceDemand {
	switch {
	case change.GetConversionUse() == shard.GrowthUse:
		return SpaceDemand{GrowthBytes: change.WrittenBytes - change.FreedBytes, MaxTransientBytes: change.FreedBytes}
	case change.WrittenBytes == 0:
		return SpaceDemand{ReclaimedBytes: change.FreedBytes}
	default:
		return SpaceDemand{ReclaimedBytes: change.FreedBytes - change.WrittenBytes, Smallest: change, Largest: change}
	}
}

// getRequiredBytes returns the free space that the volumes of use need at the start of the wave. Volumes that replace
// parity make room for each other: the smallest must fit at once, and the largest after all others.
func (demand SpaceDemand) getRequiredBytes(use shard.SpaceUse) int64 {
	if use == shard.GrowthUse {
		return demand.GrowthBytes + demand.MaxTransientBytes - demand.ReclaimedBytes
	}
	reclaimedByOthers := demand.ReclaimedBytes - (demand.Largest.FreedBytes - demand.Largest.WrittenBytes)
	return max(demand.Smallest.WrittenBytes, demand.Largest.WrittenBytes-reclaimedByOthers)
}

// SpaceDemands holds the demand on each node. The ID 0 stands for the nodes that added parity slots will get.
type SpaceDemands map[topology.NodeID]SpaceDemand

func (demands SpaceDemands) addDemand(node topology.NodeID, added SpaceDemand) {
	demand := demands[node]
	demand.GrowthBytes += added.GrowthBytes
	demand.MaxTransientBytes = max(demand.MaxTransientBytes, added.MaxTransientBytes)
	demand.ReclaimedBytes += added.ReclaimedBytes
	if added.Smallest.WrittenBytes > 0 && (demand.Smallest.WrittenBytes == 0 ||
		added.Smallest.WrittenBytes < demand.Smallest.WrittenBytes) {
		demand.Smallest = added.Smallest
	}
	if added.Largest.WrittenBytes > demand.Largest.WrittenBytes {
		demand.Largest = added.Largest
	}
	demands[node] = demand
}

// AddVolume skips a conversion in progress, whose leases the nodes have already subtracted from their free space.
func (demands SpaceDemands) AddVolume(clusterMap *cluster.Map, state *volumemeta.VolumeState) {
	target := clusterMap.GetTargetProfile(&state.Volume)
	if target == state.Profile || state.Operation != nil && state.Operation.Profile == target {
		return
	}
	for node, change := range planner.ListSpaceChanges(state, target, clusterMap.ShouldReencode(&state.Volume)) {
		demands.addDemand(node, newSpaceDemand(change))
	}
}

// SpaceShortfall is a node on which a wave does not fit.
type SpaceShortfall struct {
	// Node is empty for added parity slots, which may go to any node. The sizes are then sums over the nodes.
	Node          string `json:"node"`
	RequiredBytes int64  `json:"required_bytes"`
	// AvailableBytes is what the conversion may take. KeptBytes is the further free space that it must leave to
	// clients.
	AvailableBytes int64 `json:"available_bytes"`
	KeptBytes      int64 `json:"kept_for_clients_bytes"`
	// ShortfallBytes is the space to add or free. It exceeds RequiredBytes less AvailableBytes if clients lack part of
	// theirs.
	ShortfallBytes int64 `json:"shortfall_bytes"`
}

// ListShortfalls returns those of nodes that lack the space for demands, the largest shortfall first.
func (demands SpaceDemands) ListShortfalls(nodes []cluster.NodeInfo) (shortfalls []SpaceShortfall) {
	unplaced := SpaceShortfall{RequiredBytes: demands[0].GrowthBytes}
	for _, node := range nodes {
		growth := SpaceShortfall{
			Node: node.Name, RequiredBytes: demands[node.ID].getRequiredBytes(shard.GrowthUse),
			AvailableBytes: node.GetFreeBytes(shard.GrowthUse),
		}
		growth.KeptBytes = node.FreeBytes - growth.AvailableBytes
		growth.ShortfallBytes = growth.RequiredBytes + node.ReservedBytes - node.FreeBytes
		replacement := SpaceShortfall{
			Node: node.Name, RequiredBytes: demands[node.ID].getRequiredBytes(shard.ReplacementUse),
			AvailableBytes: node.GetFreeBytes(shard.ReplacementUse),
		}
		replacement.ShortfallBytes = replacement.RequiredBytes - replacement.AvailableBytes
		if growth.RequiredBytes > growth.AvailableBytes {
			shortfalls = append(shortfalls, growth)
		} else if replacement.ShortfallBytes > 0 {
			shortfalls = append(shortfalls, replacement)
		}
		unplaced.AvailableBytes += max(0, growth.AvailableBytes-growth.RequiredBytes)
		unplaced.KeptBytes += growth.KeptBytes
	}
	unplaced.ShortfallBytes = unplaced.RequiredBytes - unplaced.AvailableBytes
	if unplaced.ShortfallBytes > 0 {
		shortfalls = append(shortfalls, unplaced)
	}
	slices.SortStableFunc(shortfalls, func(a, b SpaceShortfall) int {
		return cmp.Compare(b.ShortfallBytes, a.ShortfallBytes)
	})
	return shortfalls
}
