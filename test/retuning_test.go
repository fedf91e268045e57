package test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/erasure"
)

func TestAdviceRetunesOnlyItsCohort(t *testing.T) {
	cluster := startCluster(t, "--nodes", "32", "--cohorts", "2", "--volume-size", "12MiB", "--tablets", "2")
	objects := cluster.putObjectsInBothCohorts(4, 12*mebibyte)
	cluster.waitUntilHealthy()
	before := cluster.listCohorts()
	require.Equal(t, sumSizes(objects), before[0].LogicalBytes+before[1].LogicalBytes)
	require.Len(t, before[0].Nodes, 16)
	require.Contains(t, cluster.runAdminCommand("advise"), "too little data")

	files := writeSyntheticDriveStats(t)
	requireFailure(t, cluster.newAdminCommand("cohort", "import", "--model", "YOUNG=c9", files),
		`cohort "c9" does not exist`)
	requireFailure(t, cluster.newAdminCommand("cohort", "import", "--model", "OLD=c0", files), `["AGING" "YOUNG"]`)
	for range 2 {
		cluster.runAdminCommand("cohort", "import", "--model", "young=c0", "--model", "AGING=c1", files, files)
	}
	otherNodes := cluster.readManifest().Nodes[16:]
	otherShards := snapshotShards(t, otherNodes)
	require.GreaterOrEqual(t, len(otherShards), 18)
	report := decodeJSON[waveadmin.AdviceReport](t, cluster.runAdminCommand("advise", "--apply", "--wait", "--json"))
	require.InDelta(t, 0.073, report.Cohorts[1].Imported.Rate, 1e-6)
	require.Equal(t, map[string]erasure.Profile{"c0": {DataCount: 12, ParityCount: 3}}, report.Conversion.Targets)
	require.Equal(t, otherShards, snapshotShards(t, otherNodes))
	require.Equal(t, map[string]int64{"12+3": before[0].LogicalBytes}, cluster.listCohorts()[0].LogicalBytesByProfile)

	cluster.runAdminCommand("cohort", "import", "--replace", "--model", "AGING=c0", files)
	plan := decodeJSON[waveadmin.ConversionReport](t,
		cluster.runAdminCommand("convert", "--to", "6+3", "--cohort", "c0", "--dry-run", "--json"))
	require.Equal(t, []int64{before[0].LogicalBytes, before[0].LogicalBytes / 4}, []int64{
		plan.LogicalBytes, plan.StoredBytesChange,
	})
	require.Equal(t, erasure.AccessBound{DiskRead: 9, DiskWrite: 6}, plan.RowCosts[0].Bound)
	require.Contains(t, cluster.runAdminCommand("advise", "--cohort", "c0"), "convert from 12+3 to 6+3")
	cluster.runAdminCommand("settings", "--apply-advice")
	waitUntil(t, "the advice is applied", func() bool {
		status := cluster.getStatus()
		return status.Conversion.WaveID > report.Conversion.WaveID &&
			status.Conversion.State == waveadmin.ConversionFinished
	})
	require.Equal(t, before[0].CohortBytes, cluster.listCohorts()[0].CohortBytes)
	require.Equal(t, otherShards, snapshotShards(t, otherNodes))
	cluster.verifyObjects(objects)
}

func TestFailuresAndRepairsAreRecordedDurably(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1", "--repair-delay", "1s")
	cluster.putObjects("rows/", slices.Repeat([]int64{12 * mebibyte}, 2))
	require.Zero(t, cluster.listCohorts()[0].MeasuredRepairCount)
	names := cluster.killDataNodes()
	waitUntil(t, "3 repairs are measured", func() bool { return cluster.listCohorts()[0].MeasuredRepairCount == 3 })
	require.Zero(t, cluster.listCohorts()[0].Own.FailureCount)

	nodes := cluster.readManifest().Nodes
	require.NoError(t, os.RemoveAll(nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool {
		return node.Name == names[0]
	})].Directory))
	cluster.restartNodes(names)
	cluster.runAdminCommand("node", "drain", "n17", "--wait")
	cluster.runAdminCommand("node", "remove", "n17")
	requireSuccess(t, cluster.newDevCommand("down"))
	var remainingNames []string
	for _, node := range nodes[:17] {
		remainingNames = append(remainingNames, node.Name)
	}
	requireSuccess(t, cluster.newDevCommand("start-node", remainingNames...))
	cluster.waitUntilHealthy()
	cohort := cluster.listCohorts()[0]
	require.Equal(t, 1, cohort.Own.FailureCount, "only the emptied node has failed")
	require.GreaterOrEqual(t, cohort.MeasuredRepairCount, 3)
	require.Len(t, cohort.Nodes, 17)
	require.Positive(t, cohort.Own.DiskDays)
	require.Equal(t, cohort.Policy, cohort.Advice.Recommended)
}

