package admin

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
	"restripe/internal/tablet"
)

// addReportGaps makes a problem of everything that report could not confirm, so an incomplete status is never healthy.
func (status *Status) addReportGaps(clusterMap *cluster.Map, report coordinator.Report) {
	for _, id := range report.UnansweredTablets {
		status.addUnansweredTablet(clusterMap, id, report)
	}
	if report.OutdatedTabletCount > 0 {
		status.addProblem("the figures of %s precede the latest change of leader, nodes or shards", english.Plural(report.OutdatedTabletCount, "tablet", ""))
	}
	for _, id := range report.RestartedNodes {
		status.addProblem("node %s has restarted and awaits its audit", clusterMap.Nodes[id].Name)
	}
}

// addUnansweredTablet takes the members from clusterMap, and counts each as a voter.
func (status *Status) addUnansweredTablet(clusterMap *cluster.Map, id tablet.ID, report coordinator.Report) {
	listNames := func(peers []topology.Peer) (names []string) {
		for _, peer := range peers {
			names = append(names, clusterMap.Nodes[peer.ID].Name)
		}
		return names
	}
	members, absent := listNames(clusterMap.Tablets[id].Members), listNames(coordinator.ListAbsentMembers(clusterMap, id, report.SilentNodes))
	tolerance := len(members) - len(absent) - (len(members)/2 + 1)
	if tolerance < 0 {
		status.addProblem("tablet %d has no quorum without %s; the totals lack its volumes", id, english.WordSeries(absent, "and"))
	} else {
		status.addProblem("tablet %d did not answer in time; the totals lack its volumes", id)
	}
	if failure, isUnavailable := report.TabletFailures[id]; isUnavailable || tolerance < 0 {
		status.Outages = append(status.Outages, fmt.Sprintf("the keys of tablet %d are unavailable: %s", id, cmp.Or(failure, "it has no quorum")))
		tolerance = min(tolerance, -1)
	}
	status.MinFaultTolerance = min(status.MinFaultTolerance, tolerance)
	status.Tablets = append(status.Tablets, TabletStatus{ID: uint32(id), Members: members})
}
