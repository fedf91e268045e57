package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/devcluster"
)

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
