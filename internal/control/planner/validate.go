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
)

// checkTargetPlacement requires GetTargetRank of a merge, and of any other conversion if the volume has it now.
func checkTargetPlacement(view *volumeView, target erasure.Profile, slots []placement.Node) error {
	if !placement.Evaluate(view.Code.DataSlots, target, slots).HasDistinctNodes {
		return view.newPlacementError("too few nodes with free space: %s needs %d", target,
			target.DataCount+target.ParityCount)
	}
	if lowersTolerance(view.Profile, target) {
		return checkFailureDomain(view, target, slots, view.Map.GetTargetRank())
	}
	return checkFailureDomain(view, target, slots,
		min(view.Map.GetTargetRank(), view.Map.RankVolume(&view.Volume)))
}

// checkFailureDomain refuses slots on which profile tolerates a smaller domain than minDomain.
func checkFailureDomain(
	view *volumeView, profile erasure.Profile, slots []placement.Node, minDomain placement.Domain,
) error {
	if placement.RankSlots(view.Code.DataSlots, profile, slots) < minDomain {
		return view.newPlacementError("too few %ss: %s would not survive the loss of a %[1]s", minDomain, profile)
	}
	return nil
}

// checkMovedSlots refuses slots that are worse than the current ones for one of profiles.
func checkMovedSlots(view *volumeView, slots []placement.Node, profiles ...erasure.Profile) error {
	current := view.listSlots()
	for _, profile := range profiles {
		before := placement.Evaluate(view.Code.DataSlots, profile, current)
		after := placement.Evaluate(view.Code.DataSlots, profile, slots)
		if before.HasDistinctNodes && !after.HasDistinctNodes {
			return view.newPlacementError("too few other nodes with free space: %s needs %d", profile,
				profile.DataCount+profile.ParityCount)
		}
		if view.Map.FailureDomain == placement.RackDomain && before.IsRackTolerant &&
			placement.RankSlots(view.Code.DataSlots, profile, slots) <
				placement.RankSlots(view.Code.DataSlots, profile, current) {
			return view.newPlacementError("too few other racks: %s would not survive the loss of a rack", profile)
		}
	}
	return checkFailureDomain(view, view.Profile, slots,
		min(view.Map.GetTargetRank(), view.Map.RankVolume(&view.Volume)))
}

func checkPendingShards(view *volumeView, operation *volumemeta.Operation) error {
	if err := view.checkNoMaintenance(operation.Pending); err != nil && operation.Class == qos.ClassConversion {
		return err
	}
	requiredBytes := map[topology.NodeID]int64{}
	for _, entry := range operation.Pending {
		// A resumed build holds part of its space already, and its lease asks for the rest.
		if len(operation.ListBuiltSpans()) == 0 {
			requiredBytes[entry.Node] += view.Usage.GetStoredBytes(entry.Role)
		}
		name, use := view.getNodeName(entry.Node), GetSpaceUse(&view.VolumeState, operation, entry.Node)
		switch freeBytes := view.Map.Nodes[entry.Node].GetFreeBytes(use); {
		case !view.isUp(entry):
			return view.newPlacementError("node %s is %s", name, view.Map.Nodes[entry.Node].GetShardState())
		case view.hasWriteFailure(entry.Node):
			return newBlockedError("node %s refuses writes: %s", name, view.WriteFailures[entry.Node])
		case freeBytes < requiredBytes[entry.Node]:
			return newBlockedError("no space: node %s has %d bytes free for %s, and %d are needed", name, freeBytes,
				use, requiredBytes[entry.Node])
		}
	}
	if operation.IsBuilt {
		return nil
	}
	return checkSources(view, operation)
}

// checkSources fails if the pending shards cannot be built now. A conversion or a move also waits for a node
// that is down if it would move more bytes without it. That node returns, or it is lost after the repair delay.
func checkSources(view *volumeView, operation *volumemeta.Operation) error {
	// With every data shard at hand a plan exists, and finding it would be most of a decision's cost.
	if !view.ContainsShard(func(entry volumemeta.Shard) bool {
		return !view.isUp(entry) ||
			entry.Damage != volumemeta.Intact
	}) {
		return nil
	}
	usable := listUsableSources(&view.Volume, view.Map)
	index := slices.IndexFunc(usable, func(entry volumemeta.Shard) bool { return !view.isUp(entry) })
	plan, err := planBuild(view, operation, filterShards(usable, view.isUp))
	if err != nil {
		if operation.IsRepair() && (view.Usage.GetMaxUsedSlots() == 0 ||
			index < 0 && mayRepairNarrowRows(view, operation, usable) || mayReadExcludedNodes(view, operation)) {
			return nil
		}
		return view.newPlacementError("too few shards are reachable to decode the volume")
	}
	if !operation.IsRepair() && index >= 0 {
		if best, err := planBuild(view, operation, usable); err == nil && best.Cost != plan.Cost {
			return fmt.Errorf("node %s is down", view.getNodeName(usable[index].Node))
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

func planBuild(view *volumeView, operation *volumemeta.Operation, sources []volumemeta.Shard) (*erasure.Plan, error) {
	return erasure.NewPlan(erasure.Request{
		Sources: newPlanShards(sources), Targets: newPlanShards(operation.Pending),
		UsedSlots: max(1, view.Usage.GetMaxUsedSlots()), Reencode: operation.Reencode,
	})
}
