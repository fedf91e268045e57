// Package reporting defines what tablets report about their volumes, the calls that sum those reports over all
// tablets, and the estimates of time and space that follow from them. Package inspector serves the calls.
package reporting

import (
	"cmp"
	"context"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fanout"
	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	// maxListedVolumes bounds the volumes that a Backlog names.
	maxListedVolumes = 20
)

// GetSummary describes the volumes of an object tablet.
const GetSummary tablet.Method[SummaryRequest, Summary] = "controller.GetSummary"

// SummaryRequest asks for a summary under a cluster map of at least MapVersion.
type SummaryRequest struct {
	MapVersion uint64
	// Preview, if not nil, replaces the map's configuration. It serves dry runs.
	Preview *cluster.Config
	// CollectionEpoch, unless 0, limits Summary.Collection to the work of that request.
	CollectionEpoch uint64
	// UpNodes, if not empty, replaces the map's set of nodes that are up for Summary.LogicalBytesUnreachable.
	UpNodes []topology.NodeID `cbor:",omitempty"`
}

// Summary adds up the volumes of one or more tablets.
type Summary struct {
	VolumeCount                                        int
	LogicalBytes, StoredBytes                          int64
	LogicalBytesByProfile                              map[string]int64
	LogicalBytesByFaultTolerance                       map[int]int64
	LogicalBytesOffPolicy, LogicalBytesNotRackTolerant int64
	// UndecodableBlockCount sums volumemeta.Volume.UndecodableBlocks. LogicalBytesByFaultTolerance has their bytes
	// below 0.
	UndecodableBlockCount int64
	// LogicalBytesShared is in volumes with slots in several cohorts. For LogicalBytesOverridden of them, another
	// cohort's policy overrides that of the primary cohort.
	LogicalBytesShared, LogicalBytesOverridden int64
	// LogicalBytesUnreachable and LogicalBytesRackVulnerable sum the volumes by their exposure.
	LogicalBytesUnreachable, LogicalBytesRackVulnerable int64
	RackLoss                                            RackLossTotals
	// LostRowVolumeCount counts the volumes with HasLostRows.
	LostRowVolumeCount int
	// Converted and Remaining divide the latest wave.
	Converted, Remaining volumemeta.ConversionTotals
	// RetiringBytes is the logical size of the converted volumes of that wave that still have their old parity.
	RetiringBytes int64
	// ForcedMoveBytes and ForcedScrubBytes sum the functions of those names in package planner. They are 0 except in a
	// preview.
	ForcedMoveBytes, ForcedScrubBytes int64
	// SpaceDemands and LinkDemands are empty except in a preview.
	SpaceDemands SpaceDemands
	LinkDemands  LinkDemands
	// The backlogs hold the volumes that the latest wave, repair, the latest scrub request and the latest
	// collection request have yet to finish.
	Conversion, Repair, Scrub, Collection Backlog
	Packing                               PackingSummary
	// DecodablePartialScrubCount is the number of volumes in Scrub that are planner.IsDecodableAfterPartialScrub. A
	// leader without level 5 reports 0.
	DecodablePartialScrubCount int `cbor:",omitempty"`
	// PackedOldCopyBytes have been moved out of packed rows, and keep those stored. Packing.DeadBytes omits a row
	// without live members.
	PackedOldCopyBytes int64
	// Outbox is zero except in a TabletReport.
	Outbox OutboxBacklog `cbor:",omitzero"`
	// CleanupCount is the number of tablets that have files to delete on nodes that are up and able to.
	CleanupCount int
	// HasFailedDeletions is true if CleanupCount omits a tablet because its remaining deletions keep failing.
	HasFailedDeletions bool
	// ConvertingCounts holds, by cohort, the number of volumes with a conversion step in flight.
	ConvertingCounts map[string]int
	// CancelledOpenCount is the number of volumes that still accept rows in the profile of a cancelled conversion.
	CancelledOpenCount int
	// ConversionByCohort holds, for each cohort of the active wave, the part of Conversion that has a shard in it,
	// paused or not. A cohort without such a volume is absent.
	ConversionByCohort map[string]ConversionBacklog
	// OldestUnconverted is the earliest creation time in the Conversion backlog. It is zero if that is empty, or has a
	// volume that precedes the wave.
	OldestUnconverted time.Time
}

