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

// sharedDomains are the failure domains that can hold several chunks of a stripe, the largest first.
var sharedDomains = []placement.Domain{placement.RackDomain, placement.HostDomain}

// CanDecodeWithoutAnyRack reports whether shards decode every live row of a volume after the loss of any one rack.
func CanDecodeWithoutAnyRack(clusterMap *cluster.Map, state *metadata.VolumeState, shards []metadata.Shard) bool {
	return canDecodeWithoutAnyDomain(clusterMap, state, shards, placement.RackDomain)
}

func canDecodeWithoutAnyDomain(clusterMap *cluster.Map, state *metadata.VolumeState, shards []metadata.Shard, domain placement.Domain) bool {
	return canDecodeSlotsWithoutAnyDomain(clusterMap, max(1, state.Usage.GetMaxUsedSlots()), shards, domain)
}

func canDecodeSlotsWithoutAnyDomain(clusterMap *cluster.Map, usedSlots int, shards []metadata.Shard, domain placement.Domain) bool {
	getDomainName := func(entry metadata.Shard) string {
		return clusterMap.Nodes[entry.Node].GetPlacementNode().GetDomainName(domain)
	}
	shardCounts := map[string]int{}
	for _, entry := range shards {
		shardCounts[getDomainName(entry)]++
	}
	tolerance := erasure.GetFaultTolerance(newPlanShards(shards), usedSlots)
	for name, shardCount := range shardCounts {
		isOutside := func(entry metadata.Shard) bool { return getDomainName(entry) != name }
		if shardCount > tolerance && erasure.GetFaultTolerance(newPlanShards(filterShards(shards, isOutside)), usedSlots) < 0 {
			return false
		}
	}
	return tolerance >= 0
}

// survivesDomainLoss counts the retiring shards too.
func (d *decision) survivesDomainLoss(domain placement.Domain) bool {
	shards := d.ListCommittedShards()
	if d.omitsLeavingShards {
		shards = slices.Concat(d.Shards, d.listHeldShards())
	}
	return canDecodeWithoutAnyDomain(d.Map, &d.VolumeState, filterShards(shards, d.mayServeReads), domain)
}

// checkDomains returns a shortage of the largest of sharedDomains for which isExposed holds, by the recorded racks or by the reported ones.
func (d *decision) checkDomains(isExposed func(*decision, placement.Domain) bool) Step {
	var reported decision
	if d.hasRestoredSplitParity() || hasShardInDisputedRack(&d.Volume, d.Map) {
		reported = *d
		reported.Map = d.Map.ApplyReportedRacks()
	}
	for _, domain := range sharedDomains {
		if isExposed(d, domain) {
			return d.newShortage("too few %ss: %s would not survive the loss of a %[1]s", domain, d.Profile)
		}
		if reported.Map != nil && isExposed(&reported, domain) {
			return newBlocked("a node has an unconfirmed rack, with which %s would not survive the loss of a %s", d.Profile, domain)
		}
	}
	return Step{}
}

// requiresHostTolerance reports whether a volume at profile must survive the loss of a host, by the current nodes or by those of
// the backup. Otherwise the policy may merge a host-tolerant volume to profile.
func (d *decision) requiresHostTolerance(profile erasure.Profile) bool {
	return d.hasUndoneSplit(profile) || d.keepsRestoredHostTolerance(profile) || d.Map.RequiresHostTolerance(profile)
}

// needsRetiringShards reports whether the volume survives the loss of any domain only with other retiring shards than
// kept. After a restore they can be on other nodes than the current slots.
func (d *decision) needsRetiringShards(domain placement.Domain, kept ...metadata.Shard) bool {
	return !canDecodeWithoutAnyDomain(d.Map, &d.VolumeState, slices.Concat(d.Shards, filterShards(kept, d.mayServeReads)), domain) &&
		d.survivesDomainLoss(domain) && (domain == placement.RackDomain || d.hasRestoredSplitParity() || d.requiresHostTolerance(d.Profile))
}

func (d *decision) mayServeReads(entry metadata.Shard) bool {
	return entry.Damage == metadata.Intact && !d.Map.Nodes[entry.Node].GetShardState().IsGone()
}

// hasRestoredSplitParity reports whether a restore has undone a split, and has found some of its parity.
func (d *decision) hasRestoredSplitParity() bool {
	isRestoredParity := func(entry metadata.Shard) bool {
		return !entry.Role.IsData() && entry.HasMissedScrub && d.Map.Restore.Epoch.IsLaterThan(d.GetShardID(entry))
	}
	return d.RetiringProfile != nil && lowersTolerance(*d.RetiringProfile, d.Profile) && slices.ContainsFunc(d.Retiring, isRestoredParity)
}

// needsRepeatedSplit reports whether a restore has undone a split, and has found too little of its parity for the volume to
// survive the loss of a domain.
func (d *decision) needsRepeatedSplit(domain placement.Domain) bool {
	return d.hasRestoredSplitParity() && !d.survivesDomainLoss(domain) && d.Map.GetRequiredDomain(*d.RetiringProfile) >= domain &&
		(domain == placement.RackDomain || d.requiresHostTolerance(d.Profile))
}

// hasUndoneSplit reports whether Restore.UndoneSplit applies to the volume at profile.
func (d *decision) hasUndoneSplit(profile erasure.Profile) bool {
	split := d.Map.Restore.UndoneSplit
	return profile == split.From && d.Map.Wave.ID == split.WaveID && d.Map.Restore.Epoch.IsLaterThan(shard.ID{Volume: d.ID})
}

// mayHaveLostSplitParity is needsRepeatedSplit for a volume whose split only the parity of other volumes suggests.
func (d *decision) mayHaveLostSplitParity(domain placement.Domain) bool {
	return d.hasUndoneSplit(d.Profile) && !d.survivesDomainLoss(domain) && (domain == placement.HostDomain || d.requiresRackTolerance())
}

// requiresRackTolerance reports whether the volume's profile or its policy can be rack tolerant. It replaces the domain that
// Restore.UndoneSplit lacks: a removal or confirmation of nodes keeps a policy rack tolerant, or is refused.
func (d *decision) requiresRackTolerance() bool {
	return d.Map.RequiresRackTolerance(d.Profile) || d.Map.RequiresRackTolerance(d.Map.GetPolicyProfile(d.ListSlotNodes()))
}

// decideRepeatedSplit is the relocation of a healthy volume that no slots can make rack or host tolerant in its current profile.
func (d *decision) decideRepeatedSplit() Step {
	for _, domain := range sharedDomains {
		profile := d.Map.Restore.UndoneSplit.To
		if d.needsRepeatedSplit(domain) {
			profile = *d.RetiringProfile
		} else if !d.mayHaveLostSplitParity(domain) {
			continue
		}
		if step := d.retryForDataSlots(profile, func(placer *decision) Step { return placer.beginRepeatedSplit(profile, domain) }); !step.IsIdle() {
			return step
		}
	}
	return Step{}
}

func (d *decision) beginRepeatedSplit(profile erasure.Profile, domain placement.Domain) Step {
	slots := d.resizeSlots(d.listSlots(), profile)
	if relocated, isBetter := placement.Relocate(d.newPlacementRequest(qos.ClassConversion, profile, slots)); isBetter {
		slots = relocated
	}
	if !placement.Evaluate(d.Code.DataSlots, profile, slots).HasDistinctNodes || placement.GetToleratedDomain(d.Code.DataSlots, profile, slots) < domain {
		return Step{}
	}
	return d.recordOperation(&metadata.Operation{Class: qos.ClassRepair, Profile: profile, SpaceUse: new(shard.ClientUse)}, slots)
}
