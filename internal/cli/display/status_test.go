package display

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
)

func TestPrintStatusSummarizesLargeCluster(t *testing.T) {
	status := &statusadmin.Status{Cohorts: []statusadmin.CohortStatus{{Name: "c0"}}}
	for index := range 3960 {
		node := statusadmin.NodeStatus{
			Name: fmt.Sprint("n", index), Rack: fmt.Sprint("r", index%33), Cohort: "c0", State: "up",
		}
		if node.Rack == "r7" {
			node.State, node.Reason = "down", "no answer"
		}
		status.Nodes = append(status.Nodes, node)
	}
	for id := range uint32(1000) {
		status.Tablets = append(status.Tablets, statusadmin.TabletStatus{ID: id, IsHealthy: id%5 != 0})
		status.Problems = append(status.Problems, fmt.Sprint("problem ", id))
	}
	var output strings.Builder
	PrintStatus(&output, status)
	require.Less(t, strings.Count(output.String(), "\n"), 150)
	for _, expected := range []string{
		`c0 +\S+ +3960 +120 `, `RACK.*\nr7 +120 +120 `, `3840 of 3960 nodes are up`, `n7 +down: no answer`,
		`800 of 1000 tablets`, `and 990 more`,
	} {
		require.Regexp(t, expected, output.String())
	}
}

func TestStatusMarksFiguresThatAreNotCurrent(t *testing.T) {
	for expectedPattern, status := range map[string]statusadmin.Status{
		`2 volumes; the figures of 3 tablets are up to 1m30s old.*unknown; last known: 3 further node losses, 1m30s ago`: {
			VolumeCount: 2, StaleTabletCount: 3, StaleSeconds: 90,
		},
		`Data: +at least .* 2 volumes; the totals lack 1 tablet\n.*unknown; at most 3 further`: {
			VolumeCount: 2, StaleTabletCount: 1, MissingTabletCount: 1,
		},
		`Data: +unknown; the totals lack 3 tablets\n`: {StaleTabletCount: 3, MissingTabletCount: 3},
	} {
		status.Health, status.MinFaultTolerance = statusadmin.HealthUnknown, 3
		var output strings.Builder
		PrintStatus(&output, &status)
		require.Regexp(t, `(?s)Health: +unknown.*`+expectedPattern, output.String())
	}
}

// F825.
func TestStatusPrintsNoNegativeFaultTolerance(t *testing.T) {
	for expectedPattern, status := range map[string]statusadmin.Status{
		`none; unknown for the shards while 2 tablets are unavailable\n\n`: {
			UnavailableTabletCount: 2, IsFaultToleranceKnown: true, LogicalBytesByFaultTolerance: map[int]int64{3: 1},
			RackLoss: &statusadmin.RackLossStatus{MinFaultTolerance: 1},
		},
		`none; some data is unreadable\n`:                 {IsFaultToleranceKnown: true},
		`unknown; last known: some data was unreadable\n`: {StaleTabletCount: 1},
	} {
		status.MinFaultTolerance = -1
		var output strings.Builder
		PrintStatus(&output, &status)
		require.Regexp(t, `Fault tolerance: +`+expectedPattern, output.String())
	}
}
