package planner

import (
	"fmt"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// hasFailedTarget is false for a target that has only restarted: an audit precedes the commit. It is false too for
// one that is down, so that the work on it is kept until it is lost, unless a repair cannot wait for it.
// Only a repair goes on with a draining target that has no slot of the volume.
func hasFailedTarget(view *volumeView, operation *volumemeta.Operation) bool {
	return slices.ContainsFunc(operation.Pending, func(entry volumemeta.Shard) bool {
		hasSlot := slices.ContainsFunc(view.Shards, func(current volumemeta.Shard) bool {
			return current.Node == entry.Node
		})
		return view.isDraining(entry) && !hasSlot && !operation.IsRepair() || entry.Damage != volumemeta.Intact ||
			view.hasWriteFailure(entry.Node) ||
			view.Map.Nodes[entry.Node].GetShardState().NeedsRebuild() ||
			!view.isUp(entry) && operation.Class == qos.ClassRepair && !canWaitForTarget(view, entry)
	})
}

// canWaitForTarget is false for a node in maintenance, which never becomes lost, and if the next loss would be fatal.
func canWaitForTarget(view *volumeView, entry volumemeta.Shard) bool {
	return !view.isInMaintenance(entry) && GetFaultTolerance(view.Map, view.VolumeState) >= 1
}

func isObsolete(view *volumeView, operation *volumemeta.Operation) bool {
	if operation.IsMove() {
		return isMoveObsolete(view, operation)
	}
	return operation.Class == qos.ClassConversion &&
		(view.Map.GetTargetProfile(&view.Volume) != operation.Profile || view.Profile == operation.Profile)
}

// shouldAbortOperation is false for a conversion whose failed targets are all lost and about to be repaired; see
// replaceLostTargets.
func shouldAbortOperation(view *volumeView, operation *volumemeta.Operation) bool {
	if isObsolete(view, operation) {
		return true
	}
	if !hasFailedTarget(view, operation) {
		return false
	}
	survivors := *operation
	survivors.Pending = filterShards(operation.Pending, func(entry volumemeta.Shard) bool {
		return !view.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
	})
	return operation.Class != qos.ClassConversion || hasFailedTarget(view, &survivors) ||
		decideRepair(view).Action == Wait
}

// decideAbort ends an operation that cannot or need not finish, and suspends a conversion that is preempted, or that
// is paused while the volume has other work.
func decideAbort(view *volumeView) Step {
	operation := view.Operation
	shouldAbort := shouldAbortOperation(view, operation)
	if shouldAbort || isPreempted(view, operation) || blocksOtherRepair(view, operation) {
		return Step{Action: Abort, Next: new(abortOperation(view, !shouldAbort))}
	}
	if !view.isPaused(operation) {
		return Step{}
	}
	// These rules are unsafe beside an operation, which may keep a retiring shard.
	suspended := *view
	suspended.Volume = abortOperation(view, true)
	if selectStep(&suspended, decideDrain, decideRelocation, decideRetire, decideScrub).Action == Wait {
		return Step{}
	}
	return Step{Action: Abort, Next: &suspended.Volume, NeedsStoppedJobs: true}
}

// blocksOtherRepair reports whether a repair has lost too many sources to continue, while other shards of the volume,
// as in another stripe, could be repaired without it.
func blocksOtherRepair(view *volumeView, operation *volumemeta.Operation) bool {
	if operation.IsBuilt || !MaySkipBlocks(&view.Volume, view.Map) || checkSources(view, operation) == nil {
		return false
	}
	aborted := *view
	aborted.Volume = abortOperation(view, false)
	return selectStep(&aborted, decideRepair, decideDecode).Action != Wait
}

// abortOperation returns the record without its operation. With maySuspend, a conversion keeps what it has built,
// of which its builders may know more than the record.
func abortOperation(view *volumeView, maySuspend bool) volumemeta.Volume {
	next := view.CloneVolume()
	if maySuspend && view.Operation.Class == qos.ClassConversion && len(view.Operation.Pending) > 0 {
		next.Suspended = next.Operation
	}
	next.Operation = nil
	return next
}

// decideDiscard drops the replacements that an aborted move has left in a suspended conversion, and then that
// conversion if it will not be resumed.
func decideDiscard(view *volumeView) Step {
	if view.Suspended == nil {
		return Step{}
	}
	next := view.CloneVolume()
	resolveReplacements(&next)
	if len(next.Suspended.Pending) == len(view.Suspended.Pending) {
		if !shouldAbortOperation(view, view.Suspended) {
			return Step{}
		}
		next.Suspended = nil
	}
	return Step{Action: Abort, Next: &next}
}

// resolveReplacements leaves the suspended conversion one target for each role. A built replacement takes the index
// of its original, and an unbuilt one is dropped.
func resolveReplacements(next *volumemeta.Volume) {
	if next.Suspended == nil {
		return
	}
	var targets []volumemeta.Shard
	for _, entry := range next.Suspended.Pending {
		index := slices.IndexFunc(targets, func(original volumemeta.Shard) bool { return original.Role == entry.Role })
		if index < 0 {
			targets = append(targets, entry)
		} else if entry.Replacement == volumemeta.BuiltReplacement {
			targets[index] = entry
		}
	}
	next.Suspended.Pending = targets
}

// replaceLostTargets follows the beginning of any other operation than a conversion. It moves each target of the
// suspended conversion that is lost, or whose slot moves, to the new node of its slot. The operation builds that target
// too, so what the conversion has built on the other nodes stays valid. A repair reads its inputs in any case.
// At release.Level5, a target that is not lost stays listed before its replacement until the operation ends, because
// that may be aborted; see resolveReplacements.
func replaceLostTargets(view *volumeView, next *volumemeta.Volume, slots []placement.Node) {
	if next.Suspended == nil {
		return
	}
	nodes := view.ListSlotNodes()
	for index, entry := range next.Suspended.Pending {
		slot := view.Code.GetSlot(entry.Role)
		isMoved := slot < min(len(slots), len(nodes)) && nodes[slot] == entry.Node && slots[slot].ID != uint64(entry.Node)
		hasProgress := entry.Replacement != volumemeta.UnbuiltReplacement &&
			!view.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
		if hasProgress && !isMoved {
			continue
		}
		if next.Operation.Profile != view.Profile || slot >= len(slots) {
			next.Suspended = nil
			return
		}
		node := topology.NodeID(slots[slot].ID)
		if !slices.ContainsFunc(next.Operation.Pending,
			func(pending volumemeta.Shard) bool { return pending.Node == node }) ||
			view.Map.Nodes[node].GetFreeBytes(shard.GrowthUse) < view.getSlotBytes(slot, view.Profile,
				next.Suspended.Profile) {
			next.Suspended = nil
			return
		}
		next.Suspended.BuildNumber = next.Suspended.GetBuildNumber()
		replacement := newPendingShard(view, next, entry.Role, node)
		replacement.Replacement = volumemeta.UnbuiltReplacement
		if hasProgress && view.Map.FormatVersion >= release.Level5 {
			next.Suspended.Pending = append(next.Suspended.Pending, replacement)
		} else {
			next.Suspended.Pending[index] = replacement
		}
	}
}

// resumeConversion gives the new operation of next the shards and the progress of the suspended one, if both
// build the same roles on the same nodes. Otherwise the suspended shards are dropped.
func resumeConversion(next *volumemeta.Volume) {
	operation, suspended := next.Operation, next.Suspended
	isSameTarget := func(a, b volumemeta.Shard) bool {
		return a.Role == b.Role && a.Node == b.Node && b.Replacement != volumemeta.UnbuiltReplacement
	}
	if suspended != nil && slices.EqualFunc(operation.Pending, suspended.Pending, isSameTarget) {
		operation.Pending = suspended.Pending
		operation.NextBlock = suspended.NextBlock
		operation.IsBuilt = suspended.IsBuilt
		operation.BuiltBlocks = suspended.BuiltBlocks
		operation.LaterSpans = suspended.LaterSpans
		operation.BuildNumber = suspended.GetBuildNumber()
	}
	next.Suspended = nil
	if !operation.IsBuilt && len(next.ListBuildTargets()) == 0 {
		operation.IsBuilt, operation.BuiltBlocks = true, nil
	}
}

func decideProgress(view *volumeView) Step {
	operation := view.Operation
	if view.isPaused(operation) {
		return newWait(view.checkConversionHold())
	}
	index := slices.IndexFunc(operation.Pending, func(entry volumemeta.Shard) bool { return !view.isUp(entry) })
	if index >= 0 {
		return newWait(fmt.Errorf("node %s is down", view.getNodeName(operation.Pending[index].Node)))
	}
	if !operation.IsBuilt {
		if err := checkSources(view, operation); err != nil {
			return newWait(err)
		}
		return Step{Action: Build, Class: operation.Class, IsMove: operation.IsMove(), Shards: view.ListBuildTargets()}
	}
	// A target that has restarted may have come back with an old disk.
	if restarted := filterShards(operation.Pending, view.isUnhealthy); len(restarted) > 0 {
		return Step{Action: Audit, Shards: restarted}
	}
	next := commitOperation(&view.Volume)
	// Under a frozen policy, only IsNarrowed lets a fitted volume merge again.
	isFitted := next.Profile != view.Profile && !view.Map.CanPlaceProfile(view.Profile) &&
		next.Profile != view.Map.GetPolicyProfile(next.ListSlotNodes())
	next.IsNarrowed = next.IsNarrowed || isFitted || entersStricterCohort(view, next)
	return Step{Action: Commit, Class: operation.Class, IsMove: operation.IsMove(), Next: next}
}
