package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
)

// waitForOutage requires that status, its text and the metrics agree, and that `wait healthy` succeeds and prints the outage.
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
	cluster := startCluster(t, "--nodes", "13", "--gateways", "1", "--tablets", "1", "--node-capacity", "24MiB", "--repair-delay", "2s")
	process := cluster.startDashboard()
	process.waitForMetrics("/metrics", "restripe_cluster_healthy 1\n", "restripe_cluster_outage 0\n")

	require.NoError(t, cluster.openProcessControl().KillNodes("n00"))
	cluster.waitForOutage(process, "S3 is unavailable: no gateway")
	cluster.restartNodes([]string{"n00"})
	process.waitForMetrics("/metrics", "restripe_cluster_healthy 1\n")

	writeCount := 0
	waitUntil(t, "the cluster is full", func() bool {
		writeCount++
		err := cluster.client.PutObjects(t.Context(), workload.NewObjects(fmt.Sprint(writeCount, "/"), slices.Repeat([]int64{6 * mebibyte}, 4)))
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
		return slices.ContainsFunc(cluster.getStatus().Nodes, func(node admin.NodeStatus) bool {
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
