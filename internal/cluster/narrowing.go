package cluster

import (
	"maps"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// NarrowPolicies follows a change of racks. Each cohort whose new volumes would survive the loss of a smaller failure domain than in
// previous gets the widest profile that keeps that domain, if there is one. Existing volumes are not converted. It fails for a
// cohort of the active wave, and assigns only to current.Policies.
func (current *Map) NarrowPolicies(previous *Map) error {
	policies := current.clonePolicies()
	for cohort := range current.CountCohortNodes() {
		policy := current.GetPolicy(cohort)
		domain := previous.GetRequiredDomain(policy.Profile)
		profile := current.selectTolerantProfile(ListWriteProfiles(policy.Profile), domain)
		if profile == policy.Profile {
			continue
		}
		if current.Wave.HasActiveCohort(cohort) {
			return errkind.Conflict.Errorf("cohort %s is being converted to %s, which would no longer survive the loss of a %s: cancel that, or convert it to %s",
				cohort, policy.Profile, domain, profile)
		}
		policy.Profile, policy.IsFrozen = profile, true
		policies[cohort] = policy
	}
	current.Policies = policies
	return nil
}

// ListNewCohorts returns the cohorts to which changedNodes would give their first permanent storage node.
func (current *Map) ListNewCohorts(changedNodes map[topology.NodeID]Node) (cohorts []string) {
	for id, node := range changedNodes {
		if recorded := current.Nodes[id]; node.isPermanentStorage() && (!recorded.isPermanentStorage() || recorded.Cohort != node.Cohort) {
			cohorts = append(cohorts, node.Cohort)
		}
	}
	if len(cohorts) == 0 {
		return nil
	}
	existing := current.listPermanentCohorts()
	slices.Sort(cohorts)
	return slices.DeleteFunc(slices.Compact(cohorts), func(cohort string) bool { return slices.Contains(existing, cohort) })
}

// listPermanentCohorts returns the cohorts that have a permanent storage node, by name.
func (current *Map) listPermanentCohorts() []string {
	cohorts := map[string]bool{}
	for _, node := range current.Nodes {
		if node.isPermanentStorage() {
			cohorts[node.Cohort] = true
		}
	}
	return slices.Sorted(maps.Keys(cohorts))
}

// NarrowNewCohort makes the new volumes of cohort survive the loss of each failure domain that those of a cohort of previous do,
// because it takes over a part of their writes. It reports whether it has assigned to current.Policies. A cohort of the active
// wave keeps its target. One that returns from a drain only regains its domain of DomainsBeforeDrain, and its volumes are not converted.
func (current *Map) NarrowNewCohort(cohort string, previous *Map) bool {
	policy, maxDomain := current.GetPolicy(cohort), placement.RackDomain
	isReturning := previous.CountCohortNodes()[cohort] > 0
	if isReturning {
		maxDomain = previous.DomainsBeforeDrain[cohort]
	}
	for _, other := range previous.listPermanentCohorts() {
		profile := previous.GetPolicy(other).Profile
		domain := min(maxDomain, previous.GetRequiredDomain(profile))
		policy.Profile = current.narrowProfileMinimally(policy.Profile, profile, domain)
		if ids := current.listDiscountedNodes(policy.Profile, previous, profile); len(ids) > 0 {
			policy.Profile = current.OmitNodes(ids).narrowProfileMinimally(policy.Profile, profile, min(domain, placement.HostDomain))
		}
	}
	if policy == current.GetPolicy(cohort) || current.Wave.HasActiveCohort(cohort) {
		return false
	}
	policy.IsFrozen = policy.IsFrozen || isReturning || current.isConvertedOnlyByNarrowing(cohort, policy.Profile, previous)
	current.Policies = current.clonePolicies()
	current.Policies[cohort] = policy
	return true
}

// narrowProfileMinimally is narrowProfile for an other that may be narrower than domain needs, because of the age of its cohort's disks.
func (current *Map) narrowProfileMinimally(profile, other erasure.Profile, domain placement.Domain) erasure.Profile {
	narrowed := current.narrowProfile(profile, other, domain)
	wider := slices.DeleteFunc(ListWriteProfiles(profile), func(candidate erasure.Profile) bool { return candidate.DataCount <= narrowed.DataCount })
	return current.selectTolerantProfile(append(wider, narrowed), domain)
}

// isConvertedOnlyByNarrowing reports whether the nodes that enter cohort from another one of previous all come from a policy that
// satisfies that of cohort, and some from one that does not satisfy narrowed.
func (current *Map) isConvertedOnlyByNarrowing(cohort string, narrowed erasure.Profile, previous *Map) (isConverted bool) {
	for id, node := range previous.Nodes {
		if node.Cohort == cohort || current.Nodes[id].Cohort != cohort || !node.HasRole(config.RoleStorage) {
			continue
		}
		former := previous.GetPolicy(node.Cohort).Profile
		if CombineProfiles(former, current.GetPolicy(cohort).Profile) != former || previous.isUnfrozen(node) || previous.Wave.HasActiveCohort(node.Cohort) {
			return false
		}
		isConverted = isConverted || CombineProfiles(former, narrowed) != former
	}
	return isConverted
}

// RecordDomainBeforeDrain follows the start of a drain in cohort. It reports whether it has assigned to current.DomainsBeforeDrain.
func (current *Map) RecordDomainBeforeDrain(cohort string, previous *Map) bool {
	domain := previous.GetRequiredDomain(previous.GetPolicy(cohort).Profile)
	if current.DomainsBeforeDrain[cohort] == domain {
		return false
	}
	domains := map[string]placement.Domain{}
	maps.Copy(domains, current.DomainsBeforeDrain)
	domains[cohort], current.DomainsBeforeDrain = domain, domains
	return true
}

// narrowProfile returns profile if it survives the loss of domain, and otherwise the widest one that does and is as durable as both profile and other.
func (current *Map) narrowProfile(profile, other erasure.Profile, domain placement.Domain) erasure.Profile {
	return current.selectTolerantProfile(append([]erasure.Profile{profile}, ListWriteProfiles(CombineProfiles(profile, other))...), domain)
}

// selectTolerantProfile returns the first of profiles under which new volumes survive the loss of domain, or else the first.
func (current *Map) selectTolerantProfile(profiles []erasure.Profile, domain placement.Domain) erasure.Profile {
	return profiles[max(0, slices.IndexFunc(profiles, func(profile erasure.Profile) bool { return current.GetRequiredDomain(profile) >= domain }))]
}

// CheckRequiredDomains names the first cohort whose new volumes survive the loss of a rack or a host only on the nodes of previous.
// It also fails if checkRemovalBesideSilentHosts does.
func (current *Map) CheckRequiredDomains(previous *Map) error {
	for _, cohort := range slices.Sorted(maps.Keys(current.CountCohortNodes())) {
		profile := current.GetPolicy(cohort).Profile
		if domain := previous.GetRequiredDomain(profile); current.GetRequiredDomain(profile) < domain && len(current.GetCohortSize(cohort).Nodes) > 0 {
			return errkind.Conflict.Errorf("new data of cohort %s, at %s, would not survive the loss of a %s: add nodes, or convert it to a narrower profile", cohort, profile, domain)
		}
		if err := current.checkRemovalBesideSilentHosts(profile, previous); err != nil && len(current.GetCohortSize(cohort).Nodes) > 0 {
			return err
		}
	}
	return nil
}

// UnfreezeStricterPolicy lets cohort convert the volumes of node, which is about to enter it, if they may be below its policy.
func (current *Config) UnfreezeStricterPolicy(cohort string, node Node) {
	policy, former := current.GetPolicy(cohort), current.GetPolicy(node.Cohort).Profile
	if policy.IsFrozen && (CombineProfiles(former, policy.Profile) != former || current.isUnfrozen(node)) {
		unfrozen := map[topology.NodeID]string{}
		maps.Copy(unfrozen, current.UnfrozenNodes)
		unfrozen[node.ID], current.UnfrozenNodes = cohort, unfrozen
	}
}

func (current *Config) isUnfrozen(node Node) bool {
	cohort, exists := current.UnfrozenNodes[node.ID]
	return exists && cohort == node.Cohort
}
