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

func (d *decision) isDraining(entry volumemeta.Shard) bool {
	return d.Map.Nodes[entry.Node].Intent.IsDraining
}

func (d *decision) isInMaintenance(entry volumemeta.Shard) bool {
	return d.Map.Nodes[entry.Node].IsInMaintenance()
}

func (d *decision) isOutOfService(entry volumemeta.Shard) bool {
	return !d.Map.Nodes[entry.Node].IsInService()
}

// requireNoMaintenance returns an error that names the node of one of shards that is in maintenance, if there is one.
func (d *decision) requireNoMaintenance(shards []volumemeta.Shard) error {
	if index := slices.IndexFunc(shards, d.isInMaintenance); index >= 0 {
		return fmt.Errorf("node %s is in maintenance", d.getNodeName(shards[index].Node))
	}
	return nil
}

// listSlotIndexes returns the slots that have a current shard for which isSelected holds.
func (d *decision) listSlotIndexes(isSelected func(volumemeta.Shard) bool) (indexes []int) {
	for _, entry := range d.Shards {
		if isSelected(entry) {
			indexes = append(indexes, d.Code.GetSlot(entry.Role))
		}
	}
	return slices.Compact(indexes)
}

// PlanDrain returns the step that would begin to move a volume off its draining nodes, whatever else it is doing. If the
// other nodes cannot place the volume's profile, that step follows its conversion to the fitted one.
func PlanDrain(state volumemeta.VolumeState, environment Environment) Step {
	d := &decision{Environment: environment, VolumeState: state}
	step := d.decideDrain()
	if step.Err == nil || d.Map.CanPlaceProfile(d.Profile) {
		return step
	}
	conversion := d.decideConversion()
	if conversion.Action != Begin {
		return step
	}
	d.Volume = *commitOperation(conversion.Next)
	return d.decideDrain()
}

// decideDrain waits for a draining node that is down: it returns, or it is repaired after the repair delay.
func (d *decision) decideDrain() Step {
	vacated := d.listSlotIndexes(d.isDraining)
	if len(vacated) == 0 {
		return Step{}
	}
	// The conversion class has no access to the space that is reserved for repair.
	slots, err := d.replaceSlots(qos.ClassConversion, d.Profile, vacated)
	if err != nil {
		return newWait(d.newPlacementError("too few other nodes with free space: %w", err))
	}
	if preferred := d.preferOriginalDomains(qos.ClassConversion, vacated, slots); !slices.Equal(preferred, slots) {
		if step := d.beginDrain(preferred); step.Action == Begin {
			return step
		}
	}
	step := d.beginDrain(slots)
	if step.Action != Wait || placement.GetToleratedDomain(d.Code.DataSlots, d.Profile, slots) >= d.Map.GetToleratedDomain(&d.Volume) {
		return step
	}
	// A parity slot needs a node without a data slot. If that node's rack or host has ParityCount chunks of a stripe, data slots must leave it.
	return d.retryForDataSlots(d.Profile, func(placer *decision) Step {
		relocated, isBetter := placement.Relocate(placer.newPlacementRequest(qos.ClassConversion, d.Profile, slots))
		if !isBetter {
			return step
		}
		return d.beginDrain(relocated)
	})
}

// beginDrain moves the volume to slots, unless they lower a tolerance or leave its cohort without permission.
func (d *decision) beginDrain(slots []placement.Node) Step {
	err := d.checkMovedSlots(slots, d.Profile, d.Map.GetTargetProfile(&d.Volume))
	if err == nil && placement.SpansCohorts(slots) {
		slots, err = d.resolveSharedDrain(slots)
	}
	if err != nil {
		return newWait(err)
	}
	return d.beginMove(volumemeta.DrainMove, slots)
}

// checkMovedSlots refuses slots that are worse than the current ones for one of profiles.
func (d *decision) checkMovedSlots(slots []placement.Node, profiles ...erasure.Profile) error {
	current := d.listSlots()
	for _, profile := range profiles {
		before, after := placement.Evaluate(d.Code.DataSlots, profile, current), placement.Evaluate(d.Code.DataSlots, profile, slots)
		if before.HasDistinctNodes && !after.HasDistinctNodes {
			return d.newPlacementError("too few other nodes with free space: %s needs %d", profile, profile.DataCount+profile.ParityCount)
		}
		if d.Map.FailureDomain == placement.RackDomain && before.IsRackTolerant && !after.IsRackTolerant {
			return d.newPlacementError("too few other racks: %s would not survive the loss of a rack", profile)
		}
	}
	return d.checkFailureDomain(d.Profile, slots, min(d.Map.FailureDomain, d.Map.GetToleratedDomain(&d.Volume)))
}

func (d *decision) beginMove(purpose volumemeta.MovePurpose, slots []placement.Node) Step {
	step := d.beginRelocation(shard.ClientUse, slots)
	if step.Action != Begin {
		return step
	}
	step.Next.IsSealed, step.Next.Operation.Move, step.IsMove = true, purpose, true
	return step
}

// isMoveObsolete is true once the request for a move is withdrawn, or one of its targets has left service.
func (d *decision) isMoveObsolete(operation *volumemeta.Operation) bool {
	isRequested := d.Map.Rebalance.IsRunning()
	if operation.Move == volumemeta.DrainMove {
		isRequested = slices.ContainsFunc(d.Shards, func(entry volumemeta.Shard) bool {
			return d.isDraining(entry) && !slices.Contains(operation.Kept, entry.Number)
		}) || slices.ContainsFunc(d.listUnreplacedParity(), func(entry volumemeta.Shard) bool { return containsRole(operation.Pending, entry) })
	}
	return !isRequested || slices.ContainsFunc(operation.Pending, d.isOutOfService)
}

// isPreempted reports whether a conversion or a move must make way for a repair, or a paused conversion for a drain.
func (d *decision) isPreempted(operation *volumemeta.Operation) bool {
	return !operation.IsRepair() && d.decideRepair().Action != Wait || d.isPaused(operation) && d.decideDrain().Action != Wait
}

// GetToleranceWithout is GetFaultTolerance once the nodes for which isStopped holds have stopped. It does not count
// on retiring shards, which may be deleted at any moment.
func GetToleranceWithout(clusterMap *cluster.Map, state volumemeta.VolumeState, isStopped func(topology.NodeID) bool) int {
	state.Shards, state.Retiring = filterShards(state.Shards, func(entry volumemeta.Shard) bool { return !isStopped(entry.Node) }), nil
	return GetFaultTolerance(clusterMap, state)
}
