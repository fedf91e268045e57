package planner

import (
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

// A move is an operation that copies healthy shards to other nodes. The originals retire like any replaced shard.

// PlanDrain returns the step that would begin to move a volume off its draining nodes, whatever else it is doing. If
// the other nodes cannot place the volume's profile, that step follows its conversion to the fitted one.
func PlanDrain(state volumemeta.VolumeState, environment Environment) Step {
	view := &volumeView{Environment: environment, VolumeState: state}
	step := decideDrain(view)
	if step.Err == nil || view.Map.CanPlaceProfile(view.Profile) {
		return step
	}
	conversion := decideConversion(view)
	if conversion.Action != Begin {
		if conversion.Err != nil {
			step.Err = fmt.Errorf("%w, and its conversion to %s cannot begin: %w", step.Err,
				view.Map.GetTargetProfile(&view.Volume), conversion.Err)
		}
		return step
	}
	view.Volume = *commitOperation(conversion.Next)
	return decideDrain(view)
}

// decideDrain waits for a draining node that is down: it returns, or it is repaired after the repair delay.
func decideDrain(view *volumeView) Step {
	vacated := view.listSlotIndexes(view.isDraining)
	if len(vacated) == 0 {
		return Step{}
	}
	if reserved := view.listAddedSlotNodes(); len(reserved) > 0 {
		nodes := &placer{volumeView: view, excludedNodes: reserved}
		nodes.requiredCohort, _ = GetPrimaryCohort(view.Map, &view.Volume)
		if step := planDrainMove(nodes, vacated); step.Action == Begin {
			return step
		}
	}
	return planDrainMove(newPlacer(view), vacated)
}

// planDrainMove moves the vacated slots to the nodes that offered selects.
func planDrainMove(offered *placer, vacated []int) Step {
	view := offered.volumeView
	// The conversion class has no access to the space that is reserved for repair.
	slots, err := offered.replaceSlots(qos.ClassConversion, view.Profile, vacated)
	if err != nil {
		return newWait(view.newPlacementError("too few other nodes with free space: %w", err))
	}
	preferred := offered.preferOriginalDomains(qos.ClassConversion, vacated, slots)
	if !slices.Equal(preferred, slots) {
		if step := beginDrain(view, preferred); step.Action == Begin {
			return step
		}
	}
	step := beginDrain(view, slots)
	if step.Action == Wait {
		if retried := planDrainForTarget(offered, vacated, slots); retried.Action == Begin {
			return retried
		}
	}
	if step.Action != Wait || placement.RankSlots(view.Code.DataSlots, view.Profile,
		slots) >= view.Map.RankVolume(&view.Volume) {
		return step
	}
	// A parity slot needs a node without a data slot. If that node's rack or host has ParityCount chunks of a stripe,
	// data slots must leave it.
	return offered.retryForDataSlots(view.Profile, func(nodes *placer) Step {
		relocated, isBetter := placement.Relocate(nodes.newPlacementRequest(qos.ClassConversion, view.Profile, slots))
		if !isBetter {
			return step
		}
		return beginDrain(view, relocated)
	})
}

// planDrainForTarget continues planDrainMove if slots suit the volume's profile but not its target. It places the
// vacated slots for the target. That can be impossible: in 5 racks of 4 nodes, the only spare node of a 12+3 slot can
// hold the fourth parity. It then keeps slots, provided that the conversion can relocate them within their cohort.
func planDrainForTarget(offered *placer, vacated []int, slots []placement.Node) Step {
	view := offered.volumeView
	target := view.Map.GetTargetProfile(&view.Volume)
	if checkMovedSlots(view, slots, view.Profile) != nil || checkMovedSlots(view, slots, target) == nil {
		return Step{}
	}
	targetSlots, nodes := view.resizeSlots(slots, target), *offered
	for _, dropped := range slots[min(len(slots), len(targetSlots)):] {
		nodes.excludedNodes = append(slices.Clip(nodes.excludedNodes), topology.NodeID(dropped.ID))
	}
	targetVacated := slices.DeleteFunc(slices.Clone(vacated), func(slot int) bool { return slot >= len(targetSlots) })
	if placed, err := nodes.replaceSlots(qos.ClassConversion, target, targetVacated); err == nil {
		combined := slices.Clone(slots)
		copy(combined, placed)
		if step := beginDrain(view, combined); step.Action == Begin &&
			offered.hasCapacityForMovedSlots(qos.ClassConversion, view.Profile, combined) {
			return step
		}
	}
	conversionPlacer := &placer{volumeView: view, isPlacingConversion: true}
	conversionPlacer.requiredCohort, _ = GetPrimaryCohort(view.Map, &view.Volume)
	relocated, isBetter := placement.Relocate(conversionPlacer.newPlacementRequest(qos.ClassConversion, target,
		targetSlots))
	if !isBetter || checkTargetPlacement(view, target, relocated) != nil {
		return Step{}
	}
	return beginCheckedDrain(view, slots, view.Profile)
}

// beginDrain moves the volume to slots, unless they lower a tolerance or leave its cohort without permission.
func beginDrain(view *volumeView, slots []placement.Node) Step {
	return beginCheckedDrain(view, slots, view.Profile, view.Map.GetTargetProfile(&view.Volume))
}

// beginCheckedDrain is beginDrain for the tolerances of profiles only.
func beginCheckedDrain(view *volumeView, slots []placement.Node, profiles ...erasure.Profile) Step {
	err := checkMovedSlots(view, slots, profiles...)
	if err == nil && placement.SpansCohorts(slots) {
		slots, err = resolveSharedDrain(view, slots)
	}
	if err != nil {
		return newWait(err)
	}
	return beginMove(view, volumemeta.DrainMove, slots)
}

func beginMove(view *volumeView, purpose volumemeta.MovePurpose, slots []placement.Node) Step {
	step := beginRelocation(view, shard.ClientUse, slots)
	if step.Action != Begin {
		return step
	}
	step.Next.IsSealed, step.Next.Operation.Move, step.IsMove = true, purpose, true
	return step
}

// IsRebalanceMoveStopped reports whether operation, which may be nil, is a move of a rebalance that no longer runs in
// the cohorts of its targets. Its abort is due, so a plan must not count its bytes as moved.
func IsRebalanceMoveStopped(clusterMap *cluster.Map, operation *volumemeta.Operation) bool {
	if operation == nil || operation.Move != volumemeta.RebalanceMove {
		return false
	}
	return !clusterMap.Rebalance.IsRunning() || slices.ContainsFunc(operation.Pending, func(entry volumemeta.Shard) bool {
		return !clusterMap.Rebalance.HasCohort(clusterMap.Nodes[entry.Node].Cohort)
	})
}

// isMoveObsolete is true once the request for a move is withdrawn, or one of its targets has left service.
func isMoveObsolete(view *volumeView, operation *volumemeta.Operation) bool {
	isRequested := !IsRebalanceMoveStopped(view.Map, operation)
	if operation.Move == volumemeta.DrainMove {
		isRequested = slices.ContainsFunc(view.Shards, func(entry volumemeta.Shard) bool {
			return view.isDraining(entry) && !slices.Contains(operation.Kept, entry.Number)
		}) || slices.ContainsFunc(listUnreplacedParity(view), func(entry volumemeta.Shard) bool {
			return containsRole(operation.Pending, entry)
		})
	}
	return !isRequested || slices.ContainsFunc(operation.Pending, view.isOutOfService)
}

// isPreempted reports whether a conversion or a move must make way for a repair.
func isPreempted(view *volumeView, operation *volumemeta.Operation) bool {
	return !operation.IsRepair() && decideRepair(view).Action != Wait
}
