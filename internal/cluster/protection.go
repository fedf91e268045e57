package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// ProtectionVersion orders the ProtectionRecords of one cluster.
type ProtectionVersion struct {
	RestoreEpoch metadata.RestoreEpoch `json:"restore_epoch"`
	// ChangeCount is Config.ProtectionChangeCount.
	ChangeCount uint64 `json:"change_count"`
}

// IsAfter reports whether version is newer than other.
func (version ProtectionVersion) IsAfter(other ProtectionVersion) bool {
	epochOrder := cmp.Compare(version.RestoreEpoch, other.RestoreEpoch)
	return cmp.Or(epochOrder, cmp.Compare(version.ChangeCount, other.ChangeCount)) > 0
}

// ProtectionRecord is the part of the map that each node stores, so that a restore of an older backup cannot revert it.
type ProtectionRecord struct {
	InitializationID InitializationID  `json:"initialization_id"`
	Version          ProtectionVersion `json:"version"`
	FailureDomain    placement.Domain  `json:"failure_domain"`
	DeclinedDomain   placement.Domain  `json:"declined_domain"`
	RevokedSerials   SerialSet         `json:"revoked_serials,omitempty"`
	// Levels keep an incompatible binary from starting on the node's directory.
	Levels release.Levels `json:"levels"`
	// Labels are the confirmed rack and cohort of the node that stores the record.
	Labels NodeLabels `json:"labels"`
}

// GetProtectionRecord returns the record without Labels.
func (current *Config) GetProtectionRecord() ProtectionRecord {
	return ProtectionRecord{
		InitializationID: current.InitializationID,
		Version:          ProtectionVersion{current.Restore.Epoch, current.ProtectionChangeCount},
		FailureDomain:    current.FailureDomain,
		DeclinedDomain:   current.DeclinedDomain,
		RevokedSerials:   current.RevokedSerials,
		Levels:           current.GetLevels(),
	}
}

// AdoptProtectionRecords applies the newest of records to the configuration of a backup, unless the backup is newer.
// It must precede the change of Restore.Epoch.
func (current *Config) AdoptProtectionRecords(records []ProtectionRecord) {
	newest := current.GetProtectionRecord()
	for _, record := range records {
		if record.InitializationID == current.InitializationID && record.Version.IsAfter(newest.Version) {
			newest = record
		}
	}
	current.FailureDomain = newest.FailureDomain
	current.DeclinedDomain = newest.DeclinedDomain
	current.RevokedSerials = current.RevokedSerials.AddSerials(newest.RevokedSerials.ListSerials()...)
	if required := newest.Levels.Required; required > current.GetLevels().Required {
		current.RequiredLevel = required
	}
	current.ProtectionChangeCount = newest.Version.ChangeCount
}

