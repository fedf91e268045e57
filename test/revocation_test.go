package test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// K28.
func TestKeyRevocationWaitsForASilentGateway(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1")
	key, gateway := cluster.createKey("acme"), cluster.getManifestNode("n00")
	require.NoError(t, keepError(key.gateways[0].ListBuckets(t.Context())))
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(gateway.PID, syscall.SIGCONT) }()
	cluster.requireCommandFailure("key revoke --timeout 30s "+key.AccessKey, "may still accept it: n00")

	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGCONT))
	cluster.runAdminCommand("key", "revoke", key.AccessKey)
	require.Equal(t, "InvalidAccessKeyId", getErrorCode(keepError(key.gateways[0].ListBuckets(t.Context()))))
}

// F1078: the command cannot tell a closed port from a firewall's rejection, behind which the gateway still serves.
func TestKeyRevocationWaitsForAGatewayThatRefusesConnections(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1")
	key := cluster.createKey("acme")
	require.NoError(t, syscall.Kill(cluster.getManifestNode("n00").PID, syscall.SIGKILL))
	cluster.requireCommandFailure("key revoke --timeout 30s "+key.AccessKey, "may still accept it: n00")
}
