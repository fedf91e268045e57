package planner

import (
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// The release rule: dropping shards must not make the loss of a further host or rack fatal, up to Map.GetTargetRank.
// Nodes that are down or lost count, because they may return. See journal/fit-and-release.md.

// domainID identifies one host or rack.
type domainID struct {
	kind placement.Domain
	name string
}

// CheckRelease returns a Conflict error if the shards that volume lists, and next does not, violate the release rule.
// next is nil for the deletion of a volume without live rows.
func CheckRelease(clusterMap *cluster.Map, volume, next *volumemeta.Volume) error {
	if next == nil {
		return nil
	}
	isDropped := func(entry volumemeta.Shard) bool { return !next.HasShard(entry.Number) }
	dropped := filterShards(volume.ListCommittedShards(), isDropped)
	if len(dropped) == 0 {
		return nil
	}
	after := filterRecoverableShards(clusterMap, next.ListCommittedShards())
	before := slices.Concat(after, filterRecoverableShards(clusterMap, dropped))
	for kind := clusterMap.RankVolume(next) + 1; kind <= clusterMap.GetTargetRank(); kind++ {
		for _, domain := range listFatalDomains(clusterMap, volume.Code.DataSlots, after, kind) {
			if canDecodeWithoutDomain(clusterMap, volume.Code.DataSlots, before, domain) {
				return errkind.Conflict.Errorf("volume %s needs its retiring shards to survive the loss of %s %s",
					volume.ID, domain.kind, domain.name)
			}
		}
	}
	return nil
}

// listDisplacedShards returns the retiring shards that stay although the current layout is complete: those that
// CheckRelease requires, and listDisplacedByRepair. It releases the shards of draining nodes first.
func listDisplacedShards(volume *volumemeta.Volume, clusterMap *cluster.Map) []volumemeta.Shard {
	if len(volume.Retiring) == 0 || clusterMap.HasTargetRank(volume) {
		return nil
	}
	originals := listDisplacedByRepair(volume, clusterMap)
	kept := filterRecoverableShards(clusterMap, volume.Retiring)
	isPermanent := func(entry volumemeta.Shard) bool { return clusterMap.Nodes[entry.Node].IsPermanent() }
	draining := slices.DeleteFunc(slices.Clone(kept), isPermanent)
	for _, candidate := range slices.Concat(draining, filterShards(kept, isPermanent)) {
		next := *volume
		next.Retiring = filterShards(kept, func(entry volumemeta.Shard) bool { return entry != candidate })
		if !slices.Contains(originals, candidate) && CheckRelease(clusterMap, volume, &next) == nil {
			kept = next.Retiring
		}
	}
	return kept
}

// filterRecoverableShards returns the intact shards whose nodes have not been removed.
func filterRecoverableShards(clusterMap *cluster.Map, shards []volumemeta.Shard) []volumemeta.Shard {
	return filterShards(shards, func(entry volumemeta.Shard) bool {
		return entry.Damage == volumemeta.Intact && clusterMap.Nodes[entry.Node].State != cluster.NodeReplaced
	})
}

// CanDecodeWithoutAnyRack reports whether shards decode every live row of a volume after the loss of any joined rack.
func CanDecodeWithoutAnyRack(clusterMap *cluster.Map, state *volumemeta.VolumeState, shards []volumemeta.Shard) bool {
	usedSlots := max(1, state.Usage.GetMaxUsedSlots())
	return len(shards) > 0 && len(listFatalDomains(clusterMap, usedSlots, shards, placement.JoinedRackDomain)) == 0
}

// listFatalDomains returns the domains of shards without which the others do not decode a row of usedSlots.
func listFatalDomains(
	clusterMap *cluster.Map, usedSlots int, shards []volumemeta.Shard, kind placement.Domain,
) (fatal []domainID) {
	shardCounts := map[domainID]int{}
	for _, entry := range shards {
		shardCounts[getDomainID(clusterMap, entry, kind)]++
	}
	tolerance := erasure.GetFaultTolerance(newPlanShards(shards), usedSlots)
	for domain, shardCount := range shardCounts {
		if shardCount > tolerance && !canDecodeWithoutDomain(clusterMap, usedSlots, shards, domain) {
			fatal = append(fatal, domain)
		}
	}
	return fatal
}

func canDecodeWithoutDomain(clusterMap *cluster.Map, usedSlots int, shards []volumemeta.Shard, domain domainID) bool {
	isOutside := func(entry volumemeta.Shard) bool { return getDomainID(clusterMap, entry, domain.kind) != domain }
	return erasure.GetFaultTolerance(newPlanShards(filterShards(shards, isOutside)), usedSlots) >= 0
}

func getDomainID(clusterMap *cluster.Map, entry volumemeta.Shard, kind placement.Domain) domainID {
	return domainID{kind, clusterMap.Nodes[entry.Node].GetPlacementNode().GetDomainName(kind)}
}
