package statemachine

import (
	"cmp"
	"maps"
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// SourceTolerance is what the destination of a move must preserve of a source volume.
type SourceTolerance struct {
	// Domain is the largest failure domain whose loss the source survives by the recorded racks, and ReportedDomain by the
	// reported ones. The latter is NodeDomain unless a rack is disputed.
	Domain, ReportedDomain placement.Domain
	// Profile provides those domains. It differs from the volume's if they depend on held parity or on a repeated split.
	Profile erasure.Profile
	// BlocksMerge is true if the source is rack or host tolerant only because a restore or a cancelled wave keeps its policy from applying,
	// or if the policy of another cohort would end the tolerance that its own provides.
	BlocksMerge bool
	// KeepsProfile is true if the source regains such a tolerance only with another rack or host, so no domain can select its
	// destination's profile. It implies BlocksMerge.
	KeepsProfile bool
}

// GetSourceTolerance counts the retiring shards that the volume's tolerance depends on, and a split that is to be repeated.
func GetSourceTolerance(clusterMap *cluster.Map, state *metadata.VolumeState) (tolerance SourceTolerance) {
	d := decision{Environment: Environment{Map: clusterMap}, VolumeState: *state}
	tolerance.Domain, tolerance.Profile = d.getProtectedDomain()
	policy, isRestored := clusterMap.GetPolicyProfile(state.ListSlotNodes()), clusterMap.Restore.Epoch > 0
	isExempt := d.isExemptFromPolicy() || d.keepsRestoredHostTolerance(policy) ||
		isRestored && (d.hasRestoredSplitParity() || d.hasUndoneSplit(policy))
	tolerance.BlocksMerge = isExempt && tolerance.Domain > clusterMap.GetRequiredDomain(policy)
	// A repair during an outage leaves the layout less tolerant than its profile and its policy are on the permanent nodes.
	profileDomain := min(clusterMap.GetRequiredDomain(d.Profile), clusterMap.GetRequiredDomain(policy))
	awaitsDomain := tolerance.Domain < profileDomain && d.hasLessTolerantCohort(policy, profileDomain)
	if !tolerance.BlocksMerge && (d.getExemptDomain() != placement.NodeDomain || awaitsDomain) {
		tolerance.BlocksMerge, tolerance.KeepsProfile = true, true
	}
	tolerance.BlocksMerge = tolerance.BlocksMerge || d.hasLessTolerantCohort(policy, tolerance.Domain)
	if !isRestored {
		return tolerance
	}
	if d.Map = clusterMap.ApplyReportedRacks(); d.Map != nil {
		domain, profile := d.getProtectedDomain()
		tolerance.ReportedDomain, tolerance.Profile = domain, cluster.CombineProfiles(tolerance.Profile, profile)
	}
	return tolerance
}

// hasLessTolerantCohort reports whether a cohort's policy tolerates a smaller domain than both policy and sourceDomain. It is false
// while an active wave selects such a cohort, because a destination that refuses its merge would keep that wave from finishing.
func (d *decision) hasLessTolerantCohort(policy erasure.Profile, sourceDomain placement.Domain) (isFound bool) {
	for cohort := range d.Map.CountCohortNodes() {
		other := d.Map.GetPolicy(cohort).Profile
		if lowersTolerance(policy, other) && d.Map.GetRequiredDomain(other) < min(sourceDomain, d.Map.GetRequiredDomain(policy)) {
			if d.Map.Wave.HasActiveCohort(cohort) {
				return false
			}
			isFound = true
		}
	}
	return isFound
}

// getProtectedDomain exceeds the domain of the current layout only if the permanent nodes allow a new volume to match it, because
// deleted bytes could otherwise never be removed.
func (d *decision) getProtectedDomain() (placement.Domain, erasure.Profile) {
	layoutDomain := d.Map.GetToleratedDomain(&d.Volume)
	for _, domain := range sharedDomains {
		var profile erasure.Profile
		switch {
		case domain <= layoutDomain:
			continue
		case len(d.Retiring) > 0 && (d.needsRetiringShards(domain) || d.needsRepeatedSplit(domain)):
			profile = cluster.CombineProfiles(d.Profile, *cmp.Or(d.RetiringProfile, &d.Profile))
		case d.mayHaveLostSplitParity(domain):
			profile = d.Map.Restore.UndoneSplit.To
		case d.getExemptDomain() >= domain, domain == placement.RackDomain && d.hasDisplacedRackTolerance():
			profile = d.Profile
		default:
			continue
		}
		if d.Map.GetRequiredDomain(profile) >= domain {
			return domain, profile
		}
	}
	return layoutDomain, d.Profile
}

// keepsRestoredHostTolerance reports whether the volume must not give up host tolerance for profile. That holds for the destination
// of a move with SourceTolerance.BlocksMerge, and for a packed volume that a restore has recovered: each can be narrower than its
// policy without IsNarrowed. A later wave of one of its cohorts overrides it.
func (d *decision) keepsRestoredHostTolerance(profile erasure.Profile) bool {
	isInActiveWave := func(entry metadata.Shard) bool { return d.Map.Wave.HasActiveCohort(d.Map.Nodes[entry.Node].Cohort) }
	return d.Kind == metadata.PackedVolume && !d.IsNarrowed && lowersTolerance(d.Profile, profile) &&
		(d.CreationWave == d.Map.Wave.ID || !d.ContainsShard(isInActiveWave)) && (d.Map.Restore.Epoch > 0 || d.mayBeCopyFromCancelledSplit(profile))
}

// mayBeCopyFromCancelledSplit reports whether some cohort has the frozen policy of a cancelled split, or a policy that tolerates a
// larger domain than profile, as it has once that split is repeated. A move can place its destination in any other cohort.
// Like getProfileDomain, it counts one further rack or host for a narrower policy.
func (d *decision) mayBeCopyFromCancelledSplit(profile erasure.Profile) bool {
	policies := slices.Collect(maps.Values(d.Map.Policies))
	for cohort := range d.Map.CountCohortNodes() {
		if _, exists := d.Map.Policies[cohort]; !exists {
			policies = append(policies, d.Map.GetPolicy(cohort))
		}
	}
	targetDomain := d.Map.GetRequiredDomain(profile)
	for _, policy := range policies {
		if policy.IsFrozen && lowersTolerance(d.Profile, policy.Profile) || d.Map.GetRequiredDomain(policy.Profile) > targetDomain ||
			lowersTolerance(policy.Profile, profile) && d.Map.GetDomainWithAddedRack(policy.Profile) > targetDomain {
			return true
		}
	}
	return false
}

// isExemptFromPolicy reports whether a cancelled wave keeps the volume from being converted to its policy.
func (d *decision) isExemptFromPolicy() bool {
	return d.Map.GetTargetProfile(&d.Volume) != d.Map.GetPolicyProfile(d.ListSlotNodes())
}

// getExemptDomain returns getProfileDomain for the policy, if a cancelled wave or a restore exempts the volume from it.
func (d *decision) getExemptDomain() placement.Domain {
	policy := d.Map.GetPolicyProfile(d.ListSlotNodes())
	if d.isExemptFromPolicy() && lowersTolerance(d.Profile, policy) {
		return d.getProfileDomain(policy)
	}
	return d.getRestoredDomain(policy)
}

// getRestoredDomain returns getProfileDomain for a volume with keepsRestoredHostTolerance, and NodeDomain for any other.
func (d *decision) getRestoredDomain(target erasure.Profile) placement.Domain {
	if d.keepsRestoredHostTolerance(target) {
		return d.getProfileDomain(target)
	}
	return placement.NodeDomain
}

// getProfileDomain returns the domain that the permanent nodes allow the volume to tolerate at its profile and not at target, or else
// NodeDomain. It ignores the slots, because a repair during an outage gives that tolerance up. It counts one further rack or host
// for the volume's profile, because a dead one can be removed before its replacement has joined.
func (d *decision) getProfileDomain(target erasure.Profile) placement.Domain {
	targetDomain := d.Map.GetRequiredDomain(target)
	if targetDomain == placement.RackDomain {
		return placement.NodeDomain
	}
	for _, getDomain := range []func(erasure.Profile) placement.Domain{d.Map.GetRequiredDomain, d.Map.GetDomainWithAddedRack} {
		if domain := getDomain(d.Profile); domain > targetDomain {
			return domain
		}
	}
	return placement.NodeDomain
}
