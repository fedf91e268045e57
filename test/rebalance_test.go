package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/workload"
)

// startUnevenCluster has 12+3 volumes on 15 nodes, and the empty node n15.
func startUnevenCluster(t *testing.T) (*testCluster, []workload.Object) {
	cluster := startCluster(t, "--nodes", "16", "--racks", "16", "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1",
		"--conversion-cap", "0.02%", "--repair-delay", "1h")
	cluster.runAdminCommand("node", "drain", "n15", "--wait")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 12))
	cluster.runAdminCommand("node", "drain", "n15", "--cancel")
	return cluster, objects
}

func TestRebalanceFinishesWhileWaveIsPaused(t *testing.T) {
	cluster, objects := startUnevenCluster(t)
	cluster.startSplit()
	cluster.runAdminCommand("convert", "pause")
	require.False(t, runNodeCommand[admin.RebalanceReport](cluster, "rebalance --wait --timeout 1m").IsRunning)
	require.Positive(t, cluster.getNodeEntry("n15").StoredBytes)
	require.Equal(t, admin.ConversionPaused, cluster.getConversion().State)
	cluster.runAdminCommand("settings", "--conversion-cap", "100%")
	cluster.convertAndWait("6+3")
	cluster.killDataNodes()
	cluster.verifyObjects(objects)
}

func TestBlockedRebalanceFailsWithTheReason(t *testing.T) {
	cluster, _ := startUnevenCluster(t)
	// Without the files of 4 nodes no volume can be repaired, so none can move.
	cluster.runAdminCommand("gc", "--wait")
	for _, name := range []string{"n11", "n12", "n13", "n14"} {
		for _, file := range listShardFiles(t, cluster.getManifestNode(name)) {
			if shardNamePattern.MatchString(filepath.Base(file.path)) {
				require.NoError(t, os.Truncate(file.path, 0))
			}
		}
	}
	cluster.runAdminCommand("scrub")
	waitUntil(t, "every repair is blocked", func() bool {
		status := cluster.getStatus()
		return status.BlockedRepairCount == status.VolumeCount
	})
	_, stderr, err := captureOutput(cluster.newAdminCommand("node", "rebalance", "--wait", "--timeout", "1m"))
	require.Error(t, err)
	require.Regexp(t, "the rebalance is blocked: .* is not healthy: .+", stderr)
}
