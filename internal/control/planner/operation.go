package planner

import (
	"errors"
	"fmt"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// hasFailedTarget is false for a target that has only restarted: an audit precedes the commit. It is false too for
// one that is down, so that the work on it is kept until it is lost, unless a repair cannot wait for it.
// Only a repair goes on with a draining target that has no slot of the volume.
func (d *decision) hasFailedTarget(operation *volumemeta.Operation) bool {
	return slices.ContainsFunc(operation.Pending, func(entry volumemeta.Shard) bool {
		hasSlot := slices.ContainsFunc(d.Shards, func(current volumemeta.Shard) bool { return current.Node == entry.Node })
		return d.isDraining(entry) && !hasSlot && !operation.IsRepair() || entry.Damage != volumemeta.Intact || d.hasWriteFailure(entry.Node) ||
			d.Map.Nodes[entry.Node].GetShardState().NeedsRebuild() || !d.isUp(entry) && operation.Class == qos.ClassRepair && !d.canWaitForTarget(entry)
	})
}

// canWaitForTarget is false for a node in maintenance, which never becomes lost, and if the next loss would be fatal.
func (d *decision) canWaitForTarget(entry volumemeta.Shard) bool {
	return !d.isInMaintenance(entry) && GetFaultTolerance(d.Map, d.VolumeState) >= 1
}

func (d *decision) isObsolete(operation *volumemeta.Operation) bool {
	if operation.IsMove() {
		return d.isMoveObsolete(operation)
	}
	return operation.Class == qos.ClassConversion && (d.Map.GetTargetProfile(&d.Volume) != operation.Profile || d.Profile == operation.Profile)
}

// isUseless is false for a conversion whose failed targets are all lost and about to be repaired; see replaceLostTargets.
func (d *decision) isUseless(operation *volumemeta.Operation) bool {
	if d.isObsolete(operation) {
		return true
	}
	if !d.hasFailedTarget(operation) {
		return false
	}
	survivors := *operation
	survivors.Pending = filterShards(operation.Pending, func(entry volumemeta.Shard) bool { return !d.Map.Nodes[entry.Node].GetShardState().NeedsRebuild() })
	return operation.Class != qos.ClassConversion || d.hasFailedTarget(&survivors) || d.decideRepair().Action == Wait
}

// decideAbort ends an operation that cannot or need not finish, and suspends a conversion that is preempted, or that
// is paused while the volume has other work.
func (d *decision) decideAbort() Step {
	operation := d.Operation
	isUseless := d.isUseless(operation)
	if isUseless || d.isPreempted(operation) || d.blocksOtherRepair(operation) {
		return Step{Action: Abort, Next: new(d.abortOperation(!isUseless))}
	}
	if !d.isPaused(operation) {
		return Step{}
	}
	// These rules are unsafe beside an operation, which may keep a retiring shard.
	suspended := *d
	suspended.Volume = d.abortOperation(true)
	if selectStep(suspended.decideDrain, suspended.decideRelocation, suspended.decideRetire, suspended.decideScrub).Action == Wait {
		return Step{}
	}
	return Step{Action: Abort, Next: &suspended.Volume, NeedsStoppedJobs: true}
}

// blocksOtherRepair reports whether a repair has lost too many sources to continue, while other shards of the volume, as in
// another stripe, could be repaired without it.
func (d *decision) blocksOtherRepair(operation *volumemeta.Operation) bool {
	if operation.IsBuilt || !MaySkipBlocks(&d.Volume, d.Map) || d.checkSources(operation) == nil {
		return false
	}
	aborted := *d
	aborted.Volume = d.abortOperation(false)
	return selectStep(aborted.decideRepair, aborted.decideDecode).Action != Wait
}

// abortOperation returns the record without its operation. With maySuspend, a conversion keeps what it has built,
// of which its builders may know more than the record.
func (d *decision) abortOperation(maySuspend bool) volumemeta.Volume {
	next := d.CloneVolume()
	if maySuspend && d.Operation.Class == qos.ClassConversion && len(d.Operation.Pending) > 0 {
		next.Suspended = next.Operation
	}
	next.Operation = nil
	return next
}

// checkConversionHold fails if a pause or the conversion window keeps the volume's conversion from progressing.
// Only a pause also holds the old parity of one that has committed.
func (d *decision) checkConversionHold() error {
	switch {
	case d.Map.IsVolumePaused(&d.Volume):
		return errConversionPaused
	case d.Map.IsVolumeAwaitingWindow(&d.Volume):
		return errors.New("the conversion window is closed")
	}
	return nil
}

// isPaused reports whether operation, which may be nil, is a conversion that checkConversionHold stops.
func (d *decision) isPaused(operation *volumemeta.Operation) bool {
	return operation != nil && operation.Class == qos.ClassConversion && d.checkConversionHold() != nil
}

// decideDiscard drops a suspended conversion that will not be resumed.
func (d *decision) decideDiscard() Step {
	if d.Suspended == nil || !d.isUseless(d.Suspended) {
		return Step{}
	}
	next := d.CloneVolume()
	next.Suspended = nil
	return Step{Action: Abort, Next: &next}
}

// replaceLostTargets follows the beginning of any other operation than a conversion. It moves each lost target of the
// suspended conversion to the node on which a repair rebuilds its slot. The repair reads every input of that target in
// any case, so it builds the target too, and what the conversion has built on the other nodes stays valid.
func (d *decision) replaceLostTargets(next *volumemeta.Volume, slots []placement.Node) {
	if next.Suspended == nil {
		return
	}
	for index, entry := range next.Suspended.Pending {
		if entry.Replacement != volumemeta.UnbuiltReplacement && !d.Map.Nodes[entry.Node].GetShardState().NeedsRebuild() {
			continue
		}
		slot := d.Code.GetSlot(entry.Role)
		if next.Operation.Profile != d.Profile || slot >= len(slots) {
			next.Suspended = nil
			return
		}
		node := topology.NodeID(slots[slot].ID)
		if !slices.ContainsFunc(next.Operation.Pending, func(pending volumemeta.Shard) bool { return pending.Node == node }) ||
			d.Map.Nodes[node].GetFreeBytes(shard.GrowthUse) < d.getSlotBytes(slot, d.Profile, next.Suspended.Profile) {
			next.Suspended = nil
			return
		}
		next.Suspended.BuildNumber = next.Suspended.GetBuildNumber()
		next.Suspended.Pending[index] = d.newPendingShard(next, entry.Role, node)
		next.Suspended.Pending[index].Replacement = volumemeta.UnbuiltReplacement
	}
}

// getSlotBytes returns the size of the shards that a slot has under any of profiles.
func (d *decision) getSlotBytes(slot int, profiles ...erasure.Profile) int64 {
	var roles []erasure.Role
	for _, profile := range profiles {
		for _, role := range d.Code.ListRoles(profile) {
			if d.Code.GetSlot(role) == slot && !slices.Contains(roles, role) {
				roles = append(roles, role)
			}
		}
	}
	return d.Usage.GetStoredBytes(roles...)
}

// resumeConversion gives the new operation of next the shards and the progress of the suspended one, if both
// build the same roles on the same nodes. Otherwise the suspended shards are dropped.
func resumeConversion(next *volumemeta.Volume) {
	operation, suspended := next.Operation, next.Suspended
	isSameTarget := func(a, b volumemeta.Shard) bool {
		return a.Role == b.Role && a.Node == b.Node && b.Replacement != volumemeta.UnbuiltReplacement
	}
	if suspended != nil && slices.EqualFunc(operation.Pending, suspended.Pending, isSameTarget) {
		operation.Pending, operation.NextBlock, operation.IsBuilt = suspended.Pending, suspended.NextBlock, suspended.IsBuilt
		operation.BuiltBlocks, operation.LaterSpans, operation.BuildNumber = suspended.BuiltBlocks, suspended.LaterSpans, suspended.GetBuildNumber()
	}
	next.Suspended = nil
	if !operation.IsBuilt && len(next.ListBuildTargets()) == 0 {
		operation.IsBuilt, operation.BuiltBlocks = true, nil
	}
}

func (d *decision) decideProgress() Step {
	operation := d.Operation
	if d.isPaused(operation) {
		return newWait(d.checkConversionHold())
	}
	if index := slices.IndexFunc(operation.Pending, func(entry volumemeta.Shard) bool { return !d.isUp(entry) }); index >= 0 {
		return newWait(fmt.Errorf("node %s is down", d.getNodeName(operation.Pending[index].Node)))
	}
	if !operation.IsBuilt {
		if err := d.checkSources(operation); err != nil {
			return newWait(err)
		}
		return Step{Action: Build, Class: operation.Class, IsMove: operation.IsMove(), Shards: d.ListBuildTargets()}
	}
	// A target that has restarted may have come back with an old disk.
	if restarted := filterShards(operation.Pending, d.isUnhealthy); len(restarted) > 0 {
		return Step{Action: Audit, Shards: restarted}
	}
	next := commitOperation(&d.Volume)
	// Under a frozen policy, only IsNarrowed lets a fitted volume merge again.
	isFitted := next.Profile != d.Profile && !d.Map.CanPlaceProfile(d.Profile) &&
		next.Profile != d.Map.GetPolicyProfile(next.ListSlotNodes())
	next.IsNarrowed = next.IsNarrowed || isFitted || d.entersStricterCohort(next)
	return Step{Action: Commit, Class: operation.Class, IsMove: operation.IsMove(), Next: next}
}

// checkSources fails if the pending shards cannot be built now. A conversion or a move also waits for a node
// that is down if it would move more bytes without it. That node returns, or it is gone after the repair delay.
func (d *decision) checkSources(operation *volumemeta.Operation) error {
	// With every data shard at hand a plan exists, and finding it would be most of a decision's cost.
	if !d.ContainsShard(func(entry volumemeta.Shard) bool { return !d.isUp(entry) || entry.Damage != volumemeta.Intact }) {
		return nil
	}
	usable := listUsableSources(&d.Volume, d.Map)
	index := slices.IndexFunc(usable, func(entry volumemeta.Shard) bool { return !d.isUp(entry) })
	plan, err := d.planBuild(operation, filterShards(usable, d.isUp))
	if err != nil {
		if operation.IsRepair() && (d.Usage.GetMaxUsedSlots() == 0 || index < 0 && d.mayRepairNarrowRows(operation, usable) || d.mayReadExcludedNodes(operation)) {
			return nil
		}
		return d.newPlacementError("too few shards are reachable to decode the volume")
	}
	if !operation.IsRepair() && index >= 0 {
		if best, err := d.planBuild(operation, usable); err == nil && best.Cost != plan.Cost {
			return fmt.Errorf("node %s is down", d.getNodeName(usable[index].Node))
		}
	}
	return nil
}

// listUsableSources includes the shards of nodes that are only down.
func listUsableSources(volume *volumemeta.Volume, clusterMap *cluster.Map) []volumemeta.Shard {
	return filterShards(volume.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		return !clusterMap.Nodes[entry.Node].GetShardState().NeedsRebuild() && entry.Damage != volumemeta.Inconsistent
	})
}

func (d *decision) planBuild(operation *volumemeta.Operation, sources []volumemeta.Shard) (*erasure.Plan, error) {
	return erasure.NewPlan(erasure.Request{
		Sources: newPlanShards(sources), Targets: newPlanShards(operation.Pending),
		UsedSlots: max(1, d.Usage.GetMaxUsedSlots()), Reencode: operation.Reencode,
	})
}
