package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
)

// waitForOutage requires that status, its text and the metrics agree, and that `wait healthy` succeeds and prints the
// outage.
func (cluster *testCluster) waitForOutage(process dashboardProcess, expected string) {
	waitUntil(cluster.t, "status reports the outage "+expected, func() bool {
		return strings.Contains(strings.Join(cluster.getStatus().Outages, "\n"), expected)
	})
	cluster.waitUntilHealthy()
	require.Contains(cluster.t, cluster.runAdminCommand("wait", "healthy"), "Outage: "+expected)
	require.False(cluster.t, cluster.getStatus().IsHealthy)
	require.Regexp(cluster.t, `(?s)Health: +outage.*Outage: +`+expected, cluster.runAdminCommand("status"))
	process.waitForMetrics("/metrics", "restripe_cluster_healthy 0\n", "restripe_cluster_outage 1\n")
}

func TestStatusReportsDeadGatewaysAndFullCluster(t *testing.T) {
	cluster := startCluster(t, "--nodes", "13", "--gateways", "1", "--tablets", "1", "--node-capacity", "24MiB",
		"--repair-delay", "2s")
	process := cluster.startDashboard()
	process.waitForMetrics("/metrics", "restripe_cluster_healthy 1\n", "restripe_cluster_outage 0\n")

	require.NoError(t, cluster.openProcessControl().KillNodes("n00"))
	cluster.waitForOutage(process, "S3 is unavailable: no gateway")
	cluster.restartNodes([]string{"n00"})
	process.waitForMetrics("/metrics", "restripe_cluster_healthy 1\n")

	writeCount := 0
	waitUntil(t, "the cluster is full", func() bool {
		writeCount++
		err := cluster.client.PutObjects(t.Context(),
			workload.NewObjects(fmt.Sprint(writeCount, "/"), slices.Repeat([]int64{6 * mebibyte}, 4)))
		return err != nil && len(cluster.getStatus().Outages) > 0
	})
	cluster.waitForOutage(process, "writes are refused: a write needs 9 storage nodes with free space")
}

func TestIsolatedGatewayAndVanishedShardDirectoryAreReported(t *testing.T) {
	cluster := startCluster(t, "--nodes", "13", "--gateways", "1", "--tablets", "1", "--repair-delay", "2s")
	manifest, control := cluster.readManifest(), cluster.openProcessControl()
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 4))

	damaged := cluster.getManifestNode("n11")
	require.NoError(t, os.RemoveAll(damaged.ShardDirectory))
	waitUntil(t, "n11 is lost with a failed disk", func() bool {
		return slices.ContainsFunc(cluster.getStatus().Nodes, func(node statusadmin.NodeStatus) bool {
			return node.Name == damaged.Name && node.State == "lost" && node.Reason == "failed disk"
		})
	})
	cluster.waitUntilHealthy()

	var peerNames []string
	for _, node := range manifest.Nodes[1:] {
		peerNames = append(peerNames, node.Name)
	}
	waitUntil(t, "the gateway is ready", func() bool { return isGatewayReady(manifest.S3Endpoints[0]) })
	require.NoError(t, control.PauseNodes(peerNames...))
	waitUntil(t, "the isolated gateway is not ready", func() bool { return !isGatewayReady(manifest.S3Endpoints[0]) })
	require.NoError(t, control.ResumeNodes(peerNames...))
	waitUntil(t, "the gateway is ready again", func() bool { return isGatewayReady(manifest.S3Endpoints[0]) })
	cluster.waitUntilHealthy()
	cluster.verifyObjects(objects)
}

// prometheusProcess is a running Prometheus with the shipped configuration and alert rules.
type prometheusProcess struct {
	t       *testing.T
	address string
}

func findPrometheus(t *testing.T) string {
	path, err := exec.LookPath("prometheus")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("prometheus is not installed")
	}
	require.NoError(t, err)
	return path
}

// startPrometheus changes only the dashboard's address and the intervals.
func startPrometheus(t *testing.T, path string, dashboard dashboardProcess) prometheusProcess {
	directory := t.TempDir()
	replacer := strings.NewReplacer(
		"127.0.0.1:7090", strings.TrimPrefix(dashboard.baseURL, "http://"), "interval: 15s", "interval: 1s")
	for _, name := range []string{"prometheus.yml", "alerts.yml"} {
		content, err := os.ReadFile("../deploy/prometheus/" + name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name),
			[]byte(replacer.Replace(string(content))), 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte(dashboard.token), 0o600))
	ports, err := devcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	address := fmt.Sprint("127.0.0.1:", ports.BasePort)
	command := exec.Command(path, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=error",
		"--web.listen-address="+address)
	command.Dir, command.Stderr = directory, t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
	})
	return prometheusProcess{t, address}
}