// ConversionBacklog is a part of Summary.Conversion, with the Summary.OldestUnconverted of that part.
type ConversionBacklog struct {
	Backlog         Backlog
	OldestCreatedAt time.Time
}

func (total *ConversionBacklog) addBacklog(other ConversionBacklog) {
	if other.Backlog.VolumeCount > 0 && (total.Backlog.VolumeCount == 0 ||
		other.OldestCreatedAt.Before(total.OldestCreatedAt)) {
		total.OldestCreatedAt = other.OldestCreatedAt
	}
	total.Backlog.AddBacklog(other.Backlog)
}

// Backlog counts the volumes that await some work.
type Backlog struct {
	VolumeCount  int `cbor:"1,keyasint"`
	BlockedCount int `cbor:"2,keyasint"`
	// Blocked names some of the blocked volumes.
	Blocked []BlockedVolume `cbor:"3,keyasint"`
	// WaitReason says why one of the other volumes is not progressing, if any.
	WaitReason string `cbor:"4,keyasint"`
}

// BlockedVolume names a volume and the reason why it cannot proceed.
type BlockedVolume struct {
	Volume string `cbor:"1,keyasint" json:"volume"`
	Reason string `cbor:"2,keyasint" json:"reason"`
}

// IsBlocked reports whether volumes remain and all of them are blocked.
func (backlog Backlog) IsBlocked() bool {
	return backlog.VolumeCount > 0 && backlog.BlockedCount == backlog.VolumeCount
}

// AddVolume adds one volume.
func (backlog *Backlog) AddVolume(id shard.VolumeID, step planner.Step) {
	var reason string
	if step.Err != nil {
		reason = step.Err.Error()
	}
	if step.IsBlocked {
		backlog.AddBacklog(Backlog{VolumeCount: 1, BlockedCount: 1, Blocked: []BlockedVolume{{id.String(), reason}}})
	} else {
		backlog.AddBacklog(Backlog{VolumeCount: 1, WaitReason: reason})
	}
}

// AddBacklog adds the volumes of other.
func (backlog *Backlog) AddBacklog(other Backlog) {
	backlog.VolumeCount += other.VolumeCount
	backlog.BlockedCount += other.BlockedCount
	backlog.Blocked = append(backlog.Blocked,
		other.Blocked[:min(len(other.Blocked), maxListedVolumes-len(backlog.Blocked))]...)
	backlog.WaitReason = cmp.Or(backlog.WaitReason, other.WaitReason)
}

// NewSummary returns the summary of no volume.
func NewSummary() Summary {
	return Summary{
		LogicalBytesByProfile: map[string]int64{}, LogicalBytesByFaultTolerance: map[int]int64{},
		SpaceDemands:     SpaceDemands{},
		ConvertingCounts: map[string]int{}, ConversionByCohort: map[string]ConversionBacklog{},
		LinkDemands: LinkDemands{},
	}
}

// AddConversionBacklog adds to Conversion and OldestUnconverted.
func (summary *Summary) AddConversionBacklog(backlog Backlog, oldestUnconverted time.Time) {
	total := ConversionBacklog{summary.Conversion, summary.OldestUnconverted}
	total.addBacklog(ConversionBacklog{backlog, oldestUnconverted})
	summary.Conversion, summary.OldestUnconverted = total.Backlog, total.OldestCreatedAt
}

// AddCohortBacklog adds to ConversionByCohort.
func (summary *Summary) AddCohortBacklog(cohort string, backlog ConversionBacklog) {
	total := summary.ConversionByCohort[cohort]
	total.addBacklog(backlog)
	summary.ConversionByCohort[cohort] = total
}

// CollectSummaries adds up the summaries of all object tablets.
func CollectSummaries(
	ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, preview *cluster.Config,
) (Summary, error) {
	return RequestSummaries(ctx, client, clusterMap, SummaryRequest{MapVersion: clusterMap.Version, Preview: preview})
}

// RequestSummaries adds up the answers of all object tablets to request.
func RequestSummaries(
	ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, request SummaryRequest,
) (Summary, error) {
	total := NewSummary()
	err := fanout.CallTablets(ctx, client, clusterMap, GetSummary, request, total.addSummary)
	return total, err
}

