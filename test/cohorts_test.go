package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/nodeadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/devtools/workload"
)

// startCohortCluster has two cohorts without a spare node, and data in both: n00 to n14 with 6+3, and n15 to n29 with
// 12+3.
func startCohortCluster(t *testing.T) (*testCluster, []workload.Object) {
	cluster := startCluster(t, "--nodes", "30", "--racks", "5", "--cohorts", "2", "--tablets", "1",
		"--chunk-size", "64KiB", "--volume-size", "3MiB", "--repair-delay", "1h")
	objects := cluster.putObjectsInBothCohorts(8, 3*mebibyte)
	// A write creates a shared volume while each cohort has a slow node.
	if cluster.getStatus().LogicalBytesShared > 0 {
		cluster.runAdminCommand("node", "rebalance", "--wait")
	}
	cluster.runAdminCommand("convert", "--to", "12+3", "--cohort", "c1", "--wait")
	return cluster, objects
}

func (cluster *testCluster) waitForPolicy() statusadmin.Status {
	cluster.t.Helper()
	cluster.waitUntilHealthy()
	waitUntil(cluster.t, "every volume has its policy's profile", func() bool {
		return cluster.getStatus().LogicalBytesOffPolicy == 0
	})
	return cluster.getStatus()
}

func TestDrainOfSmallCohortNeedsFlagAndMovesWholeVolumes(t *testing.T) {
	cluster, objects := startCohortCluster(t)
	cluster.requireCommandFailure("node drain n29",
		"cohort c1 would keep 14 nodes in 5 racks, and a volume needs 15 nodes")
	require.False(t, cluster.getNodeEntry("n29").IsDraining)

	cluster.runAdminCommand("node", "drain", "n29", "--allow-other-cohorts")
	cluster.runAdminCommand("node", "drain", "n29", "--wait")
	require.Zero(t, cluster.waitForPolicy().LogicalBytesShared)
	cohorts := cluster.listCohorts()
	require.Equal(t, map[string]int64{"6+3": sumSizes(objects)}, cohorts[0].LogicalBytesByProfile)
	// These writes take nodes of c1 if one of c0 is slow. TestWritesBesideADrainedSmallCohortAreNotShared checks
	// their placement.
	objects = append(objects, cluster.putObjects("later/", slices.Repeat([]int64{3 * mebibyte}, 4))...)
	require.Equal(t, map[string]int64{"6+3": sumSizes(objects)}, cluster.waitForPolicy().LogicalBytesByProfile)
	require.Contains(t, cluster.runAdminCommand("cohort", "list"), "14 of 15, 1 draining")

	cluster.runAdminCommand("node", "drain", "--cohort", "c1", "--wait")
	cluster.runAdminCommand("node", "remove", "--cohort", "c1")
	waitUntil(t, "the removed nodes exit", func() bool { return cluster.countRunningNodes() == 15 })
	cluster.runAdminCommand("scrub", "--wait")
	cluster.killDataNodes()
	cluster.verifyObjects(objects)
}

// Cohort c0 has 5 spare nodes, so a write that avoids slow nodes needs none of c1.
func TestWritesBesideADrainedSmallCohortAreNotShared(t *testing.T) {
	cluster := startCluster(t, "--nodes", "40", "--racks", "20", "--cohorts", "2", "--tablets", "1",
		"--chunk-size", "64KiB", "--volume-size", "768KiB")
	cluster.runAdminCommand("node", "drain", "n34", "n35", "n36", "n37", "n38", "n39", "--allow-other-cohorts")
	require.Contains(t, cluster.runAdminCommand("cohort", "list"), "14 of 20, 6 draining")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{3 * mebibyte}, 8))
	status := cluster.getStatus()
	require.Greater(t, status.VolumeCount, 15)
	require.Zero(t, status.LogicalBytesShared)
	require.Equal(t, map[string]int64{"6+3": sumSizes(objects)}, cluster.listCohorts()[0].LogicalBytesByProfile)
}

