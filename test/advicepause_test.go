package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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
