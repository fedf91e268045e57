package admin

import (
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/allocator"
)

// A stop, a drain and a removal share these checks of what clients need: a placement for their writes, and a gateway.

// markStopped is the change of cluster.Map.PreviewNodes for a node that stops.
func markStopped(node *cluster.Node) {
	if node.State == cluster.NodeUp {
		node.State = cluster.NodeDown
	}
}

// markReturned is the change of cluster.Map.PreviewNodes for a node whose outage and maintenance end.
func markReturned(node *cluster.Node) { node.State, node.Intent.MaintenanceExpiry = cluster.NodeUp, 0 }

// listPlacementObstacles returns the error that writes would get after change has been applied to the nodes of ids, either at once
// or after the absent nodes have returned. It omits an error that change does not cause, so that a full cluster can be maintained,
// and one that listWriteObstacles names.
func listPlacementObstacles(clusterMap *cluster.Map, ids []topology.NodeID, change func(*cluster.Node)) []string {
	if len(listWriteObstacles(clusterMap.PreviewNodes(ids, change))) > 0 {
		return nil
	}
	expected := cluster.ListNodeIDs(clusterMap.ListNodes(func(node cluster.Node) bool { return !node.State.NeedsRebuild() }))
	for _, before := range []*cluster.Map{clusterMap, clusterMap.PreviewNodes(expected, markReturned)} {
		if err := allocator.CheckWritable(before.PreviewNodes(ids, change)); err != nil && allocator.CheckWritable(before) == nil {
			return []string{"writes would be refused: " + err.Error()}
		}
	}
	return nil
}

func isUpGateway(node cluster.Node) bool {
	return node.State == cluster.NodeUp && node.HasRole(config.RoleGateway)
}

// listGatewayObstacles returns a reason if nodes include a running gateway, and remaining has none that is up.
func listGatewayObstacles(remaining *cluster.Map, nodes []cluster.Node) []string {
	if slices.ContainsFunc(nodes, isUpGateway) && len(remaining.ListNodes(isUpGateway)) == 0 {
		return []string{"no gateway would be left"}
	}
	return nil
}
