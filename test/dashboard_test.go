package test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dashboard"
	"restripe/internal/admin/dashboard/dashboardtest"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/timewindow"
	"restripe/internal/control/reporting"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

// killRack kills the nodes of r5, none of which is a gateway.
func (cluster *testCluster) killRack() {
	require.NoError(cluster.t, cluster.openProcessControl().KillNodes("n05", "n11", "n17"))
}

func TestMetricsCoverAlertRules(t *testing.T) {
	cluster, objects := startSlowSplit(t)
	process := cluster.startDashboard()
	cluster.verifyObjects(objects[:30])
	cluster.killRack()
	text := process.waitForMetrics("/metrics", "restripe_down_racks 1\n", `restripe_nodes{cohort="c0",state="down"} 3`,
		"restripe_min_fault_tolerance 0\n", `restripe_wave_state{state="running"} 1`,
		"restripe_wave_network_bytes_per_second ")
	require.Contains(t, text, fmt.Sprintf("restripe_wave_cap_bytes_per_second %d\n", 15*62500))

	_, targets := process.fetchPath("/api/targets")
	var readCount int
	var downNames []string
	for _, group := range decodeJSON[[]struct{ Labels map[string]string }](t, targets) {
		status, nodeText := process.fetchPath(group.Labels["__metrics_path__"])
		if status != http.StatusOK {
			downNames = append(downNames, group.Labels["instance"])
			continue
		}
		problems, err := promlint.New(strings.NewReader(nodeText)).Lint()
		require.NoError(t, err)
		require.Empty(t, problems)
		if _, countText, isGateway := strings.Cut(nodeText, "\nrestripe_s3_read_latency_seconds_count "); isGateway {
			line, _, _ := strings.Cut(countText, "\n")
			readCount += decodeJSON[int](t, line)
		}
		text += nodeText
	}
	require.Equal(t, []string{"n05", "n11", "n17"}, downNames)
	require.Equal(t, 30, readCount)

	for _, path := range []string{"../deploy/prometheus/alerts.yml", "../docs/reference/metrics.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`restripe_\w*[a-z]\b`).FindAllString(string(content), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			// The time left is unknown while the wave makes no progress.
			if name != "restripe_wave_remaining_seconds" {
				assert.True(t, regexp.MustCompile(`(?m)^`+name+`(_bucket)?[ {]`).MatchString(text),
					"%s names the missing metric %s", path, name)
			}
		}
	}

	require.Contains(t, cluster.runAdminCommand("__complete", "node", "drain", "--rack", ""), "r4\nr5\n")
	requireFailure(t, cluster.newAdminCommand("dashboard", "--listen", "0.0.0.0:0"), "needs --certificate")
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("admin\n"), 0o600))
	requireFailure(t, cluster.newAdminCommand("dashboard", "--listen", "127.0.0.1:0", "--token-file", tokenPath),
		"at least 26")
}

func TestDashboardShowsWaveWithDeadRack(t *testing.T) {
	chromiumPath := findChromium(t)
	cluster, objects := startSlowSplit(t)
	process, tab := cluster.startDashboard(), startBrowser(t, chromiumPath)
	tab.runActions(chromedp.Navigate(process.baseURL + "/#token=" + process.token))
	waitForTextUnderReads := func(pattern string) {
		waitUntil(t, "the page matches "+pattern, func() bool {
			cluster.verifyObjects(objects[:3])
			time.Sleep(10 * pollInterval)
			return regexp.MustCompile(pattern).MatchString(tab.getText())
		})
	}
	waitForTextUnderReads(`(?s)c0 to 6\+3\s+running\s+([5-9]|\d\d)%.*about \d.* left.*to first byte\s+[\d.]+ ms`)
	require.Equal(t, process.baseURL+"/", evaluateScript[string](tab, "location.href"))

	cluster.killRack()
	waitForTextUnderReads(
		`(?s)degraded.*0 nodes.*3 of 18\s+1 of 6 racks down.*Repair backlog\s+[1-9].*r5\s+rack down.*n17\s+r5\s+c0\s+down: no answer`)
	tab.checkLayouts("wave")

	requireSuccess(t, cluster.newDevCommand("down"))
	tab.waitForText(`stale[^$]*The data below is .* old. The cluster is unreachable: `)
	tab.checkLayouts("unreachable")
	require.NotContains(t, process.waitForMetrics("/metrics", "restripe_cluster_reachable 0"), "restripe_nodes")
	process.stopProcess()
	tab.waitForText(`The dashboard's server is unreachable`)
}

