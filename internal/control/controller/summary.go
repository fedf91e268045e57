package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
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
	// UndecodableBlockCount sums metadata.Volume.UndecodableBlocks. LogicalBytesByFaultTolerance has their bytes below 0.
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
	Converted, Remaining metadata.ConversionTotals
	// RetiringBytes is the logical size of the converted volumes of that wave that still have their old parity.
	RetiringBytes int64
	// ForcedMoveBytes and ForcedScrubBytes sum the functions of those names in package planner. They are 0 except in a preview.
	ForcedMoveBytes, ForcedScrubBytes int64
	// SpaceDemands and LinkDemands are empty except in a preview.
	SpaceDemands SpaceDemands
	LinkDemands  LinkDemands
	// The backlogs hold the volumes that the latest wave, repair, the latest scrub request and the latest
	// collection request have yet to finish.
	Conversion, Repair, Scrub, Collection Backlog
	Packing                               PackingSummary
	// PackedOldCopyBytes have been moved out of packed rows, and keep those stored. Packing.DeadBytes omits a row without live members.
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
	// ConversionByCohort holds, for each cohort of the active wave, the part of Conversion that has a shard in it, paused or
	// not. A cohort without such a volume is absent.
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
	if other.Backlog.VolumeCount > 0 && (total.Backlog.VolumeCount == 0 || other.OldestCreatedAt.Before(total.OldestCreatedAt)) {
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

func (backlog *Backlog) addVolume(id shard.VolumeID, step planner.Step) {
	if step.IsBlocked {
		backlog.AddBacklog(Backlog{VolumeCount: 1, BlockedCount: 1, Blocked: []BlockedVolume{{id.String(), step.Reason}}})
	} else {
		backlog.AddBacklog(Backlog{VolumeCount: 1, WaitReason: step.Reason})
	}
}

// AddBacklog adds the volumes of other.
func (backlog *Backlog) AddBacklog(other Backlog) {
	backlog.VolumeCount += other.VolumeCount
	backlog.BlockedCount += other.BlockedCount
	backlog.Blocked = append(backlog.Blocked, other.Blocked[:min(len(other.Blocked), maxListedVolumes-len(backlog.Blocked))]...)
	backlog.WaitReason = cmp.Or(backlog.WaitReason, other.WaitReason)
}

func newSummary() Summary {
	return Summary{
		LogicalBytesByProfile: map[string]int64{}, LogicalBytesByFaultTolerance: map[int]int64{}, SpaceDemands: SpaceDemands{},
		ConvertingCounts: map[string]int{}, ConversionByCohort: map[string]ConversionBacklog{}, LinkDemands: LinkDemands{},
	}
}

// getSummary serves GetSummary.
func (inspector *volumeInspector) getSummary(ctx context.Context, request SummaryRequest) (Summary, error) {
	summary := newSummary()
	clusterMap, err := inspector.cluster.SyncMapToVersion(ctx, request.MapVersion)
	if err != nil {
		return summary, err
	}
	if request.Preview != nil {
		clusterMap = new(*clusterMap)
		clusterMap.Config = *request.Preview
	}
	if err := waitForAllocations(ctx, inspector.leader); err != nil {
		return summary, err
	}
	if inspector.compactor.getFinishedEpoch() < cmp.Or(request.CollectionEpoch, clusterMap.CollectionEpoch) {
		summary.Collection.VolumeCount++
	}
	readTotals := func(reader tablet.Reader) (err error) {
		summary.Converted, err = metadata.GetConvertedTotals(reader, clusterMap.Wave.ID)
		return cmp.Or(err, inspector.compactor.readSummary(reader, &summary.Packing))
	}
	err = inspector.index.useView(ctx, readTotals, func(view *indexView) {
		summary.ConvertingCounts = inspector.converter.countConvertingVolumes(view, clusterMap)
		summary.Collection.AddBacklog(view.getCollectionBacklog(request.CollectionEpoch))
		view.addVolumes(&summary, inspector.index.getEnvironment(clusterMap), request.Preview != nil)
		if len(request.UpNodes) > 0 {
			summary.LogicalBytesUnreachable = view.sumUnreachableBytes(request.UpNodes)
		}
	})
	if inspector.deletions.hasPendingDeletions() {
		summary.CleanupCount = 1
	} else {
		summary.HasFailedDeletions = inspector.deletions.getFailure() != ""
	}
	return summary, err
}

// addVolumes adds every entry to summary. With isPreview, it first decides again, in environment, those that its
// configuration can affect, and adds their demands.
func (view *indexView) addVolumes(summary *Summary, environment planner.Environment, isPreview bool) {
	var affectedEntries []*indexEntry
	clusterMap := environment.Map
	isAffected := newConfigFilter(view.environment.Map.Config, clusterMap)
	for _, entry := range view.entries {
		if clusterMap.HasCancelledProfile(&entry.state.Volume) {
			summary.CancelledOpenCount++
		}
		if isPreview && isAffected(entry) {
			affectedEntries = append(affectedEntries, entry)
		} else {
			entry.addToSummary(summary)
		}
	}
	view.limiter.runBulkVisit(affectedEntries, func(entry *indexEntry) {
		preview := *entry
		preview.decideStep(environment, nil)
		preview.addToSummary(summary)
		summary.ForcedMoveBytes += planner.GetForcedMoveBytes(entry.state, environment)
		summary.ForcedScrubBytes += planner.GetForcedScrubBytes(entry.state, environment)
		summary.SpaceDemands.addVolume(clusterMap, &entry.state)
		summary.LinkDemands.addVolume(clusterMap, &entry.state, preview.summary.remaining.Minimum)
	})
}

// sumUnreachableBytes returns Summary.LogicalBytesUnreachable under a map in which exactly upNodes are up.
func (view *indexView) sumUnreachableBytes(upNodes []topology.NodeID) int64 {
	clusterMap := new(*view.environment.Map)
	clusterMap.Nodes = maps.Clone(clusterMap.Nodes)
	for id, node := range clusterMap.Nodes {
		node.State = cluster.NodeDown
		if slices.Contains(upNodes, id) {
			node.State = cluster.NodeUp
		}
		clusterMap.Nodes[id] = node
	}
	summary := newSummary()
	view.limiter.runBulkVisit(slices.Collect(maps.Values(view.entries)), func(entry *indexEntry) {
		assumed := indexEntry{state: entry.state, layout: summarizeLayout(clusterMap, entry.state)}
		assumed.addToSummary(&summary)
	})
	return summary.LogicalBytesUnreachable
}

// layoutSummary is the part of a volume's share of a Summary that no policy affects.
type layoutSummary struct {
	exposure
	rackTolerance  rackTolerance
	storedBytes    int64
	faultTolerance int
	profileName    string
	primaryCohort  string
	isRackTolerant bool
	isShared       bool
}

func summarizeLayout(clusterMap *cluster.Map, state metadata.VolumeState) *layoutSummary {
	layout := &layoutSummary{
		faultTolerance: planner.GetFaultTolerance(clusterMap, state), profileName: state.Profile.String(),
		isRackTolerant: planner.IsRackTolerant(clusterMap, &state.Volume),
	}
	layout.exposure = getExposure(clusterMap, &state, layout)
	layout.rackTolerance = getRackTolerance(clusterMap, &state)
	layout.primaryCohort, layout.isShared = planner.GetPrimaryCohort(clusterMap, &state.Volume)
	var roles []erasure.Role
	for _, entry := range state.ListCommittedShards() {
		roles = append(roles, entry.Role)
	}
	layout.storedBytes = state.Usage.GetStoredBytes(roles...)
	return layout
}

// volumeSummary is the rest of that share.
type volumeSummary struct {
	isOffPolicy, isOverridden bool
	remaining                 metadata.ConversionTotals
	retiringBytes             int64
	// createdInWaveAt is zero if the volume's data may precede the latest wave, as that of any packed volume does.
	createdInWaveAt                       time.Time
	conversion, repair, scrub, collection Backlog
	// waveCohorts are the keys of Summary.ConversionByCohort to which conversion belongs.
	waveCohorts []string
}

func summarizeVolume(clusterMap *cluster.Map, state metadata.VolumeState, layout *layoutSummary, step planner.Step) volumeSummary {
	required := clusterMap.GetPolicyProfile(state.ListSlotNodes())
	summary := volumeSummary{isOffPolicy: required != state.Profile, isOverridden: required != clusterMap.GetPolicy(layout.primaryCohort).Profile}
	summary.addBacklogs(clusterMap, state, step)
	summary.addWaveProgress(clusterMap, state, step)
	return summary
}

func (summary *volumeSummary) addBacklogs(clusterMap *cluster.Map, state metadata.VolumeState, step planner.Step) {
	isUnhealthy := func(entry metadata.Shard) bool { return !clusterMap.IsShardHealthy(entry) }
	// An audit of healthy shards only frees blocks. One follows every seal, so a cluster under writes always has some.
	isDegraded := slices.ContainsFunc(state.Shards, isUnhealthy) || step.Action == planner.Audit && slices.ContainsFunc(step.Shards, isUnhealthy)
	isRepairing := step.Class == qos.ClassRepair && !step.IsMove || state.Operation.IsRepair()
	// A conversion that retires its old parity is at full redundancy.
	if isDegraded || isRepairing || step.Action == planner.Retire && state.RetiringProfile == nil || planner.AwaitsRepairStep(state, clusterMap) {
		summary.repair.addVolume(state.ID, step.OmitBlockedConversion())
	}
	if state.Verified.Epoch < clusterMap.ScrubEpoch || state.Verified.IsPartial {
		summary.scrub.addVolume(state.ID, step.OmitBlockedConversion())
	}
	isReclaiming := slices.Contains([]planner.Action{planner.Audit, planner.Retire, planner.RetireLeaving, planner.Delete}, step.Action)
	awaitsSeal := state.CreationCollectionEpoch < clusterMap.CollectionEpoch && step.Action == planner.Seal
	if isReclaiming || state.HasFreedRows || awaitsSeal || planner.NeedsTrim(state, clusterMap) {
		// Any other blocked step yields to those of the collection.
		isBlocked := step.IsBlocked && (isReclaiming || step.Action == planner.Punch || step.Action == planner.Trim)
		summary.collection.addVolume(state.ID, planner.Step{Reason: step.Reason, IsBlocked: isBlocked})
	}
}

func (summary *volumeSummary) addWaveProgress(clusterMap *cluster.Map, state metadata.VolumeState, step planner.Step) {
	requested, isSelected := clusterMap.GetWaveProfile(&state.Volume)
	isConverting := state.Operation != nil && state.Operation.Profile != requested || state.Suspended != nil
	if !isSelected || state.Profile == requested && state.RetiringProfile == nil && !isConverting {
		return
	}
	target := clusterMap.GetTargetProfile(&state.Volume)
	switch {
	case state.Profile != target:
		summary.remaining = state.Usage.GetConversionTotals(state.Code, state.Profile, target)
	case state.RetiringProfile != nil:
		summary.retiringBytes = state.Usage.LogicalBytes
	case target != requested:
		step = planner.Step{IsBlocked: true, Reason: fmt.Sprintf("mixed cohorts: the volume also has nodes in a cohort that requires %s", target)}
	}
	summary.conversion.addVolume(state.ID, step)
	for _, entry := range state.Shards {
		if cohort := clusterMap.Nodes[entry.Node].Cohort; clusterMap.Wave.HasActiveCohort(cohort) && !slices.Contains(summary.waveCohorts, cohort) {
			summary.waveCohorts = append(summary.waveCohorts, cohort)
		}
	}
	if state.CreationWave == clusterMap.Wave.ID && state.Kind != metadata.PackedVolume && !clusterMap.IsBelowPolicy(&state.Volume) {
		summary.createdInWaveAt = state.CreatedAt
	}
}

func (summary *Summary) addConversionBacklog(backlog Backlog, oldestUnconverted time.Time) {
	total := ConversionBacklog{summary.Conversion, summary.OldestUnconverted}
	total.addBacklog(ConversionBacklog{backlog, oldestUnconverted})
	summary.Conversion, summary.OldestUnconverted = total.Backlog, total.OldestCreatedAt
}

func (summary *Summary) addCohortBacklog(cohort string, backlog ConversionBacklog) {
	total := summary.ConversionByCohort[cohort]
	total.addBacklog(backlog)
	summary.ConversionByCohort[cohort] = total
}

// addToSummary adds all but the volume's part of Summary.Collection.
func (entry *indexEntry) addToSummary(summary *Summary) {
	volume, usage := &entry.summary, entry.state.Usage
	logicalBytes := usage.LogicalBytes - usage.OldCopyBytes
	summary.VolumeCount++
	summary.UndecodableBlockCount += entry.state.UndecodableBlocks.CountBlocks()
	summary.Remaining.AddTotals(volume.remaining)
	summary.RetiringBytes += volume.retiringBytes
	summary.addConversionBacklog(volume.conversion, volume.createdInWaveAt)
	for _, cohort := range volume.waveCohorts {
		summary.addCohortBacklog(cohort, ConversionBacklog{volume.conversion, volume.createdInWaveAt})
	}
	summary.Repair.AddBacklog(volume.repair)
	summary.Scrub.AddBacklog(volume.scrub)
	summary.Packing.addSummary(PackingSummary{UnpackedBytes: usage.UnpackedBytes, DeadBytes: usage.DeadBytes})
	if entry.state.Kind == metadata.PackedVolume {
		summary.PackedOldCopyBytes += usage.OldCopyBytes
	}
	summary.StoredBytes += entry.layout.storedBytes
	if logicalBytes == 0 {
		return
	}
	summary.LogicalBytes += logicalBytes
	summary.LogicalBytesByProfile[entry.layout.profileName] += logicalBytes
	undecodableBytes := min(logicalBytes, entry.state.UndecodableBlocks.CountBlocks()*int64(entry.state.Code.DataSlots)*shard.BlockSize)
	if undecodableBytes > 0 {
		summary.LogicalBytesByFaultTolerance[min(entry.layout.faultTolerance, -1)] += undecodableBytes
	}
	if logicalBytes > undecodableBytes {
		summary.LogicalBytesByFaultTolerance[entry.layout.faultTolerance] += logicalBytes - undecodableBytes
	}
	summary.RackLoss.addVolume(entry.layout.rackTolerance, logicalBytes)
	if volume.isOffPolicy {
		summary.LogicalBytesOffPolicy += logicalBytes
	}
	if entry.layout.isUnreachable {
		summary.LogicalBytesUnreachable += logicalBytes
	}
	if entry.layout.isRackVulnerable {
		summary.LogicalBytesRackVulnerable += logicalBytes
	}
	if entry.state.HasLostRows {
		summary.LostRowVolumeCount++
	}
	if entry.layout.isShared {
		summary.LogicalBytesShared += logicalBytes
	}
	if volume.isOverridden {
		summary.LogicalBytesOverridden += logicalBytes
	}
	if !entry.layout.isRackTolerant {
		summary.LogicalBytesNotRackTolerant += logicalBytes
	}
}

// CollectSummaries adds up the summaries of all object tablets.
func CollectSummaries(ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, preview *cluster.Config) (Summary, error) {
	return RequestSummaries(ctx, client, clusterMap, SummaryRequest{MapVersion: clusterMap.Version, Preview: preview})
}

// RequestSummaries adds up the answers of all object tablets to request.
func RequestSummaries(ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, request SummaryRequest) (Summary, error) {
	total := newSummary()
	err := callTablets(ctx, client, clusterMap, GetSummary, request, total.addSummary)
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
		summary.addCohortBacklog(cohort, backlog)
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
	summary.addConversionBacklog(other.Conversion, other.OldestUnconverted)
	summary.Repair.AddBacklog(other.Repair)
	summary.Scrub.AddBacklog(other.Scrub)
	summary.Collection.AddBacklog(other.Collection)
	summary.Outbox.addBacklog(other.Outbox)
	summary.Packing.addSummary(other.Packing)
}
