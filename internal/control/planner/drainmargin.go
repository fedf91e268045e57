package planner

import (
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// decideDrainWithMargin is decideDrain, except that it leaves the space between the limits of shard.GrowthUse and
// shard.ClientUse to the volumes that have no equivalent target. PlanDrain does not, so that space is the margin for
// a drain whose volumes move in another order than in its check.
func decideDrainWithMargin(view *volumeView) Step {
	step := decideDrain(view)
	if step.Action != Begin || view.isClassifying || !usesDrainMargin(view, step.Next.Operation) {
		return step
	}
	slots := view.assignSlots(view.listSlots(), step.Next.Operation.Pending)
	nodes := &placer{volumeView: view, isPlacingConversion: true, excludedNodes: view.listAddedSlotNodes()}
	nodes.requiredCohort, _ = placement.GetMostCommonCohort(slots)
	alternative := planDrainMove(nodes, view.listSlotIndexes(view.isDraining))
	if alternative.Action != Begin || usesDrainMargin(view, alternative.Next.Operation) ||
		len(alternative.Next.Operation.Pending) > len(step.Next.Operation.Pending) ||
		!isEquivalentPlacement(view, view.assignSlots(view.listSlots(), alternative.Next.Operation.Pending), slots) {
		return step
	}
	return alternative
}

// usesDrainMargin reports whether the pending shards of operation exceed the free space of shard.GrowthUse on a node.
func usesDrainMargin(view *volumeView, operation *volumemeta.Operation) bool {
	requiredBytes := map[topology.NodeID]int64{}
	return slices.ContainsFunc(operation.Pending, func(entry volumemeta.Shard) bool {
		requiredBytes[entry.Node] += view.Usage.GetStoredBytes(entry.Role)
		return requiredBytes[entry.Node] > view.Map.Nodes[entry.Node].GetFreeBytes(shard.GrowthUse)
	})
}

// isEquivalentPlacement reports whether slots tolerate the same failures as reference, now and after a merge, and span
// cohorts only if reference does.
func isEquivalentPlacement(view *volumeView, slots, reference []placement.Node) bool {
	dataSlots, widest := view.Code.DataSlots, view.getWidestProfile()
	getDomains := func(nodes []placement.Node) [2]placement.Domain {
		return [2]placement.Domain{
			placement.RankSlots(dataSlots, view.Profile, nodes),
			placement.RankSlots(dataSlots, widest, nodes),
		}
	}
	return getDomains(slots) == getDomains(reference) &&
		placement.Evaluate(dataSlots, widest, slots) == placement.Evaluate(dataSlots, widest, reference) &&
		(!placement.SpansCohorts(slots) || placement.SpansCohorts(reference))
}