func TestDashboardShowsEarlierWavesAndTheWindow(t *testing.T) {
	const token = "token-of-this-test"
	chromiumPath := findChromium(t)
	acquireClusterSlot(t)
	source, startedAt := dashboardtest.NewSource(40, 5), time.Date(2027, 1, 9, 22, 0, 0, 0, time.UTC)
	for index, state := range []string{
		waveadmin.ConversionWaiting, waveadmin.ConversionFinished, waveadmin.ConversionSuperseded,
	} {
		source.Waves = append(source.Waves, &waveadmin.ConversionReport{
			WaveID: uint64(3 - index), State: state, StartedAt: startedAt.AddDate(0, -index, 0), DurationSeconds: 7200,
			Targets: map[string]erasure.Profile{"old": {DataCount: 12, ParityCount: 4}},
			Blocked: []reporting.BlockedVolume{},
		})
	}
	latest := source.Waves[0]
	latest.Window = timewindow.Window{StartMinute: 22 * 60, EndMinute: 6 * 60}
	latest.ResumesAt = startedAt.AddDate(0, 0, 1)
	source.Status.Conversion = latest
	source.Status.Outages = []string{"writes are refused"}
	source.Status.Problems = []string{"rack rack0 is down", "9 volumes await repair"}
	source.Status.RackLoss = &statusadmin.RackLossStatus{WorstRack: "rack2", LogicalBytesWithoutParity: 1 << 50}
	monitor := dashboard.NewMonitor(source, time.Second)
	go monitor.PollUntilDone(t.Context())
	server := httptest.NewServer(dashboard.NewHandler(monitor, token))
	defer server.Close()

	tab := startBrowser(t, chromiumPath)
	tab.runActions(chromedp.Navigate(server.URL + "#token=" + token))
	tab.waitForText(`2\s+2026-12-09 22:00 UTC\s+2 h 0 min\s+finished\s+old to 12\+4[^$]*superseded`)
	tab.waitForText(`the window 22:00-06:00 UTC opens at 2027-01-10 22:00 UTC`)
	tab.waitForText(`rack rack0 is down\s+writes are refused\s+9 volumes await repair`)
	tab.waitForText(`1.00 PiB without parity if rack rack2 is lost`)
	tab.checkLayouts("history")
}

