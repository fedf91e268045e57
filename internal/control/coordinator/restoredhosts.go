package coordinator

import (
	"maps"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
)

// narrowRestoredPolicies makes new volumes keep the tolerance of the backup although nodes have changed their hosts since. It follows
// the registration of all nodes that the restore has reached. A restore cannot refuse a node, so a cohort of the active wave that
// needs a narrower profile leaves that wave. It stays paused if it was.
func (editor mapEditor) narrowRestoredPolicies() error {
	restored := editor.PreviewNodes(nil, nil)
	maps.Copy(restored.Nodes, editor.changes.nodes)
	restored.Wave = cluster.Wave{}
	if err := restored.NarrowPolicies(estimateMapBeforeMoves(editor.Map, restored, editor.indexNameHolders())); err != nil {
		return err
	}
	return editor.putNarrowedPolicies(restored.Policies)
}

// estimateMapBeforeMoves returns backup, whose name holders are holders, with the nodes that have joined since. It omits those and the
// unreached nodes at each host address at which only other hosts' storage nodes have answered. A host has probably got that address,
// so they would count on the wrong host.
func estimateMapBeforeMoves(backup, restored *cluster.Map, holders map[string]cluster.Node) *cluster.Map {
	hasArrival, hasOriginalNode, hasMovedName := map[string]bool{}, map[string]bool{}, map[string]bool{}
	var laterNodes []cluster.Node
	for id, node := range restored.Nodes {
		switch host := node.GetHost(); {
		case node.State != cluster.NodeUp || !node.HasRole(config.RoleStorage):
		case host == backup.Nodes[id].GetHost():
			hasOriginalNode[host] = true
		case backup.Nodes[id].ID == id:
			hasArrival[host] = true
		case holders[node.Name].ID == 0:
			laterNodes = append(laterNodes, node)
		case holders[node.Name].GetHost() != host:
			hasMovedName[host] = true
		}
	}
	confirmed := backup.PreviewNodes(nil, nil)
	maps.DeleteFunc(confirmed.Nodes, func(id topology.NodeID, node cluster.Node) bool {
		state := restored.Nodes[id].State
		return state != cluster.NodeUp && state != cluster.NodeReplaced && hasArrival[node.GetHost()] && !hasOriginalNode[node.GetHost()]
	})
	for _, node := range laterNodes {
		if host := node.GetHost(); hasOriginalNode[host] || !hasArrival[host] && !hasMovedName[host] {
			confirmed.Nodes[node.ID] = node
		}
	}
	// The index of backup lists other nodes, possibly as many.
	return &cluster.Map{Nodes: confirmed.Nodes}
}
