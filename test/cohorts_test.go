package test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
)

// putObjectsInBothCohorts uploads objectCount objects, and then more until both cohorts hold data.
func (cluster *testCluster) putObjectsInBothCohorts(objectCount int, objectSize int64) []workload.Object {
	cluster.t.Helper()
	objects := cluster.putObjects("rows/", slices.Repeat([]int64{objectSize}, objectCount))
	for cohorts := cluster.listCohorts(); cohorts[0].LogicalBytes == 0 || cohorts[1].LogicalBytes == 0; cohorts = cluster.listCohorts() {
		require.Less(cluster.t, len(objects), 64, "a cohort gets no volume")
		objects = append(objects, cluster.putObjects(fmt.Sprint(len(objects), "/"), []int64{objectSize})...)
	}
	return objects
}

// startCohortCluster has two cohorts without a spare node, and data in both: n00 to n14 with 6+3, and n15 to n29 with 12+3.
func startCohortCluster(t *testing.T) (*testCluster, []workload.Object) {
	cluster := startCluster(t, "--nodes", "30", "--racks", "5", "--cohorts", "2", "--tablets", "1",
		"--chunk-size", "64KiB", "--volume-size", "3MiB", "--repair-delay", "1h")
	objects := cluster.putObjectsInBothCohorts(8, 3*mebibyte)
	// A write creates a shared volume while each cohort has a slow node.
	if cluster.getStatus().LogicalBytesShared > 0 {
		cluster.runAdminCommand("rebalance", "--wait")
	}
	cluster.runAdminCommand("convert", "--to", "12+3", "--cohort", "c1", "--wait")
	return cluster, objects
}

func (cluster *testCluster) waitForPolicy() admin.Status {
	cluster.t.Helper()
	cluster.waitUntilHealthy()
	waitUntil(cluster.t, "every volume has its policy's profile", func() bool { return cluster.getStatus().LogicalBytesOffPolicy == 0 })
	return cluster.getStatus()
}

func TestDrainOfSmallCohortNeedsFlagAndMovesWholeVolumes(t *testing.T) {
	cluster, objects := startCohortCluster(t)
	cluster.requireCommandFailure("node drain n29", "cohort c1 would keep 14 nodes in 5 racks, and a volume needs 15 nodes")
	require.False(t, cluster.getNodeEntry("n29").IsDraining)

	cluster.runAdminCommand("node", "drain", "n29", "--allow-other-cohorts")
	cluster.runAdminCommand("node", "drain", "n29", "--wait")
	require.Zero(t, cluster.waitForPolicy().LogicalBytesShared)
	cohorts := cluster.listCohorts()
	require.Equal(t, map[string]int64{"6+3": sumSizes(objects)}, cohorts[0].LogicalBytesByProfile)
	// These writes take nodes of c1 if one of c0 is slow. TestNewVolumeIsNotSharedWithACohortThatIsTooSmall checks their placement.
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
	require.Zero(t, runNodeCommand[admin.RebalanceReport](cluster, "rebalance --cohort c1 --wait").PlannedBytes)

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
	cluster := startCluster(t, "--nodes", "30", "--racks", "15", "--cohorts", "2", "--tablets", "1", "--profile", "12+3", "--chunk-size", "64KiB", "--volume-size", "3MiB")
	cluster.putObjectsInBothCohorts(4, 3*mebibyte)
	cluster.destroyShards("n26", "n27", "n28", "n29")
	cluster.runAdminCommand("convert", "--to", "12+2", "--cohort", "c1")
	waitUntil(t, "the wave is blocked", func() bool { return cluster.getConversion().State == admin.ConversionBlocked })
	files := writeSyntheticDriveStats(t)
	for _, name := range []string{"c0", "c1"} {
		cluster.runAdminCommand("cohort", "import", "--model", "AGING="+name, files)
		require.Contains(t, cluster.runAdminCommand("advise", "--cohort", name), "to 6+3")
	}
	cluster.runAdminCommand("settings", "--apply-advice")
	waitUntil(t, "the advice is applied to c0", func() bool { return cluster.listCohorts()[0].LogicalBytesByProfile["12+3"] == 0 })
	require.Equal(t, "map[c0:6+3 c1:12+2]", fmt.Sprint(cluster.getConversion().Targets))
}
