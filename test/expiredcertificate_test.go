package test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/certificate"
)

func TestStatusReportsExpiredCertificate(t *testing.T) {
	var expiredPEM []byte
	// The clock of synctest starts in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		var err error
		_, expiredPEM, err = certificate.GenerateForLoopback()
		require.NoError(t, err)
	})
	cluster := startCluster(t, "--nodes", "9", "--gateways", "1", "--tablets", "1", "--tls")
	process := cluster.startDashboard()
	process.waitForMetrics("/metrics", "restripe_invalid_certificates 0\n")
	require.NoError(t, cluster.openProcessControl().KillNodes("n00"))
	require.NoError(t, os.WriteFile(filepath.Join(cluster.directory, "tls", "gateway.pem"), expiredPEM, 0o600))
	cluster.restartNodes([]string{"n00"})
	process.waitForMetrics("/metrics", "restripe_invalid_certificates 1\n")
	require.Regexp(t, `Warning: +S3 clients will reject gateway n00: certificate \S+ expired at 2010`, cluster.runAdminCommand("status"))
	waitUntil(t, "the gateway has logged the expiry", func() bool {
		log, err := os.ReadFile(cluster.getManifestNode("n00").LogFile)
		return err == nil && regexp.MustCompile(`WARN.*expired at 2010`).Match(log)
	})
}
