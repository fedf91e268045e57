package test

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/certificate"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// checkNodePorts connects to every node without a certificate, and with that of another cluster's administrator.
func checkNodePorts(t *testing.T, running *testCluster) {
	otherDirectory := t.TempDir()
	require.NoError(t, config.IssueCredentials(otherDirectory, nil))
	otherPath := config.GetCredentialsPath(otherDirectory, config.AdminName)
	otherCertificate, err := tls.LoadX509KeyPair(otherPath, otherPath)
	require.NoError(t, err)
	for _, node := range running.readManifest().Nodes {
		for expectedAlert, certificate := range map[string]*tls.Certificate{
			"certificate required": {}, "unknown certificate authority": &otherCertificate,
		} {
			connection, err := tls.Dial("tcp", node.Address, &tls.Config{
				InsecureSkipVerify: true,
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
					return certificate, nil
				},
			})
			require.NoError(t, err)
			_, err = connection.Read(make([]byte, 1))
			require.ErrorContains(t, err, expectedAlert, node.Name)
			connection.Close()
		}
	}
}

// issueCredentials returns the path of new credentials of the cluster that have roles.
func (cluster *testCluster) issueCredentials(roles ...config.Role) string {
	holder := config.Server{Name: "holder", Roles: roles}
	holder.CredentialsFile = filepath.Join(cluster.t.TempDir(), "holder.pem")
	require.NoError(cluster.t,
		config.IssueCredentials(filepath.Join(cluster.directory, "credentials"), []config.Server{holder}))
	return holder.CredentialsFile
}

func checkRoles(t *testing.T, running *testCluster) {
	manifest := running.readManifest()
	settings, err := config.LoadAdmin(manifest.AdminConfig)
	require.NoError(t, err)
	settings.CredentialsFile = running.issueCredentials(config.RoleStorage, config.RoleGateway, config.RoleMetadata)
	configPath := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, config.WriteFile(configPath, settings))
	for _, arguments := range [][]string{
		{"key", "create", "--customer", "dave"}, {"key", "list"}, {"key", "revoke", manifest.AccessKey},
		{"key", "grant", manifest.AccessKey, "--bucket", "*", "--rights", "none"},
		{"settings", "--repair-delay", "1s"}, {"node", "declare-lost", settings.Seeds[0], "--risk-losing-writes"},
		{"convert", "--to", "6+2", "--all"}, {"convert", "cancel"}, {"gc"}, {"scrub"},
		{"metadata", "backup", filepath.Join(t.TempDir(), "backup")},
		{"metadata", "release-quarantine", "--delete-newer-data"},
	} {
		requireFailure(t, running.newAdminCommand(append(arguments, "--config", configPath)...),
			"needs credentials with one of the roles [operator")
	}

	for _, role := range []config.Role{config.RoleStorage, config.RoleMetadata, config.RoleGateway, config.RoleAdmin} {
		credentials, err := rpc.LoadCredentials(running.issueCredentials(role))
		require.NoError(t, err)
		client := mapclient.New(rpc.NewClient(credentials, &rpc.Meter{}), settings.Seeds)
		t.Cleanup(client.RPC.Close)
		_, err = access.GetChanges.Call(t.Context(), client.Router, metadata.RootTablet, 0)
		requireRoleCheck(t, role == config.RoleGateway, err)
		_, err = access.GetChangePage.Call(t.Context(), client.Router, metadata.RootTablet, access.ChangePageRequest{})
		requireRoleCheck(t, role == config.RoleGateway, err)
		_, err = tablet.Method[struct{}, struct{}]("test.Undeclared").Call(t.Context(), client.Router,
			metadata.RootTablet, struct{}{})
		require.ErrorContains(t, err, "no role may call")
		_, err = client.SyncMap(t.Context())
		requireRoleCheck(t, role != config.RoleStorage, err)
		_, err = rpc.Method[struct{}, struct{}]("tablet.messages").Call(t.Context(), client.RPC,
			topology.Peer{Address: settings.Seeds[0]}, struct{}{})
		if role != config.RoleMetadata {
			requireRoleCheck(t, false, err)
		}
		_, err = liveness.ProbeNode.Call(t.Context(), client.RPC, topology.Peer{Address: settings.Seeds[0]},
			liveness.ProbeRequest{})
		requireRoleCheck(t, true, err)
	}

	gateway, err := config.LoadServer(manifest.Nodes[0].ConfigFile)
	require.NoError(t, err)
	gateway.CredentialsFile = running.issueCredentials(config.RoleStorage, config.RoleMetadata)
	require.NoError(t, config.WriteFile(configPath, gateway))
	requireFailure(t, newCommand(t, nil, executable, "server", "--config", configPath), "lacks the role gateway")
}

