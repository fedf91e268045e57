package test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// killLeaders kills the leaders of all tablets, the root included, and restarts them once others lead.
func (cluster *testCluster) killLeaders() {
	var leaders []string
	waitUntil(cluster.t, "every tablet has a leader", func() bool {
		leaders = nil
		for _, tablet := range cluster.getStatus().Tablets {
			leaders = append(leaders, tablet.Leader)
		}
		return !slices.Contains(leaders, "")
	})
	require.NoError(cluster.t, cluster.openProcessControl().KillNodes(leaders...))
	waitUntil(cluster.t, "other nodes lead", func() bool {
		return !slices.ContainsFunc(cluster.getStatus().Tablets, func(tablet admin.TabletStatus) bool {
			return tablet.Leader == "" || slices.Contains(leaders, tablet.Leader)
		})
	})
	cluster.restartNodes(leaders)
}

func TestWaveStateAndDeletesSurviveFailover(t *testing.T) {
	// The cap is 1.25 MB/s per node, so the split takes over 7 s and is still running at the pause and the cancellation.
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1", "--conversion-cap", "0.1%", "--repair-delay", "1h")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 40))
	deletedObjects, keptObjects := objects[:38], objects[38:]
	sumShardBytes := func() int64 { return sumAllocatedBytes(listShardFiles(t, cluster.readManifest().Nodes...)) }

	cluster.startSplit()
	cluster.runAdminCommand("convert", "pause")
	waveID := cluster.getConversion().WaveID
	cluster.killLeaders()
	paused := cluster.getConversion()
	require.Equal(t, admin.ConversionPaused, paused.State)
	require.Equal(t, waveID, paused.WaveID)
	status := cluster.getStatus()
	require.Positive(t, status.LogicalBytesOffPolicy)
	require.Equal(t, status.LogicalBytesByProfile["12+3"], status.LogicalBytesOffPolicy)

	cluster.runAdminCommand("convert", "cancel")
	cluster.killLeaders()
	require.Equal(t, admin.ConversionCancelled, cluster.getConversion().State)

	// The cancelled wave must not block the next, which has built parity for rows that are then deleted.
	cluster.startSplit()
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), deletedObjects))
	cluster.runAdminCommand("gc", "--no-pack")
	cluster.killLeaders()
	cluster.convertAndWait("6+3")
	cluster.runAdminCommand("gc", "--wait", "--no-pack")
	require.Zero(t, cluster.getStatus().LogicalBytesOffPolicy)
	assertInRange(t, "bytes in shard directories", sumShardBytes(), sumSizes(keptObjects)*3/2, sumSizes(keptObjects)*8/5)
	for index := range deletedObjects {
		require.ErrorContains(t, cluster.client.VerifyObjects(t.Context(), deletedObjects[index:index+1]), "the response has version 0")
	}
	cluster.killDataNodes()
	cluster.verifyObjects(keptObjects)
}

func TestMergeOnTooFewNodesIsRefused(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "3")
	objects := cluster.putObjects("before/", []int64{mebibyte})
	_, stderr, err := captureOutput(cluster.newAdminCommand("convert", "--to", "12+3", "--all", "--wait"))
	require.Error(t, err)
	require.Contains(t, stderr, "12+3 needs 15")
	cluster.verifyObjects(append(objects, cluster.putObjects("after/", []int64{mebibyte})...))
	require.Equal(t, 9, cluster.countRunningNodes())
}

// collectRepairTraffic returns the repair counters of each node except skippedName.
func (cluster *testCluster) collectRepairTraffic(skippedName string) (traffics []metadata.Traffic) {
	manifest := cluster.readManifest()
	settings, err := config.LoadAdmin(manifest.AdminConfig)
	require.NoError(cluster.t, err)
	credentials, err := rpc.LoadCredentials(settings.CredentialsFile)
	require.NoError(cluster.t, err)
	client := rpc.NewClient(credentials, &rpc.Meter{})
	defer client.Close()
	for _, node := range manifest.Nodes {
		if node.Name != skippedName {
			reply, err := coordinator.ProbeNode.Call(cluster.t.Context(), client, topology.Peer{Address: node.Address}, coordinator.ProbeRequest{})
			require.NoError(cluster.t, err)
			traffics = append(traffics, reply.Traffic.Repair)
		}
	}
	return traffics
}

func TestRepairOfSmallObjectsStreamsRangesFromManyNodes(t *testing.T) {
	// Every volume has a slot on each of the 15 nodes, and every object is one block in each slot, as in the first release.
	cluster := startFaultCluster(t, "--nodes", "15", "--racks", "5", "--profile", "12+3", "--tablets", "1", "--repair-delay", "1h", "--staging-chunk-size", "4KiB")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{48 * kibibyte}, 600))
	node := cluster.readManifest().Nodes[7]
	require.NoError(t, cluster.openProcessControl().KillNodes(node.Name))
	require.NoError(t, os.RemoveAll(node.Directory))
	cluster.restartNodes([]string{node.Name})

	var totalBytes, maxNodeBytes int64
	for _, traffic := range cluster.collectRepairTraffic(node.Name) {
		totalBytes, maxNodeBytes = totalBytes+traffic.NetworkBytes, max(maxNodeBytes, traffic.NetworkBytes)
	}
	// Each lost block takes 12 others. With one call per object and source, the headers would exceed the bound.
	assertInRange(t, "bytes sent by all sources", totalBytes, sumSizes(objects), sumSizes(objects)*102/100)
	assertInRange(t, "bytes sent by one source", maxNodeBytes, 0, totalBytes/10)
	cluster.killDataNodes()
	cluster.verifyObjects(objects)
}
