package nodeadmin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/allocator"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/reporting"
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

// listPlacementRefusals returns the error that writes would get after change has been applied to the nodes of ids,
// either at once or after the absent nodes have returned. It omits an error that change does not cause, so that a full
// cluster can be maintained, and one that listWriteRefusals names.
func listPlacementRefusals(clusterMap *cluster.Map, ids []topology.NodeID, change func(*cluster.Node)) []string {
	if len(listWriteRefusals(clusterMap.PreviewNodes(ids, change))) > 0 {
		return nil
	}
	expected := cluster.ListNodeIDs(clusterMap.ListNodes(func(node cluster.Node) bool {
		return !node.State.NeedsRebuild()
	}))
	for _, before := range []*cluster.Map{clusterMap, clusterMap.PreviewNodes(expected, markReturned)} {
		if err := allocator.CheckWritable(before.PreviewNodes(ids, change)); err != nil &&
			allocator.CheckWritable(before) == nil {
			return []string{"writes would be refused: " + err.Error()}
		}
	}
	return nil
}

func isUpGateway(node cluster.Node) bool {
	return node.State == cluster.NodeUp && node.HasRole(config.RoleGateway)
}

// listGatewayRefusals returns a reason if nodes include a gateway that serves, and remaining has none. One that has
// lost its master key file does not remain either, because it fails with its next start or the next new key. Clients
// may reject an invalid issuer, so a gateway with one replaces only its like.
func listGatewayRefusals(remaining *cluster.Map, nodes []cluster.Node, health clusterstate.Report) []string {
	if !slices.ContainsFunc(nodes, health.IsServingGateway) {
		return nil
	}
	gateways := remaining.ListNodes(isUpGateway)
	if len(gateways) == 0 {
		return []string{"no gateway would be left"}
	}
	needsValidChain := slices.ContainsFunc(nodes, func(node cluster.Node) bool {
		return health.IsServingGateway(node) && health.IssuerFailures[node.ID] == ""
	})
	if !slices.ContainsFunc(gateways, func(node cluster.Node) bool {
		return health.IsServingGateway(node) && health.MasterKeyFailures[node.ID] == "" &&
			(!needsValidChain || health.IssuerFailures[node.ID] == "")
	}) {
		return []string{"no gateway with a valid certificate and the master key would be left: see `restripe status`"}
	}
	return nil
}

// fetchGatewayRefusals is listGatewayRefusals with a fresh report, which it fetches only if nodes include a gateway.
func (client *Client) fetchGatewayRefusals(
	ctx context.Context, remaining *cluster.Map, nodes []cluster.Node,
) ([]string, error) {
	if !slices.ContainsFunc(nodes, isUpGateway) {
		return nil, nil
	}
	health, err := adminconn.CallRoot(ctx, client.Conn, clusterstate.GetReport, 0)
	if err != nil {
		return nil, err
	}
	return listGatewayRefusals(remaining, nodes, health), nil
}

const sharingConsequence = "its volumes would be shared with other cohorts, and converted to the most durable of " +
	"their profiles"

// cohortDeficit is a cohort that is too small for a volume without some selected nodes, and not with them.
type cohortDeficit struct {
	size cluster.CohortSize
	// receivers are the other cohorts that have enough nodes for a whole volume.
	receivers []cluster.CohortSize
}

// listCohortDeficits omits a cohort if no other has a node, because nothing can become shared then.
func listCohortDeficits(selected selection) (deficits []cohortDeficit) {
	remaining := selected.PreviewNodes(selected.listIDs(), cluster.NewDrainChange(false))
	var sizes []cluster.CohortSize
	for _, cohort := range slices.Sorted(maps.Keys(selected.CountCohortNodes())) {
		sizes = append(sizes, remaining.GetCohortSize(cohort))
	}
	for _, size := range sizes {
		others := slices.DeleteFunc(slices.Clone(sizes), func(other cluster.CohortSize) bool {
			return other.Name == size.Name || len(other.Nodes) == 0
		})
		if len(others) > 0 && size.HasBecomeTooSmall(selected.GetCohortSize(size.Name)) {
			deficits = append(deficits, cohortDeficit{
				size, slices.DeleteFunc(others, func(other cluster.CohortSize) bool { return !other.HasEnoughNodes() }),
			})
		}
	}
	return deficits
}

func (deficit cohortDeficit) describeRefusal(consequence string) string {
	return fmt.Sprintf("%s, so %s: add nodes to it first, or pass --allow-other-cohorts", deficit.size, consequence)
}

// listCohortRefusals names each cohort that a drain would make too small. With allowsOtherCohorts, it names only
// those whose volumes would overfill their receivers.
func listCohortRefusals(selected selection, usage reporting.UsageReport, allowsOtherCohorts bool) (reasons []string) {
	for _, deficit := range listCohortDeficits(selected) {
		var storedBytes, freeBytes int64
		var names []string
		for id, held := range usage.Nodes {
			if selected.Nodes[id].Cohort == deficit.size.Name {
				storedBytes += held.StoredBytes
			}
		}
		for _, receiver := range deficit.receivers {
			names = append(names, fmt.Sprintf("%s (%s)", receiver.Name, selected.GetPolicy(receiver.Name).Profile))
			for _, node := range receiver.Nodes {
				freeBytes += node.FreeBytes
			}
		}
		switch {
		case !allowsOtherCohorts && len(names) == 0:
			reasons = append(reasons, deficit.describeRefusal(sharingConsequence))
		case !allowsOtherCohorts:
			reasons = append(reasons, deficit.describeRefusal(
				"its volumes would move to cohort "+strings.Join(names, " or ")+" and take that profile"))
		case len(names) > 0 && storedBytes > freeBytes:
			reasons = append(reasons, fmt.Sprintf("%s; it holds %d bytes, and the cohorts that can take its volumes "+
				"have %d free", deficit.size, storedBytes, freeBytes))
		}
	}
	return reasons
}
