package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
)

// runOutageScenarios requires that status and the metrics agree in each state, and passes the expected text of the page to checkPage.
func runOutageScenarios(c *roleCluster, process dashboardProcess, checkPage func(pattern string)) {
	requireState := func(downCount, tolerance int, outage, pattern string, metrics ...string) admin.Status {
		status := c.waitForStatus(fmt.Sprintf("%d nodes are down with tolerance %d", downCount, tolerance), func(status admin.Status) bool {
			downNodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node admin.NodeStatus) bool { return node.State == "up" })
			return len(downNodes) == downCount && status.MinFaultTolerance == tolerance
		})
		require.Contains(c.t, strings.Join(status.Outages, "\n"), outage)
		process.waitForMetrics("/metrics", append(metrics, fmt.Sprintf("restripe_min_fault_tolerance %d\n", tolerance),
			fmt.Sprintf("restripe_cluster_outage %d\n", min(1, len(status.Outages))),
			fmt.Sprintf("restripe_rack_vulnerable_bytes %g\n", float64(status.LogicalBytesRackVulnerable)))...)
		checkPage(fmt.Sprintf(`(?s)%s.*Nodes down\s+%d of`, pattern, downCount))
		return status
	}
	c.retryWhileUnavailable(func() error {
		return c.client.PutObjects(c.t.Context(), workload.NewObjects("large/", []int64{12 * mebibyte}))
	})
	c.waitForReplacement(1)
	require.Zero(c.t, requireState(0, 3, "", "healthy.*0 B not rack tolerant").LogicalBytesRackVulnerable)

	c.runAdminCommand(append([]string{"node", "maintenance", "start", "--force"}, c.storageNames[:3]...)...)
	c.killNodes(c.storageNames[:3]...)
	status := requireState(3, 0, "writes are refused", "MiB not rack tolerant now", "restripe_stopped_nodes 3\n")
	require.Equal(c.t, status.LogicalBytes, status.LogicalBytesRackVulnerable)
	require.Len(c.t, status.Outages, 1)

	c.killNodes(c.storageNames[3])
	requireState(4, -1, "reads are refused", "outage.*Data unreadable")
	c.startNodes(c.storageNames[:4]...)
	c.runAdminCommand(append([]string{"node", "maintenance", "end", "--wait"}, c.storageNames[:3]...)...)

	c.killNodes(c.waitForReplacement(1)[:6]...)
	requireState(6, -1, "the keys of tablet 1 are unavailable", "outage.*Data unreadable", "restripe_degraded_tablets 1\n", `state="down"} 6`)
}

func TestMetricsAgreeWithStatusInOutages(t *testing.T) {
	c := startRoleClusterWithRacks(t, 27, 3, "1h")
	runOutageScenarios(c, startDashboardProcess(t, c.newAdminCommand), func(string) {})
}

func TestDashboardAgreesWithStatusInOutages(t *testing.T) {
	chromiumPath := findChromium(t)
	c := startRoleClusterWithRacks(t, 27, 3, "1h")
	process, tab := startDashboardProcess(t, c.newAdminCommand), startBrowser(t, chromiumPath)
	tab.runActions(chromedp.Navigate(process.baseURL + "/#token=" + process.token))
	runOutageScenarios(c, process, func(pattern string) { tab.waitForText(pattern) })
}