func (summary *Summary) addSummary(other Summary) {
	summary.VolumeCount += other.VolumeCount
	summary.UndecodableBlockCount += other.UndecodableBlockCount
	summary.LogicalBytes += other.LogicalBytes
	summary.StoredBytes += other.StoredBytes
	summary.LogicalBytesOffPolicy += other.LogicalBytesOffPolicy
	summary.LogicalBytesNotRackTolerant += other.LogicalBytesNotRackTolerant
	summary.LogicalBytesUnreachable += other.LogicalBytesUnreachable
	summary.LogicalBytesRackVulnerable += other.LogicalBytesRackVulnerable
	summary.RackLoss.AddTotals(other.RackLoss)
	summary.LostRowVolumeCount += other.LostRowVolumeCount
	summary.LogicalBytesShared += other.LogicalBytesShared
	summary.LogicalBytesOverridden += other.LogicalBytesOverridden
	summary.ForcedMoveBytes += other.ForcedMoveBytes
	summary.ForcedScrubBytes += other.ForcedScrubBytes
	summary.PackedOldCopyBytes += other.PackedOldCopyBytes
	summary.CleanupCount += other.CleanupCount
	summary.HasFailedDeletions = summary.HasFailedDeletions || other.HasFailedDeletions
	summary.CancelledOpenCount += other.CancelledOpenCount
	for cohort, backlog := range other.ConversionByCohort {
		summary.AddCohortBacklog(cohort, backlog)
	}
	for cohort, volumeCount := range other.ConvertingCounts {
		summary.ConvertingCounts[cohort] += volumeCount
	}
	for node, demand := range other.LinkDemands {
		summary.LinkDemands.addDemand(node, demand)
	}
	for node, demand := range other.SpaceDemands {
		summary.SpaceDemands.addDemand(node, demand)
	}
	for profile, byteCount := range other.LogicalBytesByProfile {
		summary.LogicalBytesByProfile[profile] += byteCount
	}
	for tolerance, byteCount := range other.LogicalBytesByFaultTolerance {
		summary.LogicalBytesByFaultTolerance[tolerance] += byteCount
	}
	summary.Converted.AddTotals(other.Converted)
	summary.Remaining.AddTotals(other.Remaining)
	summary.RetiringBytes += other.RetiringBytes
	summary.AddConversionBacklog(other.Conversion, other.OldestUnconverted)
	summary.Repair.AddBacklog(other.Repair)
	summary.Scrub.AddBacklog(other.Scrub)
	summary.DecodablePartialScrubCount += other.DecodablePartialScrubCount
	summary.Collection.AddBacklog(other.Collection)
	summary.Outbox.addBacklog(other.Outbox)
	summary.Packing.AddSummary(other.Packing)
}

// PackingSummary describes the moves of one or more tablets. No part of it belongs to a wave.
type PackingSummary struct {
	// UnpackedBytes are in small rows. DeadBytes were deleted from packed rows that are still stored.
	UnpackedBytes, DeadBytes int64
	// PackedBytes have been moved out of small rows, and CompactedBytes out of other rows, since the cluster was
	// created.
	PackedBytes, CompactedBytes int64
	// MovingCount is the number of rows that are being built.
	MovingCount int
	// Failure is the error of a tablet's latest pass, if there is one.
	Failure string
	// RequestFailure is the error with which a tablet has given up the moves of the latest `gc`. No background pass
	// changes it.
	RequestFailure string
}

// AddSummary adds the totals of other.
func (summary *PackingSummary) AddSummary(other PackingSummary) {
	summary.UnpackedBytes += other.UnpackedBytes
	summary.DeadBytes += other.DeadBytes
	summary.PackedBytes += other.PackedBytes
	summary.CompactedBytes += other.CompactedBytes
	summary.MovingCount += other.MovingCount
	summary.Failure = max(summary.Failure, other.Failure)
	summary.RequestFailure = max(summary.RequestFailure, other.RequestFailure)
}

// OutboxBacklog describes the messages that the latest delivery of one or more tablets has left.
type OutboxBacklog struct {
	// MessageCount includes up to maxCountedMessages of each tablet.
	MessageCount int `cbor:"1,keyasint,omitempty" json:"message_count"`
	// Reason is the error of one such delivery.
	Reason string `cbor:"2,keyasint,omitempty" json:"reason,omitempty"`
}

func (backlog *OutboxBacklog) addBacklog(other OutboxBacklog) {
	backlog.MessageCount += other.MessageCount
	backlog.Reason = cmp.Or(backlog.Reason, other.Reason)
}
