package statusadmin

import (
	"time"

	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/ranges"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
)

// Health is the worst state that a Status has evidence of.
type Health string

// The states, from the worst to the best.
const (
	HealthOutage   Health = "outage"
	HealthDegraded Health = "degraded"
	HealthUnknown  Health = "unknown"
	HealthHealthy  Health = "healthy"
)

// Status is the state of the whole cluster. Its totals include the last known figures of the stale tablets.
type Status struct {
	// LogicalBytes and StoredBytes include deleted objects until garbage collection has freed them.
	LogicalBytes          int64            `json:"logical_bytes"`
	StoredBytes           int64            `json:"stored_bytes"`
	LogicalBytesByProfile map[string]int64 `json:"logical_bytes_by_profile"`
	// Upgrade has the releases of the nodes, and the format level.
	Upgrade *configadmin.UpgradeStatus `json:"upgrade,omitempty"`
	// FailureDomain is the kind of domain whose loss all data must survive: node, host or rack.
	FailureDomain string `json:"failure_domain,omitempty"`
	// MetadataBytes is the size of the live keys and values of all tablets, counted once per tablet.
	MetadataBytes int64 `json:"metadata_bytes"`
	// MinFaultTolerance is the number of further node losses that every object survives, metadata
	// included. It is -1 if some data is unreadable. Unless IsFaultToleranceKnown, it is the last known number.
	MinFaultTolerance            int           `json:"min_fault_tolerance"`
	LogicalBytesByFaultTolerance map[int]int64 `json:"logical_bytes_by_fault_tolerance"`
	// ColdStartTolerance is the number of metadata servers that can be absent when all others restart.
	ColdStartTolerance int `json:"cold_start_tolerance"`
	// ColdStartAdvice says which metadata servers would raise it, or is empty.
	ColdStartAdvice string `json:"cold_start_advice,omitempty"`
	// OldMetadataDiskTolerance is the number of metadata servers that can return with old disks without the loss of a
	// write.
	OldMetadataDiskTolerance int `json:"old_metadata_disk_tolerance"`
	// LogicalBytesOffPolicy is stored in a profile other than its cohorts' policy.
	LogicalBytesOffPolicy int64 `json:"logical_bytes_off_policy"`
	// LogicalBytesShared is in volumes with slots in several cohorts. LogicalBytesOverridden is the part that is
	// converted, outside any wave, to a more durable profile than the cohort with most of its slots asks for.
	LogicalBytesShared     int64 `json:"logical_bytes_shared"`
	LogicalBytesOverridden int64 `json:"logical_bytes_overridden"`
	// LogicalBytesNotRackTolerant has more chunks of a stripe in one rack than the stripe has parities.
	LogicalBytesNotRackTolerant int64 `json:"logical_bytes_not_rack_tolerant"`
	// LogicalBytesRackVulnerable would be unreadable after the loss of a rack now. It also counts the nodes that are
	// down and the damaged shards.
	LogicalBytesRackVulnerable int64 `json:"logical_bytes_rack_vulnerable"`
	// RackLoss is nil if there is no data.
	RackLoss *RackLossStatus `json:"after_rack_loss,omitempty"`
	// DownRacks are those in which every node has failed. The first of Problems, if any, then names them.
	DownRacks []string `json:"down_racks"`
	// NotRackTolerantTabletCount tablets have half of their voters, or more, in one rack.
	NotRackTolerantTabletCount int           `json:"not_rack_tolerant_tablet_count"`
	VolumeCount                int           `json:"volume_count"`
	Packing                    PackingStatus `json:"packing"`
	// Quarantine is nil except between a restore and its release.
	Quarantine *QuarantineStatus `json:"quarantine,omitempty"`
	// RepairVolumeCount volumes await repair or audit, of which BlockedRepairCount cannot proceed.
	RepairVolumeCount  int `json:"repair_volume_count"`
	BlockedRepairCount int `json:"blocked_repair_count"`
	// StaleTabletCount tablets have no current figures. The totals lack MissingTabletCount of them, and have figures of
	// the others that are up to StaleSeconds old.
	StaleTabletCount   int     `json:"stale_tablet_count"`
	MissingTabletCount int     `json:"missing_tablet_count"`
	StaleSeconds       float64 `json:"stale_seconds"`
	// UnavailableTabletCount of the stale tablets are known to refuse requests.
	UnavailableTabletCount int `json:"unavailable_tablet_count"`
	// IsFaultToleranceKnown is true if Unknowns is empty, or some data is known to be unreadable now.
	IsFaultToleranceKnown bool   `json:"fault_tolerance_known"`
	Health                Health `json:"health"`
	// IsHealthy is true if Outages and Problems are empty.
	IsHealthy bool `json:"healthy"`
	// Outages has one line for each reason why clients are refused, such as a full cluster or unreadable data.
	Outages []string `json:"outages"`
	// Problems has one line for each reason why the cluster is not known to be at full redundancy.
	Problems []string `json:"problems"`
	// Unknowns repeats those of Problems that are a lack of an answer, and no evidence of a fault.
	Unknowns []string `json:"unknowns"`
	// Warnings has one line for each failure that costs no redundancy, such as that of a sweep or a wrong clock.
	Warnings    []string       `json:"warnings"`
	ParityBasis erasure.Basis  `json:"parity_basis"`
	Nodes       []NodeStatus   `json:"nodes"`
	Cohorts     []CohortStatus `json:"cohorts"`
	Tablets     []TabletStatus `json:"tablets"`
	Ranges      RangeStatus    `json:"ranges"`
	// Outbox has the deletions and completions of moved keys that await their delivery to another tablet.
	Outbox reporting.OutboxBacklog `json:"outbox"`
	// Conversion is the latest wave, or nil.
	Conversion *waveadmin.ConversionReport `json:"conversion,omitempty"`
}

