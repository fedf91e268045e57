package volumeindex

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// AddVolumes adds every entry to summary. With isPreview, it instead returns copies of those that the configuration of
// clusterMap can affect, for AddPreview.
func (view *View) AddVolumes(
	summary *reporting.Summary, clusterMap *cluster.Map, isPreview bool,
) (affectedEntries []*Entry) {
	isAffected := newConfigFilter(view.Environment.Map.Config, clusterMap)
	for _, entry := range view.Entries {
		if clusterMap.HasCancelledProfile(&entry.State.Volume) {
			summary.CancelledOpenCount++
		}
		if isPreview && isAffected(entry) {
			affectedEntries = append(affectedEntries, new(*entry))
		} else {
			entry.addToSummary(summary)
		}
	}
	return affectedEntries
}

// AddPreview decides the copy of an entry again in environment, and adds it and its demands to summary.
func (entry *Entry) AddPreview(summary *reporting.Summary, environment planner.Environment) {
	entry.decideStep(environment, nil)
	entry.addToSummary(summary)
	summary.ForcedMoveBytes += planner.GetForcedMoveBytes(entry.State, environment)
	summary.ForcedScrubBytes += planner.GetForcedScrubBytes(entry.State, environment)
	summary.SpaceDemands.AddVolume(environment.Map, &entry.State)
	summary.LinkDemands.AddVolume(environment.Map, &entry.State, entry.summary.remaining.Minimum)
}

// SumUnreachableBytes returns Summary.LogicalBytesUnreachable under a map in which exactly upNodes are up.
func (view *View) SumUnreachableBytes(upNodes []topology.NodeID) int64 {
	clusterMap := new(*view.Environment.Map)
	clusterMap.Nodes = maps.Clone(clusterMap.Nodes)
	for id, node := range clusterMap.Nodes {
		node.State = cluster.NodeDown
		if slices.Contains(upNodes, id) {
			node.State = cluster.NodeUp
		}
		clusterMap.Nodes[id] = node
	}
	summary := reporting.NewSummary()
	view.limiter.runBulkVisit(slices.Collect(maps.Values(view.Entries)), func(entry *Entry) {
		assumed := Entry{State: entry.State, layout: summarizeLayout(clusterMap, entry.State)}
		assumed.addToSummary(&summary)
	})
	return summary.LogicalBytesUnreachable
}

// layoutSummary is the part of a volume's share of a Summary that no policy affects.
type layoutSummary struct {
	exposure
	rackTolerance  reporting.RackTolerance
	storedBytes    int64
	faultTolerance int
	profileName    string
	primaryCohort  string
	isRackTolerant bool
	isShared       bool
}

func summarizeLayout(clusterMap *cluster.Map, state volumemeta.VolumeState) *layoutSummary {
	layout := &layoutSummary{
		faultTolerance: planner.GetFaultTolerance(clusterMap, state), profileName: state.Profile.String(),
		isRackTolerant: planner.IsRackTolerant(clusterMap, &state.Volume),
	}
	layout.exposure = getExposure(clusterMap, &state, layout)
	layout.rackTolerance = reporting.GetRackTolerance(clusterMap, &state)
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
	remaining                 volumemeta.ConversionTotals
	retiringBytes             int64
	// createdInWaveAt is zero if the volume's data may precede the latest wave, as that of any packed volume does.
	createdInWaveAt                       time.Time
	conversion, repair, scrub, collection reporting.Backlog
	isDecodableAfterPartialScrub          bool
	// waveCohorts are the keys of Summary.ConversionByCohort to which conversion belongs.
	waveCohorts []string
}

func summarizeVolume(
	clusterMap *cluster.Map, state volumemeta.VolumeState, layout *layoutSummary, step planner.Step,
) volumeSummary {
	required := clusterMap.GetPolicyProfile(state.ListSlotNodes())
	summary := volumeSummary{
		isOffPolicy:  required != state.Profile,
		isOverridden: required != clusterMap.GetPolicy(layout.primaryCohort).Profile,
	}
	summary.addBacklogs(clusterMap, state, step)
	summary.addWaveProgress(clusterMap, state, step)
	return summary
}