func TestDashboardShowsLargeClusterAndKeepsNamesAsText(t *testing.T) {
	const markup, token = `<img src=x onerror="document.title='x'">`, "token-of-this-test"
	chromiumPath := findChromium(t)
	acquireClusterSlot(t)
	source := dashboardtest.NewSource(4000, 33)
	source.Status.Nodes[1].Name, source.Status.Nodes[1].Rack, source.Status.Nodes[1].State = markup, markup, "down"
	source.Status.Nodes[2].Rack = markup
	source.Cohorts[0].Name, source.Status.Problems = markup, []string{markup}
	monitor := dashboard.NewMonitor(source, time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go monitor.PollUntilDone(ctx)
	server := httptest.NewServer(dashboard.NewHandler(monitor, token))
	defer server.Close()

	tab := startBrowser(t, chromiumPath)
	tab.runActions(chromedp.Navigate(server.URL), chromedp.SendKeys("#token", "wrong\r"))
	tab.waitForText(`The token is wrong`)
	require.Zero(t, tab.countElements(".node"))
	tab.runActions(chromedp.SendKeys("#token", token+"\r"))
	tab.waitForText(`1 of 34 racks down`)
	require.Equal(t, 4000, tab.countElements(".rack .node"))
	require.Equal(t, 5, strings.Count(tab.getText(), markup),
		"expected a problem, a cohort, a rack, and a node with its rack")
	require.Zero(t, tab.countElements("img"))
	require.Equal(t, "TypeError",
		evaluateScript[string](tab, `try { document.body.innerHTML = "" } catch (error) { error.name }`))
	tab.checkLayouts("large")

	tab.runActions(chromedp.SendKeys("#filter", "NODE3999"))
	tab.waitForText(`node3999\s+rack6\s+new\s+up`)
	require.Equal(t, 1, tab.countElements(".rack"))
	cancel()
	tab.waitForText(`The data below is .* old. The cluster is slow to answer`)
}

func TestDashboardShowsOutageToleranceSpaceAndLostNodes(t *testing.T) {
	const token = "token-of-this-test"
	chromiumPath := findChromium(t)
	acquireClusterSlot(t)
	source := dashboardtest.NewSource(12, 6)
	source.Status.Nodes[1].State, source.Status.Nodes[1].Reason = "lost", "failed disk"
	source.Status.Health = "outage"
	source.Status.Outages = []string{"S3 is unavailable: no gateway is up and out of maintenance"}
	source.Status.LogicalBytesByFaultTolerance = map[int]int64{0: 4 << 50, 3: 36 << 50}
	source.Status.LogicalBytesNotRackTolerant = 2 << 50
	monitor := dashboard.NewMonitor(source, time.Second)
	go monitor.PollUntilDone(t.Context())
	server := httptest.NewServer(dashboard.NewHandler(monitor, token))
	defer server.Close()

	tab := startBrowser(t, chromiumPath)
	tab.runActions(chromedp.Navigate(server.URL + "/#token=" + token))
	tab.waitForText(`(?s)outage.*survives 0\s+4[.0]* PiB\s+survives 3\s+36[.0]* PiB\s+2[.0]* PiB not rack tolerant` +
		`.*Free space\s+45[.0]* TiB\s+of 180 TiB.*S3 is unavailable`)
	tab.runActions(chromedp.SendKeys("#filter", "down"))
	tab.waitForText(`(?s)\b0 up.*node1\s+rack1\s+new\s+lost: failed disk`)
	tab.checkLayouts("outage")
}

func TestDashboardMarksUnknownStateAndIncompleteTotals(t *testing.T) {
	const token = "token-of-this-test"
	chromiumPath := findChromium(t)
	acquireClusterSlot(t)
	source := dashboardtest.NewSource(12, 6)
	status := &source.Status
	status.Health, status.IsFaultToleranceKnown, status.MinFaultTolerance = "unknown", false, 3
	status.VolumeCount, status.StaleTabletCount, status.MissingTabletCount, status.StaleSeconds = 9, 3, 1, 90
	status.Unknowns = []string{"3 tablets did not answer in time: 1, 2, 3"}
	status.Problems = status.Unknowns
	monitor := dashboard.NewMonitor(source, time.Second)
	go monitor.PollUntilDone(t.Context())
	server := httptest.NewServer(dashboard.NewHandler(monitor, token))
	defer server.Close()

	tab := startBrowser(t, chromiumPath)
	tab.runActions(chromedp.Navigate(server.URL + "/#token=" + token))
	tab.waitForText(`(?s)unknown.*Fault tolerance\s+unknown\s+at most 3 nodes.*Data\s+40[.0]* PiB.*without 1 tablet` +
		`\s+up to 1 min 30 s old for 2 tablets.*Unknown: 3 tablets did not answer`)
	tab.checkLayouts("unknown")
	dashboardProcess{t: t, baseURL: server.URL, token: token}.waitForMetrics("/metrics", "restripe_cluster_unknown 1\n",
		"restripe_cluster_outage 0\n", "restripe_missing_tablets 1\n", "restripe_stale_seconds 90\n")
}

// runOutageScenarios requires that status and the metrics agree in each state, and passes the expected text of the page
// to checkPage.
func runOutageScenarios(c *roleCluster, process dashboardProcess, checkPage func(pattern string)) {
	requireState := func(downCount, tolerance int, outage, pattern string, metrics ...string) statusadmin.Status {
		status := c.waitForStatus(fmt.Sprintf("%d nodes are down with tolerance %d", downCount, tolerance),
			func(status statusadmin.Status) bool {
				downNodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node statusadmin.NodeStatus) bool {
					return node.State == "up"
				})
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
	requireState(6, -1, "the keys of tablet 1 are unavailable", "outage.*Data unreadable",
		"restripe_degraded_tablets 1\n", `state="down"} 6`)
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
