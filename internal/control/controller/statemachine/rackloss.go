package statemachine

import (
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// CanDecodeWithoutAnyRack reports whether shards decode every live row of a volume after the loss of any one rack.
func CanDecodeWithoutAnyRack(clusterMap *cluster.Map, state *metadata.VolumeState, shards []metadata.Shard) bool {
	usedSlots, shardCounts := max(1, state.Usage.GetMaxUsedSlots()), map[string]int{}
	for _, entry := range shards {
		shardCounts[clusterMap.Nodes[entry.Node].Rack]++
	}
	tolerance := erasure.GetFaultTolerance(newPlanShards(shards), usedSlots)
	for rack, shardCount := range shardCounts {
		isOutside := func(entry metadata.Shard) bool { return clusterMap.Nodes[entry.Node].Rack != rack }
		if shardCount > tolerance && erasure.GetFaultTolerance(newPlanShards(filterShards(shards, isOutside)), usedSlots) < 0 {
			return false
		}
	}
	return tolerance >= 0
}

// needsRetiringShardsForRacks reports whether the volume survives the loss of any rack only with other retiring shards than
// kept. After a restore they can be on other nodes than the current slots.
func (d *decision) needsRetiringShardsForRacks(kept ...metadata.Shard) bool {
	mayServe := func(entry metadata.Shard) bool {
		return entry.Damage == metadata.Intact && !d.Map.Nodes[entry.Node].GetShardState().IsGone()
	}
	return !CanDecodeWithoutAnyRack(d.Map, &d.VolumeState, slices.Concat(d.Shards, filterShards(kept, mayServe))) &&
		CanDecodeWithoutAnyRack(d.Map, &d.VolumeState, filterShards(d.ListCommittedShards(), mayServe))
}
