package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/dashboard"
	"restripe/internal/admin/dashboard/dashboardtest"
	"restripe/internal/base/timewindow"
	"restripe/internal/control/controller"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

// dashboardProcess is a running `restripe dashboard`.
type dashboardProcess struct {
	t              *testing.T
	baseURL, token string
	stopProcess    func()
}

func (cluster *testCluster) startDashboard() dashboardProcess {
	return startDashboardProcess(cluster.t, cluster.newAdminCommand)
}

func startDashboardProcess(t *testing.T, newAdminCommand func(...string) *exec.Cmd) dashboardProcess {
	command := newAdminCommand("dashboard", "--listen", "127.0.0.1:0", "--interval", "500ms")
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stopProcess := sync.OnceFunc(func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, command.Wait())
	})
	t.Cleanup(stopProcess)
	link, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	baseURL, token, _ := strings.Cut(strings.TrimSpace(link), "/#token=")
	return dashboardProcess{t, baseURL, token, stopProcess}
}

func (process dashboardProcess) fetchPath(path string) (status int, body string) {
	request, err := http.NewRequestWithContext(process.t.Context(), http.MethodGet, process.baseURL+path, nil)
	require.NoError(process.t, err)
	request.Header.Set("Authorization", "Bearer "+process.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(process.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(process.t, err)
	return response.StatusCode, string(content)
}

// waitForMetrics returns the first text at path that has all of substrings.
func (process dashboardProcess) waitForMetrics(path string, substrings ...string) (text string) {
	waitUntil(process.t, fmt.Sprintf("%s has %q", path, substrings), func() bool {
		_, text = process.fetchPath(path)
		return !slices.ContainsFunc(substrings, func(substring string) bool { return !strings.Contains(text, substring) })
	})
	return text
}

// startSlowSplit starts a wave that outlasts the test, at 62.5 kB/s per node.
func startSlowSplit(t *testing.T) (*testCluster, []workload.Object) {
	cluster := startCluster(t, "--profile", "12+3", "--chunk-size", "16KiB", "--volume-size", "4MiB", "--tablets", "1", "--repair-delay", "1h",
		"--link-bandwidth", "5Mbit")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{mebibyte}, 160))
	cluster.runConversion("6+3")
	return cluster, objects
}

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
		"restripe_min_fault_tolerance 0\n", `restripe_wave_state{state="running"} 1`, "restripe_wave_network_bytes_per_second ")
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

	for _, path := range []string{"../deploy/prometheus/alerts.yml", "../docs/guide/monitoring.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`restripe_\w*[a-z]\b`).FindAllString(string(content), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			// The time left is unknown while the wave makes no progress.
			if name != "restripe_wave_remaining_seconds" {
				assert.True(t, regexp.MustCompile(`(?m)^`+name+`(_bucket)?[ {]`).MatchString(text), "%s names the missing metric %s", path, name)
			}
		}
	}

	require.Contains(t, cluster.runAdminCommand("__complete", "node", "drain", "--rack", ""), "r4\nr5\n")
	requireFailure(t, cluster.newAdminCommand("dashboard", "--listen", "0.0.0.0:0"), "needs --certificate")
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("admin\n"), 0o600))
	requireFailure(t, cluster.newAdminCommand("dashboard", "--listen", "127.0.0.1:0", "--token-file", tokenPath), "at least 26")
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
	waitForTextUnderReads(`(?s)degraded.*0 nodes.*3 of 18\s+1 of 6 racks down.*Repair backlog\s+[1-9].*r5\s+rack down.*n17\s+r5\s+c0\s+down: no answer`)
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
	for index, state := range []string{admin.ConversionWaiting, admin.ConversionFinished, admin.ConversionSuperseded} {
		source.Waves = append(source.Waves, &admin.ConversionReport{
			WaveID: uint64(3 - index), State: state, StartedAt: startedAt.AddDate(0, -index, 0), DurationSeconds: 7200,
			Targets: map[string]erasure.Profile{"old": {DataCount: 12, ParityCount: 4}}, Blocked: []controller.BlockedVolume{},
		})
	}
	latest := source.Waves[0]
	latest.Window, latest.ResumesAt = timewindow.Window{StartMinute: 22 * 60, EndMinute: 6 * 60}, startedAt.AddDate(0, 0, 1)
	source.Status.Conversion = latest
	source.Status.Outages, source.Status.Problems = []string{"writes are refused"}, []string{"rack rack0 is down", "9 volumes await repair"}
	source.Status.RackLoss = &admin.RackLossStatus{WorstRack: "rack2", LogicalBytesWithoutParity: 1 << 50}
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
	require.Equal(t, 5, strings.Count(tab.getText(), markup), "expected a problem, a cohort, a rack, and a node with its rack")
	require.Zero(t, tab.countElements("img"))
	require.Equal(t, "TypeError", evaluateScript[string](tab, `try { document.body.innerHTML = "" } catch (error) { error.name }`))
	tab.checkLayouts("large")

	tab.runActions(chromedp.SendKeys("#filter", "NODE3999"))
	tab.waitForText(`node3999\s+rack6\s+new\s+up`)
	require.Equal(t, 1, tab.countElements(".rack"))
	cancel()
	tab.waitForText(`The data below is .* old. The cluster is slow to answer`)
}
