package statemachine

import (
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/metadata"
)

// ListExcludedSources returns the shards on nodes that count as down or lost only for a broken link, if operation is a repair
// that can build rows of usedSlots with them and not without them. Such a node still answers most builders.
func ListExcludedSources(volume *metadata.Volume, operation *metadata.Operation, clusterMap *cluster.Map, usedSlots int) []metadata.Shard {
	var up, excluded []metadata.Shard
	for _, entry := range volume.ListCommittedShards() {
		switch node := clusterMap.Nodes[entry.Node]; {
		case entry.Damage == metadata.Inconsistent:
		case node.GetShardState() == cluster.NodeUp:
			up = append(up, entry)
		case node.DownReason == cluster.BrokenLink && node.State != cluster.NodeReplaced && !node.Intent.IsRemoved:
			excluded = append(excluded, entry)
		}
	}
	if len(excluded) == 0 || !operation.IsRepair() || canBuildRows(up, operation.Pending, usedSlots) ||
		!canBuildRows(slices.Concat(up, excluded), operation.Pending, usedSlots) {
		return nil
	}
	return excluded
}

// mayReadExcludedNodes lets a repair that needs no such node go first, because it is possible that no builder reaches them.
func (d *decision) mayReadExcludedNodes(operation *metadata.Operation) bool {
	return len(ListExcludedSources(&d.Volume, operation, d.Map, d.Usage.GetMaxUsedSlots())) > 0 && !d.canBeginCompleteRepair(filterShards(listUsableSources(&d.Volume, d.Map), d.isUp))
}
