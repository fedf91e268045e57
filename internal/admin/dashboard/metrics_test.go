package dashboard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dashboard/dashboardtest"
)

func TestMetricsReportWarningsOfNodes(t *testing.T) {
	source := dashboardtest.NewSource(12, 6)
	node := &source.Status.Nodes[1]
	node.ClockSkewSeconds, node.IsLowOnMetadataSpace, node.HasInvalidCertificate = -60, true, true
	node.LacksMasterKey = true
	monitor := NewMonitor(source, time.Second)
	require.NoError(t, monitor.pollCluster(t.Context()))
	text := fetchPath(monitor, "/metrics", "Bearer secret").Body.String()
	for _, expected := range []string{
		"restripe_max_clock_skew_seconds 60\n", "restripe_low_space_metadata_servers 1\n",
		"restripe_invalid_certificates 1\n",
	} {
		require.Contains(t, text, expected)
	}
	require.Contains(t, text, "restripe_missing_master_keys 1\n")
}
