package test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

// K28.
func TestKeyRevocationWaitsForASilentGateway(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1")
	key, gateway := cluster.createKey("acme"), cluster.getManifestNode("n00")
	reducedKey := cluster.createKey("reduced")
	require.NoError(t, keepError(key.gateways[0].ListBuckets(t.Context())))
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(gateway.PID, syscall.SIGCONT) }()
	var commands sync.WaitGroup
	for _, commandLine := range []string{
		"key revoke " + key.AccessKey, "key grant --bucket * --rights read " + reducedKey.AccessKey, "customer suspend reduced",
		"customer set acme --request-rate 100",
	} {
		commands.Go(func() {
			_, message, err := captureOutput(cluster.newAdminCommand(strings.Fields(commandLine + " --timeout 30s")...))
			assert.Error(t, err, commandLine)
			assert.Contains(t, message, "may not apply it yet: n00", commandLine)
		})
	}
	commands.Wait()

	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGCONT))
	cluster.runAdminCommand("key", "revoke", key.AccessKey)
	require.Equal(t, "InvalidAccessKeyId", getErrorCode(keepError(key.gateways[0].ListBuckets(t.Context()))))
}

// F1078: the command cannot tell a closed port from a firewall's rejection, behind which the gateway still serves.
func TestKeyRevocationWaitsForAGatewayThatRefusesConnections(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1")
	key := cluster.createKey("acme")
	require.NoError(t, syscall.Kill(cluster.getManifestNode("n00").PID, syscall.SIGKILL))
	cluster.requireCommandFailure("key revoke --timeout 30s "+key.AccessKey, "may not apply it yet: n00")
}

// F1310: a removal does not prove that the gateway's process has ended.
func TestKeyRevocationWaitsForARemovedGateway(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1", "--gateways", "2")
	key := cluster.createKey("acme")
	cluster.runAdminCommand("node", "drain", "n01", "--wait")
	cluster.runAdminCommand("node", "remove", "n01")
	cluster.requireCommandFailure("key revoke --timeout 20s "+key.AccessKey, "just removed or replaced")
}

// L33.
func TestReloadedCertificateWithAnotherRoleRevokesTheReplacedOne(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1")
	node, err := config.LoadServer(cluster.getManifestNode("n08").ConfigFile)
	require.NoError(t, err)
	former, err := rpc.LoadCredentials(node.CredentialsFile)
	require.NoError(t, err)
	node.Roles = append(node.Roles, config.RoleGateway)
	require.NoError(t, config.IssueCredentials(filepath.Join(cluster.directory, "credentials"), []config.Server{node}))

	client := cluster.newClusterClient()
	require.Eventually(t, func() bool {
		clusterMap, err := client.SyncMap(t.Context())
		return err == nil && former.IsAmong(clusterMap.RevokedSerials.ListSerials())
	}, time.Minute, 100*time.Millisecond)
	cluster.waitUntilHealthy()
	require.Regexp(t, `n08 +gateway`, cluster.runAdminCommand("credentials", "list"))
}

// F811.
func TestKeyWhoseSecretCannotBeWrittenIsRevoked(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1")
	output, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer output.Close()
	for _, commandLine := range []string{"key create --customer acme", "key create --customer acme --json", "init"} {
		var message strings.Builder
		command := cluster.newAdminCommand(strings.Fields(commandLine)...)
		command.Stdout, command.Stderr = output, &message
		require.Error(t, command.Run(), commandLine)
		require.Contains(t, message.String(), "no space left", commandLine)
	}
	keys := decodeJSON[[]customeradmin.KeyReport](t, cluster.runAdminCommand("key", "list", "--customer", "acme", "--json"))
	require.Len(t, keys, 2)
	require.True(t, keys[0].IsRevoked && keys[1].IsRevoked)
}

// F1490.
func TestKeyWhoseSecretGoesToAClosedPipeIsRevoked(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	var message strings.Builder
	command := cluster.newAdminCommand("key", "create", "--customer", "acme")
	command.Stdout, command.Stderr = writer, &message
	require.Error(t, command.Run())
	keys := decodeJSON[[]customeradmin.KeyReport](t, cluster.runAdminCommand("key", "list", "--customer", "acme", "--json"))
	require.Len(t, keys, 1)
	require.True(t, keys[0].IsRevoked)
	require.Contains(t, message.String(), "broken pipe; the new key is revoked")
}
