package planner

import (
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
)

// ListExcludedShards returns the sources on nodes that count as down or lost only for a broken link. Such a node still
// answers most builders.
func ListExcludedShards(volume *volumemeta.Volume, clusterMap *cluster.Map) []volumemeta.Shard {
	return filterShards(volume.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		node := clusterMap.Nodes[entry.Node]
		return entry.Damage != volumemeta.Inconsistent && node.GetShardState() != cluster.NodeUp && node.IsExcluded()
	})
}

// ListExcludedSources returns ListExcludedShards if operation is a repair that can build rows of usedSlots with them
// and not without them.
func ListExcludedSources(
	volume *volumemeta.Volume, operation *volumemeta.Operation, clusterMap *cluster.Map, usedSlots int,
) []volumemeta.Shard {
	excluded, up := ListExcludedShards(volume, clusterMap),
		filterShards(volume.ListCommittedShards(), func(entry volumemeta.Shard) bool {
			return entry.Damage != volumemeta.Inconsistent &&
				clusterMap.Nodes[entry.Node].GetShardState() == cluster.NodeUp
		})
	if len(excluded) == 0 || !operation.IsRepair() || canBuildRows(up, operation.Pending, usedSlots) ||
		!canBuildRows(slices.Concat(up, excluded), operation.Pending, usedSlots) {
		return nil
	}
	return excluded
}

// mayReadExcludedNodes lets a repair that needs no such node go first, because it is possible that no builder reaches
// them.
func mayReadExcludedNodes(view *volumeView, operation *volumemeta.Operation) bool {
	return len(ListExcludedSources(&view.Volume, operation, view.Map, view.Usage.GetMaxUsedSlots())) > 0 &&
		!canBeginCompleteRepair(view, filterShards(listUsableSources(&view.Volume, view.Map), view.isUp))
}
