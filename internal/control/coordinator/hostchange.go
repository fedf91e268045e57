package coordinator

import (
	"log/slog"
	"maps"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/placement"
)

// planHostChanges returns the configuration under which new volumes keep their host tolerance although changedNodes have left
// their hosts. It fails if that would change the target of the active wave. It requires m.mutex.
//
// While all nodes of a host get a new address, the map lists them on two hosts, and may appear to be host tolerant. So the tolerance
// to keep omits each host on which no storage node answers. It also omits the silent nodes of a destination, which may be part of a swap.
func (m *monitor) planHostChanges(previous *cluster.Map, current cluster.Config, changedNodes map[topology.NodeID]cluster.Node) (cluster.Config, error) {
	getHost := func(node cluster.Node) string { return node.GetPlacementNode().GetDomainName(placement.HostDomain) }
	destinations := map[string]bool{}
	for id, node := range changedNodes {
		if recorded, exists := previous.Nodes[id]; !exists || node.GetHost() != recorded.GetHost() {
			destinations[getHost(node)] = true
		}
	}
	if len(destinations) == 0 {
		return current, nil
	}
	isAnswering := func(node cluster.Node) bool { return m.observations[node.ID].isAnsweringAt(node.Address) }
	activeHosts := map[string]bool{}
	for _, node := range previous.Nodes {
		if node.HasRole(config.RoleStorage) && isAnswering(node) {
			activeHosts[getHost(node)] = true
		}
	}
	confirmed := previous.PreviewNodes(nil, nil)
	maps.DeleteFunc(confirmed.Nodes, func(_ topology.NodeID, node cluster.Node) bool {
		return !activeHosts[getHost(node)] || destinations[getHost(node)] && !isAnswering(node)
	})
	next := previous.PreviewNodes(nil, nil)
	maps.Copy(next.Nodes, changedNodes)
	next.Config = current
	err := next.NarrowPolicies(confirmed)
	return next.Config, err
}

// narrowAfterHostChanges only warns during a wave, because it is too late for a refusal. It requires m.mutex.
func (m *monitor) narrowAfterHostChanges(editor mapEditor) {
	next, err := m.planHostChanges(editor.Map, editor.changes.config, editor.changes.nodes)
	if err != nil {
		slog.Warn("a node has changed its host", "error", err)
	} else if !maps.Equal(next.Policies, editor.changes.config.Policies) {
		slog.Warn("narrowing the profile of new data, because a node has changed its host", "policies", next.Policies)
		editor.putConfig(next)
	}
}

// checkHostChange fails if the active wave keeps new volumes from being narrowed for the move of node to address. It requires m.mutex.
func (m *monitor) checkHostChange(clusterMap *cluster.Map, node cluster.Node, address string) error {
	node.Address = address
	_, err := m.planHostChanges(clusterMap, clusterMap.Config, map[topology.NodeID]cluster.Node{node.ID: node})
	return err
}

// isAnsweringAt reports whether the latest probe of the node has succeeded at address. It accepts a nil observation.
func (seen *observation) isAnsweringAt(address string) bool {
	return seen != nil && seen.reply != nil && seen.failedAt.IsZero() && seen.reply.Info.Address == address
}
