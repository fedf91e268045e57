package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
)

// restartWithConfigChange replaces oldText with newText in the configuration file of the node name, and restarts the node.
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

// waitForDueConversions returns after every conversion that may run has run, because a volume converts before it is scrubbed.
func (cluster *testCluster) waitForDueConversions() admin.Status {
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
	require.Equal(t, admin.ConversionPaused, cluster.getConversion().State)
	require.Contains(t, cluster.runAdminCommand("convert", "status"), "paused in c0, finished in c1")

	cluster.requireCommandFailure("convert pause --cohort c2", `cohort "c2" does not exist`)
	cluster.runAdminCommand("convert", "cancel", "--cohort", "c1")
	cluster.runAdminCommand("convert", "pause", "--cohort", "c1")
	require.Equal(t, sumSizes(objects), cluster.waitForDueConversions().LogicalBytesByProfile["6+3"])
	cluster.runAdminCommand("convert", "resume", "--cohort", "c0")
	waitUntil(t, "the merge of c0 finishes", func() bool { return cluster.getConversion().State == admin.ConversionFinished })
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
