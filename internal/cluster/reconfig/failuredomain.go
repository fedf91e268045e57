package reconfig

import (
	"fmt"
	"maps"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// CheckProfileFits fails if the permanent nodes cannot place profile, the policy of cohort, under the failure domain.
func CheckProfileFits(clusterMap *cluster.Map, cohort string, profile erasure.Profile) error {
	if clusterMap.CanPlaceProfile(profile) {
		return nil
	}
	consequence := "and so would no narrower profile"
	if fitted := clusterMap.FitProfile(profile); fitted != profile {
		consequence = "so its volumes get " + fitted.String()
	}
	return errkind.Conflict.Errorf("too few %ss: the policy %s of cohort %s would not survive the loss of a %[1]s, "+
		"%[4]s: "+
		"add %[1]ss, or lower `restripe settings --failure-domain`", clusterMap.FailureDomain, profile, cohort,
		consequence)
}

// CheckRequiredDomains fails if a policy fits fewer profiles than on the nodes of previous.
func CheckRequiredDomains(current *cluster.Map, previous *cluster.Map) error {
	for cohort := range current.CountCohortNodes() {
		profile := previous.FitProfile(current.GetPolicy(cohort).Profile)
		if previous.CanPlaceProfile(profile) && !current.CanPlaceProfile(profile) &&
			len(current.GetCohortSize(cohort).Nodes) > 0 {
			return errkind.Conflict.Errorf("new data of cohort %s, at %s, would not survive the loss of a %s: add "+
				"nodes, or convert it to a narrower profile", cohort, profile, current.FailureDomain)
		}
	}
	return nil
}

// listPolicyProfiles returns the distinct policies of the cohorts, and with includesWave those that an active wave
// replaces.
func listPolicyProfiles(current *cluster.Map, includesWave bool) []erasure.Profile {
	profiles := map[erasure.Profile]bool{}
	for cohort := range current.CountCohortNodes() {
		profiles[current.GetPolicy(cohort).Profile] = true
		if includesWave && current.Wave.HasActiveCohort(cohort) {
			profiles[current.Wave.Previous[cohort]] = true
		}
	}
	return slices.Collect(maps.Keys(profiles))
}

// getCommonDomain returns the largest domain that each of profiles attains on nodes, or NodeDomain without profiles.
func getCommonDomain(nodes []cluster.Node, profiles []erasure.Profile) placement.Domain {
	if len(profiles) == 0 {
		return placement.NodeDomain
	}
	domain := placement.RackDomain
	for _, profile := range profiles {
		domain = min(domain, cluster.GetAttainableDomain(nodes, profile))
	}
	return domain
}

// RaiseFailureDomain returns the configuration with the largest FailureDomain that every policy attains on the nodes
// that are up, unless an administrator has declined it. A node that is down may be listed on a host that it has left.
func RaiseFailureDomain(current *cluster.Map) cluster.Config {
	next := current.Config
	if next.FailureDomain == placement.RackDomain {
		return next
	}
	profiles := listPolicyProfiles(current, true)
	nodes := current.ListNodes(cluster.Node.IsPermanentStorage)
	// The cancellation of an active wave must not raise the domain that was lowered for it.
	if next.DeclinedDomain != placement.NodeDomain && !current.Wave.IsActive() {
		next.DeclinedDomain = min(next.DeclinedDomain, getCommonDomain(nodes, profiles))
	}
	nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return !node.IsUpStorage() })
	if domain := getCommonDomain(nodes, profiles); domain > max(next.DeclinedDomain, next.FailureDomain) &&
		!current.HasUncertainHosts() {
		next.FailureDomain = domain
	}
	return next
}

// PlanFailureDomain returns the configuration in which an administrator has chosen domain. It refuses a larger domain
// than the current one that would narrow a policy, because only a wave shows the cost of that conversion.
func PlanFailureDomain(current *cluster.Map, domain placement.Domain) (cluster.Config, error) {
	next := current.Config
	if domain > placement.RackDomain {
		return next, errkind.Invalid.Errorf("unknown failure domain %d", domain)
	}
	nodes := current.ListNodes(cluster.Node.IsPermanentStorage)
	for _, cohort := range slices.Sorted(maps.Keys(current.CountCohortNodes())) {
		profile := current.GetPolicy(cohort).Profile
		if domain > current.FailureDomain && cluster.GetAttainableDomain(nodes, profile) < domain {
			return next, fmt.Errorf("%w: add %ss, or first convert cohort %s to a narrower profile",
				newDomainError(nodes, domain, profile), domain, cohort)
		}
	}
	next.FailureDomain = domain
	next.DeclinedDomain = placement.NodeDomain
	next.IsPausedByUpgrade = false
	if attained := getCommonDomain(nodes, listPolicyProfiles(current, false)); attained > domain {
		next.DeclinedDomain = attained
	}
	return next, nil
}

func newDomainError(nodes []cluster.Node, domain placement.Domain, profile erasure.Profile) error {
	return errkind.Invalid.Errorf("too few %ss: %s would not survive the loss of a %[1]s; "+
		"it needs %[3]d nodes with at most %d in each %[1]s, and the usable nodes are %[5]s",
		domain, profile, profile.GetWidth(), profile.ParityCount, cluster.DescribeDomains(nodes, domain))
}

// DeriveFailureDomain returns the configuration with the FailureDomain that records formats 1 to 3 inferred for new
// volumes. They also kept a larger tolerance of single volumes, which a merge would now remove. Those exist only after
// a restore or beside a more tolerant policy, and conversions are paused in these cases.
func DeriveFailureDomain(current *cluster.Map) cluster.Config {
	next := current.Config
	nodes := current.ListNodes(cluster.Node.IsPermanentStorage)
	profiles := listPolicyProfiles(current, false)
	next.FailureDomain = max(next.FailureDomain, getCommonDomain(nodes, profiles))
	if current.Restore.Epoch > 0 {
		for _, policy := range profiles {
			profiles = append(profiles, cluster.ListWriteProfiles(policy)...)
		}
	}
	for _, profile := range profiles {
		if cluster.GetAttainableDomain(nodes, profile) > next.FailureDomain {
			setPause(&next, cluster.Pause{IsDefault: true})
			next.IsPausedByUpgrade = true
		}
	}
	return next
}