// waitForQuery returns the value of the first sample, once query has one.
func (process prometheusProcess) waitForQuery(query string) string {
	process.t.Helper()
	var document struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	waitUntil(process.t, "Prometheus has a sample of "+query, func() bool {
		response, err := http.PostForm("http://"+process.address+"/api/v1/query", map[string][]string{"query": {query}})
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&document) == nil && len(document.Data.Result) > 0
	})
	return fmt.Sprint(document.Data.Result[0].Value[1])
}

func (process prometheusProcess) waitForAlert(name string) {
	process.t.Helper()
	process.waitForQuery(fmt.Sprintf("ALERTS{alertname=%q}", name))
}

func (process prometheusProcess) waitForNoAlert(name string) {
	process.t.Helper()
	process.waitForQuery(fmt.Sprintf("absent(ALERTS{alertname=%q})", name))
}

// startMonitoredCluster returns a cluster with one object, whose root shares no quorum with its object tablet.
func startMonitoredCluster(t *testing.T) (*roleCluster, prometheusProcess, statusadmin.Status) {
	path := findPrometheus(t)
	c := startRoleClusterWithRacks(t, 27, 3, "1h")
	prometheus := startPrometheus(t, path, startDashboardProcess(t, c.newAdminCommand))
	c.retryWhileUnavailable(func() error {
		return c.client.PutObjects(t.Context(), workload.NewObjects("large/", []int64{12 * mebibyte}))
	})
	c.waitForReplacement(1)
	status := c.waitUntilUp()
	require.EqualValues(t, 12*mebibyte, status.LogicalBytes)
	prometheus.waitForQuery(fmt.Sprint("sum(restripe_logical_bytes) == ", status.LogicalBytes))
	return c, prometheus, status
}

func TestLostTabletKeepsItsLastFiguresAndRaisesItsAlert(t *testing.T) {
	c, prometheus, healthy := startMonitoredCluster(t)
	root := healthy.Tablets[0]
	victims := slices.DeleteFunc(slices.Clone(healthy.Tablets[1].Members), func(name string) bool {
		return slices.Contains(root.Members, name)
	})[:6]
	c.killNodes(victims...)
	prometheus.waitForAlert("RestripeTabletUnavailable")
	prometheus.waitForAlert("RestripeOutage")
	prometheus.waitForNoAlert("RestripeDataUnreadable")
	prometheus.waitForQuery(
		"restripe_stale_tablets == 1 and restripe_missing_tablets == 0 and restripe_stale_seconds > 3")
	require.Equal(t, fmt.Sprint(healthy.LogicalBytes), prometheus.waitForQuery("sum(restripe_logical_bytes)"))

	// The next leader of the root has never had an answer from the tablet.
	isUnavailable := func(status statusadmin.Status) bool { return status.UnavailableTabletCount == 1 }
	leader := c.waitForStatus("the tablet is unavailable", isUnavailable).Tablets[0].Leader
	c.killNodes(leader)
	status := c.waitForStatus("the root has another leader", isUnavailable)
	require.Equal(t, statusadmin.HealthOutage, status.Health)
	require.Equal(t, healthy.LogicalBytesByProfile, status.LogicalBytesByProfile)
	require.Greater(t, status.StaleSeconds, 3.0)
	require.Regexp(t, `Data: +12[.0]* MiB logical.*the figures of 1 tablet are up to \w+ old`,
		c.runAdminCommand("status"))
	requireFailure(t, c.newAdminCommand("wait", "healthy", "--timeout", "1s"), "restripe: ")

	c.startNodes(append(victims, leader)...)
	require.Zero(t, c.waitUntilUp().StaleTabletCount)
	prometheus.waitForNoAlert("RestripeTabletUnavailable")
}

func TestUnreadableDataRaisesAnAlertThatOutlastsFailedPolls(t *testing.T) {
	c, prometheus, healthy := startMonitoredCluster(t)
	c.killNodes(c.storageNames[:4]...)
	prometheus.waitForAlert("RestripeDataUnreadable")
	prometheus.waitForQuery(fmt.Sprint("restripe_stale_tablets == 0 and restripe_unreadable_bytes == ",
		healthy.LogicalBytes))
	prometheus.waitForNoAlert("RestripeTabletUnavailable")
	const activationQuery = `ALERTS_FOR_STATE{alertname="RestripeNodesDown"}`
	activatedAt := prometheus.waitForQuery(activationQuery)

	rootQuorum := healthy.Tablets[0].Members[:6]
	c.sendSignal(syscall.SIGSTOP, rootQuorum...)
	prometheus.waitForQuery("max_over_time(restripe_cluster_reachable[3s]) == 0")
	prometheus.waitForAlert("RestripeDataUnreadable")
	c.sendSignal(syscall.SIGCONT, rootQuorum...)
	prometheus.waitForQuery("restripe_cluster_reachable == 1")
	require.Equal(t, activatedAt, prometheus.waitForQuery(activationQuery))

	c.startNodes(c.storageNames[:4]...)
	prometheus.waitForNoAlert("RestripeDataUnreadable")
}
