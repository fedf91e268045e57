package coordinator

import (
	"log/slog"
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
	if err := restored.NarrowPolicies(omitNodesOfReassignedHosts(editor.Map, restored)); err != nil || maps.Equal(restored.Policies, editor.Policies) {
		return err
	}
	cancellation := WaveStateRequest{State: cluster.WaveCancelled}
	for cohort, policy := range restored.Policies {
		if editor.Wave.HasActiveCohort(cohort) && policy != editor.GetPolicy(cohort) {
			cancellation.Cohorts = append(cancellation.Cohorts, cohort)
		}
	}
	if len(cancellation.Cohorts) > 0 {
		if err := setWaveState(editor, cancellation); err != nil {
			return err
		}
	}
	slog.Warn("narrowing the profile of new data, because a node has changed its host since the backup", "policies", restored.Policies, "cancelled_cohorts", cancellation.Cohorts)
	next := editor.changes.config
	next.Policies, next.Pause = restored.Policies, editor.GetPause()
	editor.putConfig(next)
	return nil
}

// omitNodesOfReassignedHosts returns backup without each unreached node at whose host address only other hosts' storage nodes
// have answered. Its own host has probably got a new address, so restored lists it on the wrong one.
func omitNodesOfReassignedHosts(backup, restored *cluster.Map) *cluster.Map {
	hasArrival, hasOriginalNode := map[string]bool{}, map[string]bool{}
	for id, node := range restored.Nodes {
		switch host := node.GetHost(); {
		case node.State != cluster.NodeUp || !node.HasRole(config.RoleStorage):
		case host == backup.Nodes[id].GetHost():
			hasOriginalNode[host] = true
		case backup.Nodes[id].ID == id:
			hasArrival[host] = true
		}
	}
	confirmed := backup.PreviewNodes(nil, nil)
	maps.DeleteFunc(confirmed.Nodes, func(id topology.NodeID, node cluster.Node) bool {
		state := restored.Nodes[id].State
		return state != cluster.NodeUp && state != cluster.NodeReplaced && hasArrival[node.GetHost()] && !hasOriginalNode[node.GetHost()]
	})
	return confirmed
}
