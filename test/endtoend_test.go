package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/devtools/workload"
)

// TestMergeAndSplitUnderTrafficSurviveRackLoss is the end-to-end test of `go test -short`. It asserts no duration,
// so it also passes on a slow machine.
func TestMergeAndSplitUnderTrafficSurviveRackLoss(t *testing.T) {
	includeInShortTier(t)
	// The 18 nodes are in 6 racks. The gateways are in r0, r1 and r2.
	cluster := startFaultCluster(t, "--profile", "6+3", "--chunk-size", "256KiB", "--tablets", "1",
		"--repair-delay", "5s")
	objects := cluster.putObjects("static/", slices.Repeat([]int64{6 * mebibyte}, 32))
	traffic := cluster.client.StartTraffic(t.Context(), workload.TrafficOptions{
		Seed: 1, WorkerCount: 4, MaxObjectSize: mebibyte, RequestInterval: 100 * time.Millisecond,
		StaticObjects: objects, HasWriteOnceKeys: true,
	})
	defer traffic.StopWorkers()
	waitForTraffic := func() {
		const addedPutCount = 10
		expectedPutCount := traffic.GetReport().PutCount + addedPutCount
		waitUntil(t, "the traffic has written objects", func() bool {
			return traffic.GetReport().PutCount >= expectedPutCount
		})
	}
	runWave := func(profile string, duringWave func()) waveadmin.ConversionReport {
		volumeCount := cluster.runConversion(profile, "--dry-run").RemainingVolumeCount
		duringWave()
		report := cluster.convertAndWait(profile)
		require.GreaterOrEqual(t, report.LogicalBytes, sumSizes(objects))
		checkBound := func(name string, measured, minimum int64) {
			limit := int64(costBoundFactor*float64(minimum)) + int64(volumeCount)*volumeOverheadBytes
			// A killed node loses its latest counts, and repair builds the targets that it held.
			assertInRange(t, "conversion to "+profile+": "+name, measured, minimum/2, limit)
		}
		checkBound("network_bytes", report.Measured.NetworkBytes, report.Minimum.NetworkBytes)
		checkBound("disk_read_bytes", report.Measured.DiskReadBytes, report.Minimum.DiskReadBytes)
		checkBound("disk_write_bytes", report.Measured.DiskWriteBytes, report.Minimum.DiskWriteBytes)
		return report
	}

	waitForTraffic()
	merge := runWave("12+3", func() {})
	require.Zero(t, merge.Minimum, "a merge in the nested basis only deletes parity")
	waitForTraffic()

	split := runWave("6+3", func() {
		// At 250 kB/s per node, the split cannot end before the rack fails.
		cluster.runAdminCommand("settings", "--conversion-cap", "0.02%")
		cluster.startSplit()
		cluster.killRackNodes("r5")
		waitForTraffic()
		require.NotEqual(t, waveadmin.ConversionFinished, cluster.getConversion().State)
		cluster.runAdminCommand("settings", "--conversion-cap", "10%")
	})
	// The minimum is 8 chunks per row of 12. The traffic's objects add little to it.
	assertInRange(t, "minimum network_bytes", split.Minimum.NetworkBytes, sumSizes(objects)*8/12, split.LogicalBytes)

	// Only the new parity and the repaired shards can serve the reads after the loss of a second rack.
	cluster.waitUntilHealthy()
	status := cluster.getStatus()
	require.Equal(t, maxFaultyNodeCount, status.MinFaultTolerance)
	require.Zero(t, status.LogicalBytesByProfile["12+3"])
	cluster.killRackNodes("r4")
	waitForTraffic()
	cluster.verifyObjects(objects)
	require.NoError(t, traffic.VerifyHistory(t.Context()))
	t.Log(traffic.GetReport())
	require.NoError(t, traffic.GetReport().CheckNoRefusals())
}
