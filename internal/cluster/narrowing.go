package cluster

import (
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
)

// NarrowPolicies follows a change of racks. Each cohort whose new volumes would survive the loss of a smaller failure domain than in
// previous gets the widest profile that keeps that domain, if there is one. Existing volumes are not converted. It fails for a
// cohort of the active wave, and assigns only to current.Policies.
func (current *Map) NarrowPolicies(previous *Map) error {
	policies := current.clonePolicies()
	for cohort := range current.CountCohortNodes() {
		policy := current.GetPolicy(cohort)
		domain, profiles := previous.GetRequiredDomain(policy.Profile), ListWriteProfiles(policy.Profile)
		index := slices.IndexFunc(profiles, func(profile erasure.Profile) bool { return current.GetRequiredDomain(profile) >= domain })
		if index <= 0 {
			continue
		}
		if current.Wave.HasActiveCohort(cohort) {
			return errkind.Conflict.Errorf("cohort %s is being converted to %s, which would no longer survive the loss of a %s: cancel that, or convert it to %s",
				cohort, policy.Profile, domain, profiles[index])
		}
		policy.Profile, policy.IsFrozen = profiles[index], true
		policies[cohort] = policy
	}
	current.Policies = policies
	return nil
}
