package cluster

import (
	"cmp"

	"restripe/internal/base/release"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/storage"
)

// ProtectionVersion orders the ProtectionRecords of one cluster.
type ProtectionVersion struct {
	RestoreEpoch volumemeta.RestoreEpoch `json:"restore_epoch"`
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
	Restrictions     RestrictionLog    `json:"restrictions,omitzero"`
	// Levels keep an incompatible binary from starting on the node's directory.
	Levels release.Levels `json:"levels"`
	// Labels are the confirmed rack and cohort of the node that stores the record.
	Labels NodeLabels `json:"labels"`
	// ShardAccessKey is that node's own key.
	ShardAccessKey storage.AccessKey `json:"shard_access_key,omitzero"`
	// Successors are those of that node. Records of one Version can differ in them. They are written at every level: a
	// release without level 5 drops them, and the node then only tells a restore of no other node.
	Successors Successors `json:"successors,omitempty"`
}

// GetProtectionRecord returns the record without the fields that differ by node.
func (current *Config) GetProtectionRecord() ProtectionRecord {
	return ProtectionRecord{
		InitializationID: current.InitializationID,
		Version:          ProtectionVersion{current.Restore.Epoch, current.ProtectionChangeCount},
		FailureDomain:    current.FailureDomain,
		DeclinedDomain:   current.DeclinedDomain,
		RevokedSerials:   current.RevokedSerials,
		Restrictions:     current.Restrictions,
		Levels:           current.GetLevels(),
	}
}

// AdoptProtectionRecords applies the newest of records to the configuration of a backup, unless the backup is newer,
// and the revocations of all. It must precede the change of Restore.Epoch.
func (current *Config) AdoptProtectionRecords(records []ProtectionRecord) {
	newest := current.GetProtectionRecord()
	// A record from before an earlier restore can have revocations that the newest lacks. Most records have the same.
	isAdded := map[SerialSet]bool{}
	for _, record := range records {
		if record.InitializationID != current.InitializationID {
			continue
		}
		if !isAdded[record.RevokedSerials] {
			isAdded[record.RevokedSerials] = true
			current.RevokedSerials = current.RevokedSerials.AddSerials(record.RevokedSerials.ListSerials()...)
		}
		if record.Version.IsAfter(newest.Version) {
			newest = record
		}
	}
	current.Restrictions = newest.Restrictions
	current.FailureDomain = newest.FailureDomain
	current.DeclinedDomain = newest.DeclinedDomain
	if required := newest.Levels.Required; required > current.GetLevels().Required {
		current.RequiredLevel = required
	}
	current.ProtectionChangeCount = newest.Version.ChangeCount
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

// GetLevels returns the cluster's format levels.
func (current *Config) GetLevels() release.Levels {
	return release.Levels{Active: current.FormatVersion, Required: max(current.FormatVersion, current.RequiredLevel)}
}