// RangeStatus describes the key ranges of the buckets, and their transfers between tablets.
type RangeStatus = ranges.Report

// PackingStatus describes packing and compaction, whose bytes are part of no wave.
type PackingStatus struct {
	// UnpackedBytes are in small rows that have yet to be packed.
	UnpackedBytes int64 `json:"unpacked_bytes"`
	// DeadBytes belong to deleted objects, and stay in packed rows until those are rewritten.
	DeadBytes int64 `json:"dead_bytes"`
	// PackedBytes and CompactedBytes are the logical bytes that have been moved since the cluster was created.
	PackedBytes    int64 `json:"packed_bytes"`
	CompactedBytes int64 `json:"compacted_bytes"`
	// MovingCount is the number of rows that are being written.
	MovingCount int `json:"moving_row_count"`
	// Failure is the error of a tablet's latest pass, if any.
	Failure string `json:"failure,omitempty"`
	// RequestFailure is only for CheckPacking.
	RequestFailure string `json:"-"`
}

// QuarantineStatus describes the data that a restore protects from garbage collection.
type QuarantineStatus struct {
	BackupTime time.Time `json:"backup_time"`
	// StoredBytes were in shard files at the restore, and unknown to the backup.
	StoredBytes int64 `json:"stored_bytes"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	Name    string   `json:"name"`
	ID      string   `json:"id"`
	Address string   `json:"address"`
	Rack    string   `json:"rack"`
	Cohort  string   `json:"cohort"`
	Roles   []string `json:"roles"`
	// Release is the version with which the node has last run.
	Release string `json:"release,omitempty"`
	// State is "up", "down", or "lost" once the node has been down for the repair delay.
	State string `json:"state"`
	// Reason is "no answer", "failed disk", "broken link" or "incompatible release" unless the node is up.
	Reason        string `json:"reason,omitempty"`
	CapacityBytes int64  `json:"capacity_bytes"`
	FreeBytes     int64  `json:"free_bytes"`
	IsDraining    bool   `json:"draining"`
	// UnconfirmedLabels is nil unless the node's configuration file has another rack or cohort than Rack and Cohort.
	UnconfirmedLabels *cluster.NodeLabels `json:"unconfirmed,omitempty"`
	// ClockSkewSeconds is how far the node's wall clock is ahead of the cluster time. It is 0 up to a difference of 5
	// seconds.
	ClockSkewSeconds float64 `json:"clock_skew_seconds,omitempty"`
	// IsLowOnMetadataSpace means that the disk of the node's tablet replicas is low on space.
	IsLowOnMetadataSpace bool `json:"low_on_metadata_space,omitempty"`
	// DiskRefusals is zero unless a disk refuses new files or writes although bytes are free.
	DiskRefusals liveness.DiskRefusals `json:"disk_refusals,omitzero"`
	// HasInvalidCertificate means that the gateway's S3 certificate has expired or is not valid yet.
	HasInvalidCertificate bool `json:"invalid_certificate,omitempty"`
	// LacksMasterKey means that the gateway's master key file cannot open the cluster's keys.
	LacksMasterKey bool `json:"lacks_master_key,omitempty"`
	// MaintenanceExpiry is zero unless the node is in maintenance.
	MaintenanceExpiry time.Time `json:"maintenance_expiry,omitzero"`
}

// CohortStatus describes one cohort.
type CohortStatus struct {
	Name      string          `json:"name"`
	Profile   erasure.Profile `json:"profile"`
	NodeCount int             `json:"node_count"`
	// FittedProfile is narrower than Profile while the failure domain requires that.
	FittedProfile erasure.Profile `json:"fitted_profile,omitzero"`
	// IsPaused means that no conversion runs in the cohort.
	IsPaused bool `json:"paused"`
}

// TabletStatus describes one Raft group. Tablet 0 is the root.
type TabletStatus struct {
	ID uint32 `json:"id"`
	// Leader and Members are node names.
	Leader  string   `json:"leader"`
	Members []string `json:"members"`
	// CurrentVoterCount is the number of voters that are up and caught up.
	CurrentVoterCount int `json:"current_voter_count"`
	// IsHealthy is true if every voter is current and no member is being replaced. A planned move does not count.
	IsHealthy bool `json:"healthy"`
	// Health is HealthUnknown if the leader or a voter is late, and no member is known to have failed.
	Health Health `json:"health"`
}