// listPolicyProfiles returns the distinct policies of the cohorts, and with includesWave those that an active wave replaces.
func (current *Map) listPolicyProfiles(includesWave bool) []erasure.Profile {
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
func getCommonDomain(nodes []Node, profiles []erasure.Profile) placement.Domain {
	if len(profiles) == 0 {
		return placement.NodeDomain
	}
	domain := placement.RackDomain
	for _, profile := range profiles {
		domain = min(domain, GetAttainableDomain(nodes, profile))
	}
	return domain
}

// RaiseFailureDomain returns the configuration with the largest FailureDomain that every policy attains on the nodes
// that are up, unless an administrator has declined it. A node that is down may be listed on a host that it has left.
func (current *Map) RaiseFailureDomain() Config {
	next := current.Config
	if next.FailureDomain == placement.RackDomain {
		return next
	}
	profiles := current.listPolicyProfiles(true)
	nodes := current.ListNodes(Node.isPermanentStorage)
	// The cancellation of an active wave must not raise the domain that was lowered for it.
	if next.DeclinedDomain != placement.NodeDomain && !current.Wave.IsActive() {
		next.DeclinedDomain = min(next.DeclinedDomain, getCommonDomain(nodes, profiles))
	}
	nodes = slices.DeleteFunc(nodes, func(node Node) bool { return !node.IsUpStorage() })
	if domain := getCommonDomain(nodes, profiles); domain > next.DeclinedDomain {
		next.FailureDomain = max(next.FailureDomain, domain)
	}
	return next
}

// PlanFailureDomain returns the configuration in which an administrator has chosen domain. It refuses a larger domain
// than the current one that would narrow a policy, because only a wave shows the cost of that conversion.
func (current *Map) PlanFailureDomain(domain placement.Domain) (Config, error) {
	next := current.Config
	if domain > placement.RackDomain {
		return next, errkind.Invalid.Errorf("unknown failure domain %d", domain)
	}
	nodes := current.ListNodes(Node.isPermanentStorage)
	for _, cohort := range slices.Sorted(maps.Keys(current.CountCohortNodes())) {
		profile := current.GetPolicy(cohort).Profile
		if domain > current.FailureDomain && GetAttainableDomain(nodes, profile) < domain {
			return next, fmt.Errorf("%w: add %ss, or first convert cohort %s to a narrower profile",
				newDomainError(nodes, domain, profile), domain, cohort)
		}
	}
	next.FailureDomain = domain
	next.DeclinedDomain = placement.NodeDomain
	next.IsPausedByUpgrade = false
	if attained := getCommonDomain(nodes, current.listPolicyProfiles(false)); attained > domain {
		next.DeclinedDomain = attained
	}
	return next, nil
}

// validateWaveDomain refuses a profile that violates FailureDomain. Lost nodes may return or be removed, so the
// profile must also be as tolerant without them as the present policies of the request's cohorts.
func (current *Map) validateWaveDomain(request WaveRequest) error {
	nodes, domain := current.ListNodes(Node.isPermanentStorage), current.FailureDomain
	if current.CanPlaceProfile(request.Profile) {
		nodes, domain = current.ListNodes(Node.IsRemainingStorage), placement.NodeDomain
		for cohort := range current.CountCohortNodes() {
			if len(request.Cohorts) == 0 || slices.Contains(request.Cohorts, cohort) {
				domain = max(domain, GetAttainableDomain(nodes, current.GetPolicy(cohort).Profile))
			}
		}
		domain = min(domain, current.FailureDomain)
	}
	if attained := GetAttainableDomain(nodes, request.Profile); attained < domain {
		return fmt.Errorf("%w: add %ss, or accept that with `restripe settings --failure-domain %s`",
			newDomainError(nodes, domain, request.Profile), domain, attained)
	}
	return nil
}

func newDomainError(nodes []Node, domain placement.Domain, profile erasure.Profile) error {
	return errkind.Invalid.Errorf("too few %ss: %s would not survive the loss of a %[1]s; "+
		"it needs %[3]d nodes with at most %d in each %[1]s, and the usable nodes are %[5]s",
		domain, profile, profile.GetWidth(), profile.ParityCount, DescribeDomains(nodes, domain))
}

// DeriveFailureDomain returns the configuration with the FailureDomain that records formats 1 to 3 inferred for new
// volumes. They also kept a larger tolerance of single volumes, which a merge would now remove. Those exist only after
// a restore or beside a more tolerant policy, and conversions are paused in these cases.
func (current *Map) DeriveFailureDomain() Config {
	next := current.Config
	nodes := current.ListNodes(Node.isPermanentStorage)
	profiles := current.listPolicyProfiles(false)
	next.FailureDomain = max(next.FailureDomain, getCommonDomain(nodes, profiles))
	if current.Restore.Epoch > 0 {
		for _, policy := range profiles {
			profiles = append(profiles, ListWriteProfiles(policy)...)
		}
	}
	for _, profile := range profiles {
		if GetAttainableDomain(nodes, profile) > next.FailureDomain {
			next.setPause(Pause{IsDefault: true})
			next.IsPausedByUpgrade = true
		}
	}
	return next
}

// ListFittedProfiles returns the FitProfile of each cohort for which it differs from the policy.
func (current *Map) ListFittedProfiles() map[string]erasure.Profile {
	profiles := map[string]erasure.Profile{}
	for cohort := range current.CountCohortNodes() {
		policy := current.GetPolicy(cohort).Profile
		if fitted := current.FitProfile(policy); fitted != policy {
			profiles[cohort] = fitted
		}
	}
	return profiles
}