func (summary *volumeSummary) addBacklogs(clusterMap *cluster.Map, state volumemeta.VolumeState, step planner.Step) {
	isUnhealthy := func(entry volumemeta.Shard) bool { return !clusterMap.IsShardHealthy(entry) }
	// An audit of healthy shards only frees blocks. One follows every seal, so a cluster under writes always has some.
	isDegraded := slices.ContainsFunc(state.Shards, isUnhealthy) ||
		step.Action == planner.Audit && slices.ContainsFunc(step.Shards, isUnhealthy)
	isRepairing := step.Class == qos.ClassRepair && !step.IsMove || state.Operation.IsRepair()
	// A conversion that retires its old parity is at full redundancy.
	if isDegraded || isRepairing || step.Action == planner.Retire && state.RetiringProfile == nil ||
		planner.AwaitsRepairStep(state, clusterMap) {
		summary.repair.AddVolume(state.ID, step.OmitBlockedConversion())
	} else if !clusterMap.HasTargetRank(&state.Volume) && !clusterMap.NeedsLostNodes(state.Profile) {
		summary.repair.AddVolume(state.ID, describeUnprotectedVolume(clusterMap, state.Profile, step))
	}
	if state.Verified.Epoch < clusterMap.ScrubEpoch || state.Verified.IsPartial {
		summary.scrub.AddVolume(state.ID, step.OmitBlockedConversion())
		summary.isDecodableAfterPartialScrub = planner.IsDecodableAfterPartialScrub(state, clusterMap)
	}
	isReclaiming := slices.Contains([]planner.Action{planner.Audit, planner.Retire, planner.RetireLeaving,
		planner.Delete}, step.Action)
	awaitsSeal := state.CreationCollectionEpoch < clusterMap.CollectionEpoch && step.Action == planner.Seal
	if isReclaiming || state.HasFreedRows || awaitsSeal || planner.NeedsTrim(state, clusterMap) {
		// Any other blocked step yields to those of the collection.
		isBlocked := step.IsBlocked && (isReclaiming || step.Action == planner.Punch || step.Action == planner.Trim)
		summary.collection.AddVolume(state.ID, planner.Step{Err: step.Err, IsBlocked: isBlocked})
	}
}

// describeUnprotectedVolume returns the entry in Summary.Repair of a volume that does not survive the failure domain,
// and that no relocation can help now. step is its next step.
func describeUnprotectedVolume(clusterMap *cluster.Map, profile erasure.Profile, step planner.Step) planner.Step {
	err := fmt.Errorf("its %s layout would not survive the loss of a %s", profile, clusterMap.FailureDomain)
	if step.Err != nil {
		err = fmt.Errorf("%w: %w", err, step.Err)
	} else if step.IsIdle() {
		err = fmt.Errorf("%w: too few %ss have nodes in service with free space", err, clusterMap.FailureDomain)
	}
	return planner.Step{Err: err, IsBlocked: step.IsBlocked || step.Action == planner.Wait}
}

func (summary *volumeSummary) addWaveProgress(
	clusterMap *cluster.Map, state volumemeta.VolumeState, step planner.Step,
) {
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
		err := fmt.Errorf("mixed cohorts: the volume also has nodes in a cohort that requires %s", target)
		step = planner.Step{Err: err, IsBlocked: true}
	}
	summary.conversion.AddVolume(state.ID, step)
	for _, entry := range state.Shards {
		cohort := clusterMap.Nodes[entry.Node].Cohort
		if clusterMap.Wave.HasActiveCohort(cohort) && !slices.Contains(summary.waveCohorts, cohort) {
			summary.waveCohorts = append(summary.waveCohorts, cohort)
		}
	}
	if state.CreationWave == clusterMap.Wave.ID && state.Kind != volumemeta.PackedVolume &&
		!clusterMap.IsBelowPolicy(&state.Volume) {
		summary.createdInWaveAt = state.CreatedAt
	}
}

