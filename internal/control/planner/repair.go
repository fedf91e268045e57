package planner

import (
	"maps"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

func decideRepair(view *volumeView) Step {
	return selectStep(view, decideSlotRepair, decideStripeParity)
}

// decideSlotRepair rebuilds damaged shards on their own nodes, and moves the slots whose nodes are lost or
// cannot take the rebuild.
func decideSlotRepair(view *volumeView) Step {
	var vacated []int
	hasDamage := false
	for _, entry := range view.Shards {
		isDamaged := entry.Damage != volumemeta.Intact && view.isUp(entry)
		hasDamage = hasDamage || isDamaged
		mustMove := view.Map.Nodes[entry.Node].GetShardState().NeedsRebuild() ||
			isDamaged && !view.hasCapacityForSlot(entry)
		if slot := view.Code.GetSlot(entry.Role); mustMove && !slices.Contains(vacated, slot) {
			vacated = append(vacated, slot)
		}
	}
	if len(vacated) == 0 && !hasDamage {
		return Step{}
	}
	if GetFaultTolerance(view.Map, view.VolumeState) < 1 {
		// The next loss would be fatal, so the repair does not count on the return of nodes in maintenance.
		vacated = append(vacated, view.listSlotIndexes(func(entry volumemeta.Shard) bool {
			return view.isInMaintenance(entry) && view.Map.Nodes[entry.Node].GetShardState() == cluster.NodeDown
		})...)
	}
	// A narrower target needs fewer nodes, so it may restore the redundancy that the current profile cannot.
	complete := repairPlanner{volumeView: view}
	step := complete.beginRepair(view.Profile, vacated)
	target := view.Map.GetTargetProfile(&view.Volume)
	if step.Action == Wait && target != view.Profile && !lowersTolerance(view.Profile, target) &&
		!view.Map.IsVolumePaused(&view.Volume) {
		step = selectStep(view, func(*volumeView) Step { return step }, func(*volumeView) Step {
			return complete.beginRepair(target, vacated)
		})
	}
	if step.Action != Wait {
		return step
	}
	// Inconsistent parity that cannot be rebuilt must not delay the other stripes.
	restricted := repairPlanner{volumeView: view, keptShards: listUnbuildableShards(view)}
	for _, repair := range []repairPlanner{restricted, complete} {
		if partial := repair.beginPartialRepair(vacated); partial.Action != Wait {
			return partial
		}
		if len(repair.keptShards) == 0 {
			break
		}
	}
	return step
}

// repairPlanner begins the repairs of one volume.
type repairPlanner struct {
	*volumeView
	// keptShards are damaged shards that the repair does not rebuild.
	keptShards []volumemeta.Shard
}

// beginPartialRepair moves those of vacated that it can, because a slot without a node or without sources must not
// delay the others.
func (repair repairPlanner) beginPartialRepair(vacated []int) Step {
	var movable []int
	partial := repair.beginRepair(repair.Profile, nil)
	for _, slot := range vacated {
		if extended := repair.beginRepair(repair.Profile, append(movable, slot)); extended.Action != Wait {
			movable, partial = append(movable, slot), extended
		}
	}
	return partial
}

// beginRepair uses a node that is draining or in maintenance only if the others do not suffice.
func (repair repairPlanner) beginRepair(profile erasure.Profile, vacated []int) Step {
	placed, err := newPlacer(repair.volumeView).replaceSlots(qos.ClassRepair, profile, vacated)
	if err != nil {
		fallback := placer{volumeView: repair.volumeView, mayUseAnyNode: true}
		placed, err = fallback.replaceSlots(qos.ClassRepair, profile, vacated)
	}
	if err != nil {
		return newWait(repair.newPlacementError("no node with free space can take a lost shard: %w", err))
	}
	if profile == repair.Profile {
		preferred := newPlacer(repair.volumeView).preferOriginalDomains(qos.ClassRepair, vacated, placed)
		if !slices.Equal(preferred, placed) {
			if step := recordOperation(repair.volumeView, &volumemeta.Operation{Class: qos.ClassRepair,
				Profile: profile}, preferred, repair.keptShards...); step.Action == Begin {
				return step
			}
		}
	}
	operation := &volumemeta.Operation{Class: qos.ClassRepair, Profile: profile}
	if profile != repair.Profile {
		// The added parity outlasts the outage, so it has the limit of a split.
		operation.SpaceUse = new(shard.GrowthUse)
	}
	return recordOperation(repair.volumeView, operation, placed, repair.keptShards...)
}

// ReplaceRepairTarget returns a record whose repair begins again without the target node, or nil if no such repair is
// possible. If node is 0, it omits any one of the targets, because a builder does not report which link is broken.
func ReplaceRepairTarget(
	state volumemeta.VolumeState, environment Environment, node topology.NodeID,
) *volumemeta.Volume {
	if !state.Operation.IsRepair() {
		return nil
	}
	targets := filterShards(state.Operation.Pending, func(entry volumemeta.Shard) bool {
		return node == 0 || entry.Node == node
	})
	state.Operation = nil
	for _, index := range rand.New(rand.NewPCG(uint64(state.ID), state.Version)).Perm(len(targets)) {
		view := &volumeView{Environment: environment, VolumeState: state}
		view.WriteFailures = map[topology.NodeID]string{targets[index].Node: "it is unreachable"}
		maps.Copy(view.WriteFailures, environment.WriteFailures)
		if step := decideRepair(view); step.Action == Begin {
			return step.Next
		}
	}
	return nil
}

// ReplaceSlowRepairTarget is ReplaceRepairTarget for a node that will finish. Unless the next loss would be fatal, it
// returns nil instead of a repair that tolerates a smaller domain, because a relocation may lack the space to undo
// that.
func ReplaceSlowRepairTarget(
	state volumemeta.VolumeState, environment Environment, node topology.NodeID,
) *volumemeta.Volume {
	view := &volumeView{Environment: environment, VolumeState: state}
	replacement := ReplaceRepairTarget(state, environment, node)
	if replacement != nil && GetFaultTolerance(view.Map, state) >= 1 &&
		getPlannedDomain(view, replacement.Operation) < getPlannedDomain(view, state.Operation) {
		return nil
	}
	return replacement
}

// getPlannedDomain returns the domain that the volume tolerates after the commit of operation.
func getPlannedDomain(view *volumeView, operation *volumemeta.Operation) placement.Domain {
	slots := view.resizeSlots(nil, operation.Profile)
	kept := filterShards(view.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		return slices.Contains(operation.Kept, entry.Number)
	})
	for _, entry := range slices.Concat(kept, operation.Pending) {
		if slot := view.Code.GetSlot(entry.Role); slot < len(slots) {
			slots[slot] = view.Map.Nodes[entry.Node].GetPlacementNode()
		}
	}
	return placement.RankSlots(view.Code.DataSlots, operation.Profile, slots)
}
