package inspector

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/control/volumeindex"
	"restripe/internal/metadata/volumemeta"
)

// subtractFreeBytes changes preview, which must be a result of cluster.Map.PreviewNodes.
func subtractFreeBytes(preview *cluster.Map, id topology.NodeID, byteCount int64) {
	if node, exists := preview.Nodes[id]; exists {
		node.FreeBytes, node.RepairFreeBytes = max(0, node.FreeBytes-byteCount), max(0, node.RepairFreeBytes-byteCount)
		preview.Nodes[id] = node
	}
}

// planDrain subtracts the copies of the returned step, and the growth of a conversion that must precede it, from the
// free space in draining, so that later volumes cannot use it again.
func planDrain(preview *reporting.Preview, state volumemeta.VolumeState, draining planner.Environment) planner.Step {
	if preview.IsDrainTruncated() {
		return planner.Step{}
	}
	takeFreeBytes := func(id topology.NodeID, byteCount int64) {
		preview.CopiedBytes[id] += byteCount
		subtractFreeBytes(draining.Map, id, byteCount)
	}
	step := planner.PlanDrain(state, draining)
	// The nodes have already subtracted the leases of a move in progress.
	if step.Action == planner.Begin && !state.Operation.IsMove() {
		for _, pending := range step.Next.Operation.Pending {
			takeFreeBytes(pending.Node, state.Usage.GetStoredBytes(pending.Role))
		}
	}
	// The same holds for a conversion in progress.
	if step.Err == nil && !draining.Map.CanPlaceProfile(state.Profile) && state.GetConversion() == nil {
		for id, change := range planner.ListSpaceChanges(&state, draining.Map.GetTargetProfile(&state.Volume), false) {
			// The move frees the growth on a draining node again.
			if node, exists := draining.Map.Nodes[id]; exists && node.IsPermanent() &&
				change.WrittenBytes > change.FreedBytes {
				takeFreeBytes(id, change.WrittenBytes-change.FreedBytes)
			}
		}
	}
	return step
}

func newNodeSet(ids ...topology.NodeID) map[topology.NodeID]bool {
	set := map[topology.NodeID]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

var errUndecodableBlocks = errors.New("its undecodable blocks may need them; first delete the objects that " +
	"`restripe object damaged --unreadable` lists, and run `restripe gc --wait`")

// PreviewNodes serves reporting.PreviewNodes.
func (inspector *Inspector) PreviewNodes(
	ctx context.Context, request reporting.PreviewRequest,
) (*reporting.Preview, error) {
	selected, stopped := newNodeSet(request.Nodes...), newNodeSet(slices.Concat(request.Nodes, request.AlsoStopped)...)
	var entries []*volumeindex.Entry
	err := inspector.Index.VisitVolumes(ctx, request.MapVersion, func(entry *volumeindex.Entry, _ planner.Environment) {
		if entry.State.ContainsShard(func(listed volumemeta.Shard) bool { return selected[listed.Node] }) {
			entries = append(entries, new(*entry))
		}
	})
	clusterMap := inspector.Cluster.GetMap()
	preview := reporting.NewPreview()
	draining := inspector.Index.GetEnvironment(clusterMap.PreviewNodes(request.Nodes,
		cluster.NewDrainChange(request.AllowsOtherCohorts)).WithDerivedValues())
	for id, byteCount := range request.TakenBytes {
		subtractFreeBytes(draining.Map, id, byteCount)
	}
	visitErr := inspector.Index.VisitEntries(ctx, entries, func(entry *volumeindex.Entry) {
		if !entry.State.IsSealed {
			preview.OpenCount++
		}
		if entry.State.Usage.LogicalBytes == 0 {
			return
		}
		var step planner.Step
		if request.IsDrain {
			step = planDrain(preview, entry.State, draining)
		} else {
			hasOtherLoss := slices.ContainsFunc(entry.State.Shards, func(listed volumemeta.Shard) bool {
				return !selected[listed.Node] && (stopped[listed.Node] || !clusterMap.IsShardHealthy(listed))
			})
			tolerance := planner.GetToleranceWithout(clusterMap, entry.State, func(id topology.NodeID) bool {
				return stopped[id]
			})
			preview.MinTolerance = min(preview.MinTolerance, tolerance)
			step = planner.Step{Err: errors.New(reporting.DescribeTolerance(tolerance))}
			step.IsBlocked = tolerance < reporting.GetRequiredTolerance(request.NeedsMargin && hasOtherLoss)
			if len(entry.State.UndecodableBlocks) > 0 {
				preview.MinTolerance = min(preview.MinTolerance, -1)
				step = planner.Step{IsBlocked: true, Err: errUndecodableBlocks}
			}
		}
		if step.IsBlocked {
			preview.Refusals.AddVolume(entry.State.ID, step)
		}
	})
	return preview, cmp.Or(err, visitErr)
}
