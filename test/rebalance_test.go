package test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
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
	require.Positive(t, cluster.getConversion().RemainingVolumeCount)
	require.False(t, runNodeCommand[admin.RebalanceReport](cluster, "rebalance --wait --timeout 1m").IsRunning)
	require.Positive(t, cluster.getNodeEntry("n15").StoredBytes)
	require.Equal(t, admin.ConversionPaused, cluster.getConversion().State)
	cluster.runAdminCommand("settings", "--conversion-cap", "100%")
	cluster.convertAndWait("6+3")
	cluster.killDataNodes()
	cluster.verifyObjects(objects)
}

// destroyShards empties the shard files of nodes that all hold the same 12+3 volumes, and that are too many for a repair.
func (cluster *testCluster) destroyShards(names ...string) {
	cluster.t.Helper()
	cluster.runAdminCommand("gc", "--wait", "--no-pack")
	for _, name := range names {
		for path := range snapshotShards(cluster.t, []devcluster.Node{cluster.getManifestNode(name)}) {
			require.NoError(cluster.t, os.Truncate(path, 0))
		}
	}
	_, stderr, err := captureOutput(cluster.newAdminCommand("scrub", "--wait", "--timeout", "5m"))
	require.Error(cluster.t, err)
	require.Contains(cluster.t, stderr, "blocks cannot be decoded: see `restripe object damaged --unreadable`")
	cluster.waitUntilHealthy()
	require.Regexp(cluster.t, "blocks cannot be decoded", cluster.getStatus().Outages)
}

func TestBlockedRebalanceFailsWithTheReason(t *testing.T) {
	cluster, _ := startUnevenCluster(t)
	cluster.destroyShards("n11", "n12", "n13", "n14")
	_, stderr, err := captureOutput(cluster.newAdminCommand("node", "rebalance", "--wait", "--timeout", "1m"))
	require.Error(t, err)
	require.Regexp(t, "the rebalance is blocked: .* blocks cannot be decoded: .+", stderr)
}
