package statusadmin

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/describe"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/tablet"
)

// nodePresence is a map with the nodes that are up in it and have not answered in time. Their state is unknown.
type nodePresence struct {
	*cluster.Map
	isUnresponsive map[topology.NodeID]bool
}

func newNodePresence(clusterMap *cluster.Map, unresponsive []topology.NodeID) nodePresence {
	presence := nodePresence{clusterMap, map[topology.NodeID]bool{}}
	for _, id := range unresponsive {
		presence.isUnresponsive[id] = true
	}
	return presence
}

func (status *Status) addUnknown(format string, arguments ...any) {
	status.Unknowns = append(status.Unknowns, fmt.Sprintf(format, arguments...))
}

// addReportGaps describes everything that report could not confirm.
func (status *Status) addReportGaps(presence nodePresence, report clusterstate.Report) {
	var lateTablets, unresponsiveNames []string
	outdatedCount := 0
	status.StaleTabletCount = len(report.StaleTablets)
	for _, stale := range report.StaleTablets {
		status.StaleSeconds = max(status.StaleSeconds, stale.Age.Seconds())
		if stale.IsMissing {
			status.MissingTabletCount++
		}
		if stale.HasAnswered {
			outdatedCount++
		} else if status.addUnansweredTablet(presence, stale.ID, report.TabletFailures[stale.ID]) != HealthOutage {
			lateTablets = append(lateTablets, fmt.Sprint(stale.ID))
		}
	}
	for _, id := range report.UnresponsiveNodes {
		unresponsiveNames = append(unresponsiveNames, presence.Nodes[id].Name)
	}
	status.addLateAnswers("tablet", lateTablets)
	status.addLateAnswers("node", unresponsiveNames)
	if outdatedCount > 0 {
		status.addUnknown("the figures of %s await the next pass over the volumes",
			english.Plural(outdatedCount, "tablet", ""))
	}
	for _, id := range report.RestartedNodes {
		status.addProblem("node %s has restarted and awaits its audit", presence.Nodes[id].Name)
	}
}

func (status *Status) addLateAnswers(noun string, names []string) {
	if len(names) == 1 {
		status.addUnknown("%s %s did not answer in time", noun, names[0])
	} else if len(names) > 1 {
		status.addUnknown("%s did not answer in time: %s", english.Plural(len(names), noun, ""),
			describe.JoinNames(names))
	}
}

// addUnansweredTablet takes the members from the map, and counts each as a voter. An outage needs evidence: too many
// members are down, or failure, the error of the call, cannot be due to late members.
func (status *Status) addUnansweredTablet(presence nodePresence, id tablet.ID, failure string) Health {
	entry := TabletStatus{ID: uint32(id), Health: HealthOutage}
	var downNames []string
	unresponsiveCount := 0
	for _, member := range presence.Tablets[id].Members {
		node := presence.Nodes[member.ID]
		entry.Members = append(entry.Members, node.Name)
		if node.State != cluster.NodeUp {
			downNames = append(downNames, node.Name)
		} else if presence.isUnresponsive[node.ID] {
			unresponsiveCount++
		}
	}
	tolerance := len(entry.Members) - len(downNames) - (len(entry.Members)/2 + 1)
	switch {
	case tolerance < 0:
		status.addProblem("tablet %d has no quorum without %s", id, english.WordSeries(downNames, "and"))
		tolerance = -1
	case failure != "" && unresponsiveCount <= tolerance:
		status.addProblem("tablet %d has no working leader", id)
		tolerance = -1
	case len(downNames) > 0:
		status.addProblem("tablet %d lacks the replicas on %s", id, english.WordSeries(downNames, "and"))
		entry.Health = HealthDegraded
	default:
		entry.Health = HealthUnknown
	}
	if entry.Health == HealthOutage {
		status.UnavailableTabletCount++
		status.Outages = append(status.Outages,
			fmt.Sprintf("the keys of tablet %d are unavailable: %s", id, cmp.Or(failure, "it has no quorum")))
	}
	status.MinFaultTolerance = min(status.MinFaultTolerance, tolerance)
	status.Tablets = append(status.Tablets, entry)
	return entry.Health
}