func TestCapChangesDuringWave(t *testing.T) {
	cluster := startCluster(t, "--profile", "12+3", "--tablets", "1", "--link-bandwidth", "100Mbit",
		"--conversion-cap", "0.5%")
	objects := cluster.putObjects("rows/", slices.Repeat([]int64{12 * mebibyte}, 8))
	lowerBound := cluster.runConversion("6+3", "--dry-run").DurationSeconds
	require.Greater(t, lowerBound, 50.0)
	started := cluster.runConversion("6+3")
	waitUntil(t, "the wave moves bytes", func() bool {
		return cluster.getStatus().Conversion.Measured.NetworkBytes > 0
	})
	cluster.runAdminCommand("settings", "--conversion-cap", "90%")
	report := cluster.convertAndWait("6+3")
	require.Equal(t, started.WaveID, report.WaveID)
	require.Less(t, report.DurationSeconds, lowerBound, "the first cap cannot move these bytes in less")
	cluster.verifyObjects(objects)
}

func TestOtherProfilesConvertInAnyOrder(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		t.Run("12 slots", func(t *testing.T) {
			cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "1", "--racks", "18")
			requireFailure(t, cluster.newAdminCommand("convert", "--all", "--to", "12+4"), "parity slot count 3")
			checkProfileSequence(t, cluster, "4+3", "12+2", "3+3", "4+1", "6+3", "12+3", "4+3")
		})
		t.Run("24 slots", func(t *testing.T) {
			cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "1", "--data-slots", "24",
				"--parity-slots", "4", "--nodes", "28", "--racks", "14")
			requireFailure(t, cluster.newAdminCommand("convert", "--all", "--to", "24+4"), "is not MDS")
			requireFailure(t, cluster.newAdminCommand("convert", "--all", "--to", "5+3"), "must divide")
			checkProfileSequence(t, cluster, "24+3", "24+2", "8+3", "12+4")
		})
	})
}

// With 3 nodes per rack, fewer parities need a wider spread, so slots move and the cost exceeds the planner's minimum.
func TestDroppingParityKeepsRackTolerance(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1")
	objects := cluster.putObjects("rows/", slices.Repeat([]int64{12 * mebibyte}, 4))
	requireFailure(t, cluster.newAdminCommand("convert", "--all", "--to", "12+2"), "too few racks")
	require.Positive(t, cluster.runConversion("4+1", "--dry-run").ForcedMoveBytes)
	report := cluster.convertAndWait("4+1")
	require.Less(t, report.Measured.NetworkBytes, report.FullRewrite.NetworkBytes)
	require.Zero(t, cluster.getStatus().LogicalBytesNotRackTolerant)
	require.NoError(t, cluster.openProcessControl().KillNodes("n05", "n11", "n17"))
	cluster.verifyObjects(objects)
}

// checkProfileSequence converts to each of profiles, and then reads without as many nodes as the last has parities.
func checkProfileSequence(t *testing.T, cluster *testCluster, profiles ...string) {
	objects := cluster.putObjects("rows/", []int64{24 * mebibyte, 5*mebibyte + 1, 20 * kibibyte})
	for _, profile := range profiles {
		plan := cluster.runConversion(profile, "--dry-run")
		report := cluster.convertAndWait(profile)
		require.Equal(t, plan.Minimum, report.Minimum, profile)
		require.Zero(t, plan.ForcedMoveBytes, profile)
		measured, minimum := report.Measured, report.Minimum
		for name, pair := range map[string][2]int64{
			"read": {measured.DiskReadBytes, minimum.DiskReadBytes}, "write": {
				measured.DiskWriteBytes, minimum.DiskWriteBytes,
			}, "network": {measured.NetworkBytes, minimum.NetworkBytes},
		} {
			assertInRange(t, profile+" "+name, pair[0], pair[1],
				int64(costBoundFactor*float64(pair[1]))+int64(plan.RemainingVolumeCount)*volumeOverheadBytes)
		}
		require.Equal(t, map[string]int64{profile: sumSizes(objects)}, cluster.getStatus().LogicalBytesByProfile)
	}
	cluster.runAdminCommand("scrub", "--wait")
	status := cluster.getStatus()
	require.Equal(t, status.Cohorts[0].Profile.ParityCount, status.MinFaultTolerance)
	cluster.killFullestNodes(status.MinFaultTolerance)
	cluster.verifyObjects(objects)
}
