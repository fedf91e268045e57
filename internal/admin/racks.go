package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
)

// RackLossStatus says what the loss of one more rack would leave of the data. Shards that are missing now count too.
type RackLossStatus struct {
	// MinFaultTolerance is the number of further node losses that all data survives without any one rack. It is negative
	// if the loss of a rack makes data unreadable.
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

// addDownRacks puts the racks in which every node has failed before the problems, which they usually explain. A rack
// whose data has been rebuilt is no problem by itself.
func (status *Status) addDownRacks() {
	nodeCounts, failedCounts := map[string]int{}, map[string]int{}
	for _, node := range status.Nodes {
		nodeCounts[node.Rack]++
		isDown := node.State == cluster.NodeDown.String() && node.MaintenanceExpiry.IsZero()
		if isDown || node.State == cluster.NodeLost.String() {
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
	if len(status.DownRacks) == 0 || len(status.Problems) == 0 {
		return
	}
	failedCount := 0
	for _, rack := range status.DownRacks {
		failedCount += failedCounts[rack]
	}
	rackCount := len(status.DownRacks)
	status.Problems = slices.Insert(status.Problems, 0, fmt.Sprintf("%s %s %s down, with %s",
		english.PluralWord(rackCount, "rack", ""), JoinNames(status.DownRacks), english.PluralWord(rackCount, "is", "are"),
		english.Plural(failedCount, "node", "")))
}
