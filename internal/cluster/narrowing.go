package cluster

import (
	"maps"
	"slices"

	"restripe/internal/base/errkind"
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

// selectTolerantProfile returns the first of profiles under which new volumes survive the loss of domain, or else the first.
func (current *Map) selectTolerantProfile(profiles []erasure.Profile, domain placement.Domain) erasure.Profile {
	return profiles[max(0, slices.IndexFunc(profiles, func(profile erasure.Profile) bool { return current.GetRequiredDomain(profile) >= domain }))]
}

// CheckRequiredDomains names the first cohort whose new volumes survive the loss of a rack or a host only on the nodes of previous.
func (current *Map) CheckRequiredDomains(previous *Map) error {
	for _, cohort := range slices.Sorted(maps.Keys(current.CountCohortNodes())) {
		profile := current.GetPolicy(cohort).Profile
		if domain := previous.GetRequiredDomain(profile); current.GetRequiredDomain(profile) < domain && len(current.GetCohortSize(cohort).Nodes) > 0 {
			return errkind.Conflict.Errorf("new data of cohort %s, at %s, would not survive the loss of a %s: add nodes, or convert it to a narrower profile", cohort, profile, domain)
		}
	}
	return nil
}

// UnfreezeStricterPolicy lets cohort convert its volumes again if those of a node from formerCohort are below its policy.
func (current *Config) UnfreezeStricterPolicy(cohort, formerCohort string) {
	policy, former := current.GetPolicy(cohort), current.GetPolicy(formerCohort).Profile
	if policy.IsFrozen && CombineProfiles(former, policy.Profile) != former {
		policy.IsFrozen, current.Policies = false, current.clonePolicies()
		current.Policies[cohort] = policy
	}
}
