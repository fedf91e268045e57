package statusadmin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/describe"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
)

// RackLossStatus says what the loss of one more rack would leave of the data. Shards that are missing now count too.
type RackLossStatus struct {
	// MinFaultTolerance is the number of further node losses that all data survives without any one rack. It is
	// negative if the loss of a rack makes data unreadable.
	MinFaultTolerance            int           `json:"min_fault_tolerance"`
	LogicalBytesByFaultTolerance map[int]int64 `json:"logical_bytes_by_fault_tolerance"`
	// WorstRack leaves the most bytes without any parity, and is empty if no rack leaves any.
	WorstRack                 string `json:"worst_rack,omitempty"`
	LogicalBytesWithoutParity int64  `json:"logical_bytes_without_parity"`
}

// newRackLossStatus returns nil if there is no data.
func newRackLossStatus(totals reporting.RackLossTotals) *RackLossStatus {
	if len(totals.BytesByTolerance) == 0 {
		return nil
	}
	status := &RackLossStatus{
		MinFaultTolerance:            slices.Min(slices.Collect(maps.Keys(totals.BytesByTolerance))),
		LogicalBytesByFaultTolerance: totals.BytesByTolerance,
	}
	for _, rack := range slices.Sorted(maps.Keys(totals.CriticalBytesByRack)) {
		if byteCount := totals.CriticalBytesByRack[rack]; byteCount > status.LogicalBytesWithoutParity {
			status.WorstRack, status.LogicalBytesWithoutParity = rack, byteCount
		}
	}
	return status
}

// hasFailed is false for a node that is stopped for a maintenance.
func (node NodeStatus) hasFailed() bool {
	return node.State == cluster.NodeDown.String() && node.MaintenanceExpiry.IsZero() ||
		node.State == cluster.NodeLost.String()
}

// addDownRacks puts the racks in which every node has failed, and then the other failed nodes, before the problems,
// which they usually explain. A rack or node whose data has been rebuilt is no problem by itself.
func (status *Status) addDownRacks() {
	nodeCounts, failedCounts := map[string]int{}, map[string]int{}
	for _, node := range status.Nodes {
		nodeCounts[node.Rack]++
		if node.hasFailed() {
			failedCounts[node.Rack]++
		}
	}
	status.DownRacks = []string{}
	for rack, failedCount := range failedCounts {
		if failedCount == nodeCounts[rack] {
			status.DownRacks = append(status.DownRacks, rack)
		}
	}
	slices.SortFunc(status.DownRacks, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	if len(status.Problems) == 0 {
		return
	}
	status.addFailedNodes()
	if len(status.DownRacks) == 0 {
		return
	}
	failedCount := 0
	for _, rack := range status.DownRacks {
		failedCount += failedCounts[rack]
	}
	rackCount := len(status.DownRacks)
	status.Problems = slices.Insert(status.Problems, 0, fmt.Sprintf("%s %s %s down, with %s",
		english.PluralWord(rackCount, "rack", ""), describe.JoinNames(status.DownRacks),
		english.PluralWord(rackCount, "is", "are"),
		english.Plural(failedCount, "node", "")))
}

// addFailedNodes makes the failed nodes outside DownRacks the first problem. The reason of a backlog names only the
// node that one of its volumes awaits.
func (status *Status) addFailedNodes() {
	var names []string
	for _, node := range status.Nodes {
		if node.hasFailed() && !slices.Contains(status.DownRacks, node.Rack) {
			names = append(names, node.Name)
		}
	}
	if len(names) > 0 {
		slices.Sort(names)
		status.Problems = slices.Insert(status.Problems, 0, fmt.Sprintf("%s down: %s",
			english.Plural(len(names), "node is", "nodes are"), describe.JoinNames(names)))
	}
}

// addFailureDomain counts data that awaits the conversion to a fitted profile as a problem. The repair backlog has
// each volume that violates the failure domain, except those of which this function warns.
func (status *Status) addFailureDomain(clusterMap *cluster.Map) {
	status.FailureDomain = clusterMap.FailureDomain.String()
	status.Warnings = append(status.Warnings, listFailureDomainWarnings(clusterMap)...)
	hasFittedPolicy := len(clusterMap.ListFittedProfiles()) > 0
	for _, name := range slices.Sorted(maps.Keys(status.LogicalBytesByProfile)) {
		profile, err := erasure.ParseProfile(name)
		byteCount := status.LogicalBytesByProfile[name]
		switch {
		case err != nil || byteCount == 0:
		case clusterMap.NeedsLostNodes(profile):
			status.Warnings = append(status.Warnings, fmt.Sprintf("without the lost nodes there are too few %ss for %s, "+
				"so repaired data does not survive the loss of a further %[1]s: replace them, or convert to a narrower "+
				"profile", clusterMap.FailureDomain, profile))
		case hasFittedPolicy && clusterMap.FitProfile(profile) != profile:
			status.addProblem("%d bytes at %s await the conversion to %s, which survives the loss of a %s",
				byteCount, profile, clusterMap.FitProfile(profile), clusterMap.FailureDomain)
		}
	}
}

func listFailureDomainWarnings(clusterMap *cluster.Map) (warnings []string) {
	domain := clusterMap.FailureDomain
	for _, cohort := range slices.Sorted(maps.Keys(clusterMap.CountCohortNodes())) {
		if err := reconfig.CheckProfileFits(clusterMap, cohort, clusterMap.GetPolicy(cohort).Profile); err != nil {
			warnings = append(warnings, err.Error())
		}
	}
	if clusterMap.DeclinedDomain > domain && !clusterMap.Wave.IsActive() {
		warnings = append(warnings, fmt.Sprintf("the failure domain has been lowered to %s, although every policy "+
			"could "+
			"survive the loss of a %s: `restripe settings --failure-domain %[2]s` raises it", domain,
			clusterMap.DeclinedDomain))
	}
	if clusterMap.IsPausedByUpgrade {
		warnings = append(warnings, fmt.Sprintf("the upgrade has set the failure domain to %s and paused conversions, "+
			"which could remove a larger tolerance of some volumes: accept that with `restripe convert resume`, "+
			"or convert all cohorts to a narrower profile", domain))
	}
	return warnings
}
