package nodeadmin

import (
	"context"
	"maps"
	"slices"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
)

// ConfirmLabels accepts the changed racks and cohorts of the selected nodes, and a renamed rack as a whole. It returns
// the changed nodes as they were before, and the fitted profile of each cohort whose policy is too wide for the failure
// domain.
func (client *Client) ConfirmLabels(
	ctx context.Context, selector cluster.NodeSelector,
) (changed []statusadmin.NodeStatus, narrowed map[string]erasure.Profile, err error) {
	selected, err := client.selectNodes(ctx, selector)
	if err != nil {
		return nil, nil, err
	}
	nodes, err := addRenamedRackNodes(selected.Map, selected.nodes)
	if err != nil {
		return nil, nil, err
	}
	request := map[topology.NodeID]cluster.NodeLabels{}
	for _, node := range nodes {
		if node.UnconfirmedLabels != nil {
			request[node.ID] = *node.UnconfirmedLabels
			changed = append(changed, statusadmin.NewNodeStatus(node))
		}
	}
	if len(changed) == 0 {
		return nil, nil, errkind.Conflict.Errorf("no selected node has an unconfirmed rack or cohort: change its " +
			"configuration file and restart it first")
	}
	if _, err := adminconn.CallRoot(ctx, client.Conn, membership.ConfirmLabels, request); err != nil {
		return nil, nil, err
	}
	if err := client.WaitForProtectionRecords(ctx, slices.Collect(maps.Keys(request))); err != nil {
		return changed, nil, err
	}
	narrowed, err = client.listNarrowedProfiles(ctx)
	return changed, narrowed, err
}

// addRenamedRackNodes returns selected with the other nodes of each rack that it renames. It fails if that would confirm
// the cohort of a node that is not selected.
func addRenamedRackNodes(clusterMap *cluster.Map, selected []cluster.Node) ([]cluster.Node, error) {
	nodes, isListed, isExpanded := slices.Clone(selected), map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	for _, node := range selected {
		isListed[node.ID] = true
	}
	for _, node := range selected {
		if isExpanded[node.ID] {
			continue
		}
		for _, other := range clusterMap.ListRenamedRackNodes(node) {
			isExpanded[other.ID] = true
			if isListed[other.ID] {
				continue
			}
			if labels := other.UnconfirmedLabels; labels.Cohort != other.Cohort {
				return nil, errkind.Conflict.Errorf("the nodes of the new rack %s are confirmed together, and node %s "+
					"also has a new cohort: run `restripe node confirm --rack %[1]s`", labels.Rack, other.Name)
			}
			nodes = append(nodes, other)
		}
	}
	return nodes, nil
}