func requireRoleCheck(t *testing.T, isAllowed bool, err error) {
	t.Helper()
	if isAllowed {
		require.NoError(t, err)
	} else {
		require.ErrorContains(t, err, "needs credentials with one of the roles")
	}
}

func TestStatusReportsExpiredCertificate(t *testing.T) {
	var expiredIssuerPEM, expiredPEM []byte
	// The clock of synctest starts in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		var err error
		expiredIssuerPEM, expiredPEM, err = certificate.GenerateForLoopback()
		require.NoError(t, err)
	})
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1", "--tls")
	process := cluster.startDashboard()
	process.waitForMetrics("/metrics", "restripe_invalid_certificates 0\n")
	chainPath := filepath.Join(cluster.directory, "tls", "gateway.pem")
	replaceChain := func(chainPEM []byte) {
		require.NoError(t, cluster.openProcessControl().KillNodes("n00"))
		require.NoError(t, os.WriteFile(chainPath, chainPEM, 0o600))
		cluster.restartNodes([]string{"n00"})
	}

	// F1380. No client needs the last certificate of this chain.
	validPEM, err := os.ReadFile(chainPath)
	require.NoError(t, err)
	replaceChain(append(validPEM, expiredIssuerPEM...))
	process.waitForMetrics("/metrics", "restripe_invalid_certificates 1\n")
	require.Regexp(t, `Warning: +S3 clients can reject gateway n00: issuer 1 of`, cluster.runAdminCommand("status"))
	require.NotContains(t, cluster.runAdminCommand("status"), "no gateway has both a valid certificate")
	manifest := cluster.readManifest()
	client := http.Client{Transport: &http.Transport{
		TLSClientConfig: loadTLSConfig(t, manifest.CAFile), DisableKeepAlives: true,
	}}
	waitUntil(t, "the gateway is ready", func() bool {
		response, err := client.Get(manifest.S3Endpoints[0] + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})

	replaceChain(expiredPEM)
	waitUntil(t, "status has the expired leaf", func() bool {
		return strings.Contains(cluster.runAdminCommand("status"), "gateway n00: certificate ")
	})
	process.waitForMetrics("/metrics", "restripe_invalid_certificates 1\n")
	require.Regexp(t, `Warning: +S3 clients can reject gateway n00: certificate \S+ expired at 2010`,
		cluster.runAdminCommand("status"))
	require.Contains(t, cluster.runAdminCommand("status"), "no gateway has both a valid certificate")
	// F804. A load balancer may accept the expired certificate.
	client.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	waitUntil(t, "the readiness names the certificate", func() bool {
		response, err := client.Get(manifest.S3Endpoints[0] + "/-/ready")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		return err == nil && strings.Contains(string(body), "outside its validity period")
	})
	waitUntil(t, "the gateway has logged the expiry", func() bool {
		log, err := os.ReadFile(cluster.getManifestNode("n00").LogFile)
		return err == nil && regexp.MustCompile(`WARN.*expired at 2010`).Match(log)
	})
}
