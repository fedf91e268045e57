package statusadmin

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/allocator"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/tablet"
)

// listOutages returns a line for each reason why clients are refused although no data need be lost. It applies the
// checks of the write path itself, so that the two cannot disagree. The result is never nil.
func listOutages(clusterMap *cluster.Map, report clusterstate.Report) []string {
	outages := []string{}
	gateways := clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.HasRole(config.RoleGateway) && node.State == cluster.NodeUp && !node.IsInMaintenance()
	})
	if len(gateways) == 0 {
		outages = append(outages, "S3 is unavailable: no gateway is up and out of maintenance")
	} else if !slices.ContainsFunc(gateways, report.IsServingGateway) {
		outages = append(outages, "S3 is unavailable: no gateway has both a valid certificate and the master key")
	}
	if err := allocator.CheckWritable(clusterMap); err != nil {
		outages = append(outages, "writes are refused: "+err.Error())
	}
	if blockCount := report.Summary.UndecodableBlockCount; blockCount > 0 {
		outages = append(outages, english.Plural(int(blockCount), "block", "")+" cannot be decoded: `restripe "+
			"object damaged --unreadable` lists the objects")
	}
	for _, membership := range report.Memberships {
		isLowOnSpace := func(id topology.NodeID) bool { return slices.Contains(membership.MembersLowOnSpace, id) }
		if err := tablet.CheckVoterSpace(membership.Members, isLowOnSpace); err != nil {
			outages = append(outages, fmt.Sprintf("tablet %d refuses writes: %v", membership.Tablet, err))
		}
	}
	return outages
}

func (status *Status) addCertificateFailures(failures map[topology.NodeID]string) {
	status.addNodeWarnings(failures, "S3 clients can reject gateway %s: %s",
		func(node *NodeStatus) { node.HasInvalidCertificate = true })
}

func (status *Status) addMasterKeyFailures(failures map[topology.NodeID]string) {
	status.addNodeWarnings(failures, "gateway %s lacks the master key, and serves nothing after a start: %s",
		func(node *NodeStatus) { node.LacksMasterKey = true })
}

// addNodeWarnings requires that the nodes have been added. format takes the name of a node and its failure.
func (status *Status) addNodeWarnings(failures map[topology.NodeID]string, format string, markNode func(*NodeStatus)) {
	failuresByID := map[string]string{}
	for id, failure := range failures {
		failuresByID[id.String()] = failure
	}
	for index, node := range status.Nodes {
		if failure, hasFailure := failuresByID[node.ID]; hasFailure {
			markNode(&status.Nodes[index])
			status.Warnings = append(status.Warnings, fmt.Sprintf(format, node.Name, failure))
		}
	}
}
