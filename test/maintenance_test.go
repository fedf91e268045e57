package test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
)

// TestRollingRestartFailsNoRequest follows "Restart every node" in docs/guide/nodes.md, during a wave.
func TestRollingRestartFailsNoRequest(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "16", "--gateways", "2", "--profile", "12+3", "--tablets", "2",
		"--conversion-cap", "0.05%")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 10))
	manifest := cluster.readManifest()
	traffic := cluster.newGatewayClient(startLoadBalancer(t, manifest.S3Endpoints)).StartTraffic(t.Context(),
		workload.TrafficOptions{
			Seed: 1, WorkerCount: 4, MaxObjectSize: mebibyte, RequestInterval: 5 * pollInterval, StaticObjects: objects,
		})
	defer traffic.StopWorkers()
	cluster.startSplit()
	for index, node := range manifest.Nodes {
		// Every second node gets only the signal.
		if index%2 == 0 {
			cluster.runAdminCommand("node", "maintenance", "start", "--wait", node.Name)
		}
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGTERM))
		cluster.waitForExit(node.Name)
		requireSuccess(t, cluster.newDevCommand("start-node", node.Name))
		cluster.runAdminCommand("node", "maintenance", "end", "--wait", node.Name)
		cluster.waitUntilHealthy()
		if index < len(manifest.S3Endpoints) {
			waitUntil(t, "the gateway is ready", func() bool { return isGatewayReady(manifest.S3Endpoints[index]) })
		}
	}
	require.NoError(t, traffic.VerifyHistory(t.Context()))
	t.Log(traffic.GetReport())
	require.NoError(t, traffic.GetReport().CheckNoRefusals())
	cluster.convertAndWait("6+3")
	cluster.verifyObjects(objects)
}

func TestMaintenanceOfGatewayEndsAfterLoadBalancerCanHavePolledIt(t *testing.T) {
	const loadBalancerPollInterval = 2 * time.Second
	cluster := startCluster(t, "--tablets", "1")
	nodes := cluster.readManifest().Nodes
	gateway := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.S3Address != "" })]
	cluster.runAdminCommand("node", "maintenance", "start", gateway.Name, "--force")
	startedAt := time.Now()
	cluster.runAdminCommand("node", "maintenance", "end", gateway.Name, "--wait")
	require.Greater(t, time.Since(startedAt), 2*loadBalancerPollInterval)
	require.True(t, isGatewayReady("http://"+gateway.S3Address))
}

// F1004.
func TestMaintenanceEndsBesideADeadNode(t *testing.T) {
	for state, repairDelay := range map[string]string{"lost": "1s", "down": "1h"} {
		t.Run(state, func(t *testing.T) {
			c := startRoleCluster(t, 1, repairDelay)
			dead, restarted := c.storageNames[0], c.storageNames[1]
			c.killNodes(dead)
			c.waitForStatus("the killed node is "+state, func(status statusadmin.Status) bool {
				return findNodeStatus(t, status, dead).State == state
			})
			c.runAdminCommand("node", "maintenance", "start", "--force", "--rack", dead, "--rack", restarted)
			c.killNodes(restarted)
			endArguments := []string{"node", "maintenance", "end", "--wait", "--rack", dead, "--rack", restarted}
			requireFailure(t, c.newAdminCommand(append(endArguments, "--timeout", "5s")...), "timeout")
			c.startNodes(restarted)
			c.runAdminCommand(append(endArguments, "--timeout", "1m")...)
			for _, node := range decodeJSON[statusadmin.Status](t, c.runAdminCommand("status", "--json")).Nodes {
				require.Zero(t, node.MaintenanceExpiry, node.Name)
			}
		})
	}
}

func findNodeStatus(t *testing.T, status statusadmin.Status, name string) statusadmin.NodeStatus {
	index := slices.IndexFunc(status.Nodes, func(node statusadmin.NodeStatus) bool { return node.Name == name })
	require.GreaterOrEqual(t, index, 0, name)
	return status.Nodes[index]
}