func TestRebalanceUndoesSharingByRepair(t *testing.T) {
	cluster, objects := startCohortCluster(t)
	before := cluster.listCohorts()
	require.NoError(t, cluster.openProcessControl().KillNodes("n29"))
	waitUntil(t, "the node is down", func() bool { return cluster.getNodeEntry("n29").State == "down" })
	cluster.requireCommandFailure("node remove --dead n29", "cohort c1 would keep 14 nodes")
	cluster.runAdminCommand("node", "remove", "--dead", "--allow-other-cohorts", "n29")
	status := cluster.waitForPolicy()
	require.Equal(t, map[string]int64{"6+3": sumSizes(objects)}, status.LogicalBytesByProfile)
	require.Equal(t, before[1].LogicalBytes, status.LogicalBytesShared)
	require.Equal(t, before[1].LogicalBytes, status.LogicalBytesOverridden)
	require.Regexp(t, "(?s)shared by cohorts:.*Warning: .* in shared volumes", cluster.runAdminCommand("status"))
	require.Zero(t, runNodeCommand[nodeadmin.RebalanceReport](cluster, "rebalance --cohort c1 --wait").PlannedBytes)

	require.NoError(t, os.RemoveAll(cluster.getManifestNode("n29").Directory))
	requireSuccess(t, cluster.newDevCommand("start-node", "n29"))
	waitUntil(t, "the new node joins", func() bool { return len(cluster.getStatus().Nodes) == 30 })
	cluster.runAdminCommand("node", "rebalance", "--wait")
	require.Empty(t, cluster.waitForPolicy().Warnings)
	for index, cohort := range cluster.listCohorts() {
		require.Equal(t, before[index].CohortBytes, cohort.CohortBytes)
	}
	cluster.verifyObjects(objects)
}

func TestBlockedWaveStopsAdviceOnlyForItsCohort(t *testing.T) {
	cluster := startCluster(t, "--nodes", "30", "--racks", "15", "--cohorts", "2", "--tablets", "1",
		"--profile", "12+3", "--chunk-size", "64KiB", "--volume-size", "3MiB")
	cluster.putObjectsInBothCohorts(4, 3*mebibyte)
	cluster.destroyShards("n26", "n27", "n28", "n29")
	cluster.runAdminCommand("convert", "--to", "12+2", "--cohort", "c1")
	waitUntil(t, "the wave is blocked", func() bool {
		return cluster.getConversion().State == waveadmin.ConversionBlocked
	})
	files := writeSyntheticDriveStats(t)
	for _, name := range []string{"c0", "c1"} {
		cluster.runAdminCommand("cohort", "import", "--model", "AGING="+name, files)
		require.Contains(t, cluster.runAdminCommand("advise", "--cohort", name), "to 6+3")
	}
	cluster.runAdminCommand("settings", "--apply-advice")
	waitUntil(t, "the advice is applied to c0", func() bool {
		return cluster.listCohorts()[0].LogicalBytesByProfile["12+3"] == 0
	})
	require.Equal(t, "map[c0:6+3 c1:12+2]", fmt.Sprint(cluster.getConversion().Targets))
}

// restartWithConfigChange replaces oldText with newText in the configuration file of the node name, and restarts the
// node.
func (cluster *testCluster) restartWithConfigChange(name, oldText, newText string) {
	cluster.t.Helper()
	path := cluster.getManifestNode(name).ConfigFile
	content, err := os.ReadFile(path)
	require.NoError(cluster.t, err)
	require.Contains(cluster.t, string(content), oldText)
	require.NoError(cluster.t, os.WriteFile(path, []byte(strings.Replace(string(content), oldText, newText, 1)), 0o600))
	require.NoError(cluster.t, cluster.openProcessControl().KillNodes(name))
	cluster.restartNodes([]string{name})
}

// waitForDueConversions returns after every conversion that may run has run, because a volume converts before it is
// scrubbed.
func (cluster *testCluster) waitForDueConversions() statusadmin.Status {
	cluster.t.Helper()
	cluster.runAdminCommand("scrub", "--wait")
	return cluster.getStatus()
}

