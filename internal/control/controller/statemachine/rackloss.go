package statemachine

import (
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/shard"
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
	return !CanDecodeWithoutAnyRack(d.Map, &d.VolumeState, slices.Concat(d.Shards, filterShards(kept, d.mayServeReads))) &&
		CanDecodeWithoutAnyRack(d.Map, &d.VolumeState, filterShards(d.ListCommittedShards(), d.mayServeReads))
}

func (d *decision) mayServeReads(entry metadata.Shard) bool {
	return entry.Damage == metadata.Intact && !d.Map.Nodes[entry.Node].GetShardState().IsGone()
}

// needsRepeatedSplit reports whether a restore has undone a split, and has found too little of its parity for the volume to
// survive the loss of a rack.
func (d *decision) needsRepeatedSplit() bool {
	isRestoredParity := func(entry metadata.Shard) bool {
		return !entry.Role.IsData() && entry.HasMissedScrub && d.Map.Restore.Epoch.IsLaterThan(d.GetShardID(entry))
	}
	return d.RetiringProfile != nil && lowersTolerance(*d.RetiringProfile, d.Profile) && slices.ContainsFunc(d.Retiring, isRestoredParity) &&
		!CanDecodeWithoutAnyRack(d.Map, &d.VolumeState, filterShards(d.ListCommittedShards(), d.mayServeReads)) && d.Map.RequiresRackTolerance(*d.RetiringProfile)
}

// mayHaveLostSplitParity is needsRepeatedSplit for a volume whose split only the parity of other volumes suggests.
func (d *decision) mayHaveLostSplitParity() bool {
	split := d.Map.Restore.UndoneSplit
	return d.Profile == split.From && d.Map.Wave.ID == split.WaveID && d.Map.Restore.Epoch.IsLaterThan(shard.ID{Volume: d.ID}) &&
		!CanDecodeWithoutAnyRack(d.Map, &d.VolumeState, filterShards(d.ListCommittedShards(), d.mayServeReads))
}

// decideRepeatedSplit is the relocation of a healthy volume that no slots can make rack tolerant in its current profile.
func (d *decision) decideRepeatedSplit() Step {
	profile := d.Map.Restore.UndoneSplit.To
	if d.needsRepeatedSplit() {
		profile = *d.RetiringProfile
	} else if !d.mayHaveLostSplitParity() {
		return Step{}
	}
	return d.retryForDataSlots(profile, func(placer *decision) Step { return placer.beginRepeatedSplit(profile) })
}

func (d *decision) beginRepeatedSplit(profile erasure.Profile) Step {
	slots := d.resizeSlots(d.listSlots(), profile)
	if relocated, isBetter := placement.Relocate(d.newPlacementRequest(qos.ClassConversion, profile, slots)); isBetter {
		slots = relocated
	}
	if quality := placement.Evaluate(d.Code.DataSlots, profile, slots); !quality.HasDistinctNodes || !quality.IsRackTolerant {
		return Step{}
	}
	return d.recordOperation(&metadata.Operation{Class: qos.ClassRepair, Profile: profile, SpaceUse: new(shard.ClientUse)}, slots)
}
