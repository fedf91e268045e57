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

// ConfirmLabels accepts the changed racks and cohorts of the selected nodes. It returns the changed nodes as they were
// before, and the fitted profile of each cohort whose policy is too wide for the failure domain.
func (client *Client) ConfirmLabels(
	ctx context.Context, selector cluster.NodeSelector,
) (changed []statusadmin.NodeStatus, narrowed map[string]erasure.Profile, err error) {
	selected, err := client.selectNodes(ctx, selector)
	if err != nil {
		return nil, nil, err
	}
	request := map[topology.NodeID]cluster.NodeLabels{}
	for _, node := range selected.nodes {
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