func TestChangedCohortNeedsConfirmationAndPauseHoldsItsConversion(t *testing.T) {
	cluster, objects := startCohortCluster(t)
	wideBytes := cluster.getStatus().LogicalBytesByProfile["12+3"]
	cluster.restartWithConfigChange("n28", "rack: r3", "rack: r9")
	cluster.restartWithConfigChange("n29", "cohort: c1", "cohort: cl")
	status := cluster.waitForDueConversions()
	require.Equal(t, wideBytes, status.LogicalBytesByProfile["12+3"])
	require.Equal(t, "r3", cluster.getNodeEntry("n28").Rack)
	require.Equal(t, "c1", cluster.getNodeEntry("n29").Cohort)
	require.Contains(t, strings.Join(status.Warnings, "\n"), "restripe node confirm n29")
	cluster.requireCommandFailure("node confirm n27", "no selected node has an unconfirmed rack or cohort")

	cluster.restartWithConfigChange("n28", "rack: r9", "rack: r3")
	cluster.runAdminCommand("convert", "pause")
	require.Contains(t, cluster.runAdminCommand("node", "confirm", "n29"), "rack r4 and cohort cl")
	status = cluster.waitForDueConversions()
	require.Equal(t, "cl", cluster.getNodeEntry("n29").Cohort)
	require.Equal(t, wideBytes, status.LogicalBytesByProfile["12+3"])
	require.Equal(t, wideBytes, status.LogicalBytesOffPolicy)
	require.Contains(t, strings.Join(status.Warnings, "\n"), "conversions are paused in c0, c1, cl")

	cluster.runAdminCommand("convert", "resume")
	status = cluster.waitForPolicy()
	require.Equal(t, sumSizes(objects), status.LogicalBytesByProfile["6+3"])
	require.NotContains(t, strings.Join(status.Warnings, "\n"), "node confirm")
	cluster.verifyObjects(objects)
}

func TestConversionOfOneCohortKeepsAnotherPaused(t *testing.T) {
	cluster, objects := startCohortCluster(t)
	narrowBytes := cluster.getStatus().LogicalBytesByProfile["6+3"]
	// Every volume of c0 has a shard on n14, so no merge can begin before the pause.
	require.NoError(t, cluster.openProcessControl().KillNodes("n14"))
	waitUntil(t, "n14 is down", func() bool { return cluster.getNodeEntry("n14").State == "down" })
	cluster.runAdminCommand("convert", "--to", "12+3", "--cohort", "c0")
	cluster.runAdminCommand("convert", "pause")
	cluster.restartNodes([]string{"n14"})

	cluster.runAdminCommand("convert", "--to", "6+3", "--cohort", "c1", "--wait", "--timeout", "2m")
	require.Equal(t, sumSizes(objects), cluster.waitForDueConversions().LogicalBytesByProfile["6+3"])
	require.Equal(t, waveadmin.ConversionPaused, cluster.getConversion().State)
	require.Contains(t, cluster.runAdminCommand("convert", "status"), "paused in c0, finished in c1")

	cluster.requireCommandFailure("convert pause --cohort c2", `cohort "c2" does not exist`)
	cluster.runAdminCommand("convert", "cancel", "--cohort", "c1")
	cluster.runAdminCommand("convert", "pause", "--cohort", "c1")
	require.Equal(t, sumSizes(objects), cluster.waitForDueConversions().LogicalBytesByProfile["6+3"])
	cluster.runAdminCommand("convert", "resume", "--cohort", "c0")
	waitUntil(t, "the merge of c0 finishes", func() bool {
		return cluster.getConversion().State == waveadmin.ConversionFinished
	})
	require.Equal(t, narrowBytes, cluster.getStatus().LogicalBytesByProfile["12+3"])
	cluster.verifyObjects(objects)
}

func TestCancelledDrainReportsTheNarrowingOfItsCohort(t *testing.T) {
	cluster, _ := startCohortCluster(t)
	cluster.runAdminCommand("node", "drain", "--cohort", "c1", "--allow-other-cohorts", "--wait")
	cluster.waitForPolicy()
	cluster.runAdminCommand("node", "drain", "--rack", "r4", "--allow-other-cohorts")
	_, stderr, err := captureOutput(cluster.newAdminCommand("node", "drain", "--cancel", "n28"))
	require.NoError(t, err, stderr)
	require.Contains(t, stderr, "New data of cohort c1 is now written as 6+3")
}

func TestAppliedAdviceEndsNoPause(t *testing.T) {
	cluster := startCluster(t, "--nodes", "18", "--racks", "6", "--cohorts", "1", "--tablets", "1", "--profile", "12+3")
	cluster.runAdminCommand("cohort", "import", "--model", "AGING=c0", writeSyntheticDriveStats(t))
	cluster.runAdminCommand("convert", "pause")
	output, err := cluster.newAdminCommand("advise", "--apply").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "conversions are paused")
	cohort := cluster.listCohorts()[0]
	require.True(t, cohort.IsPaused)
	require.Equal(t, "12+3", cohort.Policy.String())

	cluster.runAdminCommand("convert", "resume")
	cluster.runAdminCommand("advise", "--apply", "--wait")
	require.Equal(t, "6+3", cluster.listCohorts()[0].Policy.String())
}
