package crash

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
)

// issueUnlistedCertificate returns a new file of the holder of path, of which the cluster knows nothing.
func (c *testCluster) issueUnlistedCertificate(path string) string {
	issuer, err := config.LoadIssuer(filepath.Dir(c.admin.CredentialsFile))
	require.NoError(c.t, err)
	credentials, err := rpc.LoadCredentials(path)
	require.NoError(c.t, err)
	path = filepath.Join(c.t.TempDir(), "unlisted.pem")
	require.NoError(c.t, issuer.IssueFile(path, credentials.GetHolder(), credentials.GetRoles()...))
	return path
}

func (c *testCluster) probeWithFile(path string) error {
	_, err := c.sendProbe(c.openRPCClient(path), c.metadataNodes[0], liveness.ProbeRequest{})
	return err
}

// F778, F779.
func TestRevokedNameHasNoValidCertificateUntilItIsReissued(t *testing.T) {
	c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
	administratorFile, node := c.issueAdministrator("alice", config.RoleAdmin), c.storageNodes[0]
	revokeAdministrator := func() {
		_, err := c.admin.RevokeCertificates(c.ctx, "alice", false)
		require.NoError(t, err)
	}
	removeNode := func() {
		c.stopNodes(node)
		c.waitUntilLost(node)
		require.NoError(t, c.admin.RemoveNodes(c.ctx, selectNodes(node), true, false))
	}
	for _, test := range []struct {
		path   string
		revoke func()
	}{
		{administratorFile, revokeAdministrator}, {administratorFile, revokeAdministrator},
		{node.settings.CredentialsFile, removeNode},
	} {
		unlistedFile := c.issueUnlistedCertificate(test.path)
		require.NoError(t, c.probeWithFile(unlistedFile))
		test.revoke()
		require.ErrorIs(t, c.probeWithFile(unlistedFile), rpc.ErrRevoked)

		_, err := c.admin.ReissueCredentials(c.ctx, "", test.path)
		require.NoError(t, err)
		require.NoError(t, c.probeWithFile(test.path))
		require.ErrorIs(t, c.probeWithFile(unlistedFile), rpc.ErrRevoked)
	}
}

// F1267: a restore omits the certificates that were issued after its backup from the list.
func TestRevocationOfAnUnlistedNameTakesEffect(t *testing.T) {
	c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
	issuer, err := config.LoadIssuer(filepath.Dir(c.admin.CredentialsFile))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "unlisted.pem")
	require.NoError(t, issuer.IssueFile(path, rpc.Holder{Name: "alice"}, config.RoleAdmin))
	require.NoError(t, c.probeWithFile(path))
	_, err = c.admin.RevokeCertificates(c.ctx, "alice", false)
	require.ErrorIs(t, c.probeWithFile(path), rpc.ErrRevoked)
	require.ErrorContains(t, err, "check its spelling")
}

// L33.
func TestRemovalWaitsUntilNoOtherNodeUsesTheCertificate(t *testing.T) {
	c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
	removed, sharing := c.storageNodes[0], c.storageNodes[1]
	restartWithFile := func(path string) {
		c.stopNodes(sharing)
		sharing.settings.CredentialsFile = path
		c.startNodes(sharing)
	}
	ownFile, sharedFile := sharing.settings.CredentialsFile, c.issueUnlistedCertificate(removed.settings.CredentialsFile)
	restartWithFile(sharedFile)
	c.stopNodes(removed)
	c.waitUntilLost(removed)
	require.ErrorContains(t, c.admin.RemoveNodes(c.ctx, selectNodes(removed), true, false),
		"runs with a certificate of "+removed.settings.Name)
	restartWithFile(ownFile)
	require.NoError(t, c.admin.RemoveNodes(c.ctx, selectNodes(removed), true, false))
	require.ErrorIs(t, c.probeWithFile(sharedFile), rpc.ErrRevoked)
}

// L30.
func TestStorageCertificateTakesAnotherIDOnlyWithItsDirectory(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.waitForAccessKeys()
	node, other := c.storageNodes[0], c.storageNodes[1]
	peer := topology.Peer{ID: c.getNodeRecord(node).ID, Address: other.settings.Address}
	c.stopNodes(node, other)
	node.settings.Name, node.settings.Address = other.settings.Name, other.settings.Address
	node.settings.CredentialsFile = other.settings.CredentialsFile
	path := filepath.Join(node.settings.Directory, "protection.json")
	require.NoError(t, node.metadataDisk.Rename(path, path+".moved"))
	node.startServer()
	client, relay := c.openRPCClient(node.settings.CredentialsFile), topology.Peer{Address: c.metadataNodes[0].settings.Address}
	c.waitUntil("the root refuses the node", func() string {
		_, err := membership.RelayRegistration.Call(c.ctx, client, relay, peer)
		require.Error(t, err)
		if !strings.Contains(err.Error(), "but not its key") {
			return err.Error()
		}
		return ""
	})

	c.stopNodes(node)
	require.NoError(t, node.metadataDisk.Rename(path+".moved", path))
	c.startNodes(node)
	require.Equal(t, other.settings.Name, c.syncMap().Nodes[peer.ID].Name)
}