// addToSummary adds all but the volume's part of Summary.Collection.
func (entry *Entry) addToSummary(summary *reporting.Summary) {
	volume, usage := &entry.summary, entry.State.Usage
	logicalBytes := usage.LogicalBytes - usage.OldCopyBytes
	summary.VolumeCount++
	summary.UndecodableBlockCount += entry.State.UndecodableBlocks.CountBlocks()
	summary.Remaining.AddTotals(volume.remaining)
	summary.RetiringBytes += volume.retiringBytes
	summary.AddConversionBacklog(volume.conversion, volume.createdInWaveAt)
	for _, cohort := range volume.waveCohorts {
		summary.AddCohortBacklog(cohort, reporting.ConversionBacklog{
			Backlog: volume.conversion, OldestCreatedAt: volume.createdInWaveAt,
		})
	}
	summary.Repair.AddBacklog(volume.repair)
	summary.Scrub.AddBacklog(volume.scrub)
	if volume.isDecodableAfterPartialScrub {
		summary.DecodablePartialScrubCount++
	}
	summary.Packing.AddSummary(reporting.PackingSummary{UnpackedBytes: usage.UnpackedBytes, DeadBytes: usage.DeadBytes})
	if entry.State.Kind == volumemeta.PackedVolume {
		summary.PackedOldCopyBytes += usage.OldCopyBytes
	}
	summary.StoredBytes += entry.layout.storedBytes
	if logicalBytes == 0 {
		return
	}
	summary.LogicalBytes += logicalBytes
	summary.LogicalBytesByProfile[entry.layout.profileName] += logicalBytes
	undecodableBytes := min(logicalBytes, entry.State.LostRowBytes+
		entry.State.UndecodableBlocks.CountBlocks()*int64(entry.State.Code.DataSlots)*shard.BlockSize)
	if undecodableBytes > 0 {
		summary.LogicalBytesByFaultTolerance[min(entry.layout.faultTolerance, -1)] += undecodableBytes
	}
	if logicalBytes > undecodableBytes {
		summary.LogicalBytesByFaultTolerance[entry.layout.faultTolerance] += logicalBytes - undecodableBytes
	}
	summary.RackLoss.AddVolume(entry.layout.rackTolerance, logicalBytes)
	if volume.isOffPolicy {
		summary.LogicalBytesOffPolicy += logicalBytes
	}
	if entry.layout.isUnreachable {
		summary.LogicalBytesUnreachable += logicalBytes
	}
	if entry.layout.isRackVulnerable {
		summary.LogicalBytesRackVulnerable += logicalBytes
	}
	if entry.State.HasLostRows {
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

// exposure is what the nodes that are down now mean for a volume. Unlike its fault tolerance, it trusts the shards that
// await an audit.
type exposure struct {
	// isUnreachable means that the nodes that are up cannot decode the widest rows.
	isUnreachable bool
	// isRackVulnerable means that their intact shards could not after the loss of some rack.
	isRackVulnerable bool
}

func getExposure(clusterMap *cluster.Map, state *volumemeta.VolumeState, layout *layoutSummary) exposure {
	if layout.faultTolerance >= state.Profile.ParityCount && len(state.Retiring) == 0 {
		return exposure{isRackVulnerable: !layout.isRackTolerant}
	}
	var reachable []erasure.Shard
	var intact []volumemeta.Shard
	for _, entry := range state.ListCommittedShards() {
		if clusterMap.Nodes[entry.Node].GetShardState() != cluster.NodeUp || entry.Damage == volumemeta.Inconsistent {
			continue
		}
		if reachable = append(reachable, erasure.Shard{Role: entry.Role,
			Node: uint64(entry.Node)}); entry.Damage == volumemeta.Intact {
			intact = append(intact, entry)
		}
	}
	return exposure{
		isUnreachable: layout.faultTolerance < 0 &&
			erasure.GetFaultTolerance(reachable, max(1, state.Usage.GetMaxUsedSlots())) < 0,
		isRackVulnerable: !planner.CanDecodeWithoutAnyRack(clusterMap, state, intact),
	}
}
