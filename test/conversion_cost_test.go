package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/knownbug"
	"restripe/internal/control/allocator"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

const (
	costRowCount = 24
	// The stated bound is costBoundFactor times the minimum, plus volumeOverheadBytes per volume.
	costBoundFactor     = 1.05
	volumeOverheadBytes = 256 * kibibyte
	// The kernel also counts Raft and heartbeats: twice their idle rate, plus controlBytes for the commits of a
	// wave. controlBytes is a third of a chunk per row, so it cannot hide an uncounted shard.
	controlBytes       = costRowCount * mebibyte / 3
	idleSampleDuration = 2 * time.Second
)

// newTraffic returns the bytes of costRowCount rows for costs in chunks of 1 MiB per row.
func newTraffic(diskRead, diskWrite, network int64) volumemeta.Traffic {
	const scale = costRowCount * mebibyte
	return volumemeta.Traffic{
		DiskReadBytes: diskRead * scale, DiskWriteBytes: diskWrite * scale, NetworkBytes: network * scale,
	}
}

type expectedCost struct {
	profile              string
	minimum, fullRewrite volumemeta.Traffic
}

var expectedCosts = map[erasure.Basis][]expectedCost{
	erasure.Nested: {
		{"12+3", newTraffic(0, 0, 0), newTraffic(12, 15, 27)}, {"6+3", newTraffic(6, 3, 8), newTraffic(12, 18, 30)},
	},
	erasure.Separate: {
		{"12+3", newTraffic(6, 3, 0), newTraffic(12, 15, 27)}, {"6+3", newTraffic(9, 6, 8), newTraffic(12, 18, 30)},
	},
}

func TestConversionCostIsWithinBound(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "2")
		objects := cluster.putObjects("rows/", slices.Repeat([]int64{24 * mebibyte}, costRowCount/2))
		cluster.waitUntilHealthy()
		cluster.collectAbandonedRows()
		nodes := cluster.readManifest().Nodes
		originalShards := snapshotDataShards(t, nodes)
		require.GreaterOrEqual(t, len(originalShards), 12)
		for _, expected := range expectedCosts[basis] {
			checkConversionCost(t, cluster, expected)
			require.Equal(t, originalShards, snapshotDataShards(t, nodes), "data shards after the conversion to %s",
				expected.profile)
		}
		cluster.killDataNodes()
		cluster.verifyObjects(objects)
	})
}

var expectedFourthParityCosts = map[erasure.Basis][]expectedCost{
	erasure.Nested: {
		{"12+4", newTraffic(11, 1, 9), newTraffic(12, 16, 28)}, {"6+3", newTraffic(6, 3, 8), newTraffic(12, 18, 30)},
		{"12+3", newTraffic(0, 0, 0), newTraffic(12, 15, 27)}, {"12+4", newTraffic(12, 1, 12), newTraffic(12, 16, 28)},
		{"12+3", newTraffic(0, 0, 0), newTraffic(12, 15, 27)}, {"12+4", newTraffic(12, 1, 12), newTraffic(12, 16, 28)},
	},
	erasure.Separate: {
		{"12+4", newTraffic(12, 4, 9), newTraffic(12, 16, 28)}, {"6+3", newTraffic(9, 6, 8), newTraffic(12, 18, 30)},
		{"12+4", newTraffic(12, 4, 9), newTraffic(12, 16, 28)},
	},
}

func TestAddedParityCostIsWithinBound(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "2")
		objects := cluster.putObjects("rows/", slices.Repeat([]int64{24 * mebibyte}, costRowCount/2))
		requireFailure(t, cluster.newAdminCommand("convert", "--all", "--to", "12+4"), "settings --parity-slots")
		cluster.addFourthParitySlot()
		requireFailure(t, cluster.newAdminCommand("settings", "--parity-slots", "3"), "cannot fall from 4 to 3")
		require.Equal(t, 3, cluster.getStatus().MinFaultTolerance)
		cluster.collectAbandonedRows()
		nodes := cluster.readManifest().Nodes
		originalShards := snapshotDataShards(t, nodes)
		for _, expected := range expectedFourthParityCosts[basis] {
			checkConversionCost(t, cluster, expected)
		}
		require.Equal(t, originalShards, snapshotDataShards(t, nodes))
		cluster.runAdminCommand("scrub", "--wait")
		status := cluster.getStatus()
		require.Equal(t, 4, status.MinFaultTolerance)
		require.Empty(t, status.Warnings)
		cluster.killFullestNodes(4)
		cluster.verifyObjects(append(objects, cluster.putObjects("degraded/", []int64{13 * mebibyte, 5000})...))
	})
}

func checkConversionCost(t *testing.T, cluster *testCluster, expected expectedCost) {
	plan := cluster.runConversion(expected.profile, "--dry-run")
	require.Equal(t, expected.minimum, plan.Minimum)

	nodes := cluster.readManifest().Nodes
	evictFiles(t, listShardFiles(t, nodes...))
	var samples waveSamples
	samples.idleStart = sampleCounters(t, nodes)
	time.Sleep(idleSampleDuration)
	samples.waveStart = sampleCounters(t, nodes)
	report := cluster.convertAndWait(expected.profile)
	samples.waveEnd = sampleCounters(t, nodes)

	require.EqualValues(t, costRowCount*12*mebibyte, report.LogicalBytes)
	assert.Equal(t, expected.minimum, report.Minimum)
	assert.Equal(t, expected.fullRewrite, report.FullRewrite)
	assert.Zero(t, report.Repair)
	checkBound := func(name string, measured, minimum int64) {
		limit := int64(costBoundFactor*float64(minimum)) + int64(plan.RemainingVolumeCount)*volumeOverheadBytes
		assertInRange(t, expected.profile+" measured "+name, measured, minimum, limit)
	}
	checkBound("disk_read_bytes", report.Measured.DiskReadBytes, expected.minimum.DiskReadBytes)
	checkBound("disk_write_bytes", report.Measured.DiskWriteBytes, expected.minimum.DiskWriteBytes)
	checkBound("network_bytes", report.Measured.NetworkBytes, expected.minimum.NetworkBytes)
	samples.checkReport(t, expected.profile, report, hasBlockDevice(t, cluster.directory))
}

// waveSamples delimit an idle interval and the wave that follows it.
type waveSamples struct {
	idleStart, waveStart, waveEnd counterSample
}

// checkReport checks that the kernel counted at least the minimum, and at most the measured bytes plus control traffic.
func (samples waveSamples) checkReport(
	t *testing.T, profile string, report waveadmin.ConversionReport, hasDeviceCounters bool,
) {
	durationRatio := samples.waveEnd.time.Sub(samples.waveStart.time).Seconds() /
		samples.waveStart.time.Sub(samples.idleStart.time).Seconds()
	checkCounter := func(name string, minimum, measured int64) {
		backgroundBytes := int64(2 * durationRatio * float64(samples.waveStart.getIncrease(samples.idleStart, name)))
		assertInRange(t, profile+" kernel "+name, samples.waveEnd.getIncrease(samples.waveStart, name), minimum,
			measured+backgroundBytes+controlBytes)
	}
	minimum, measured := report.Minimum, report.Measured
	checkCounter(socketBytes, minimum.NetworkBytes, measured.NetworkBytes)
	checkCounter(syscallWriteBytes, minimum.NetworkBytes+minimum.DiskWriteBytes,
		measured.NetworkBytes+measured.DiskWriteBytes)
	if !hasDeviceCounters {
		t.Logf("%s and %s are not checked: TMPDIR is on tmpfs", deviceReadBytes, deviceWriteBytes)
		return
	}
	checkCounter(deviceReadBytes, minimum.DiskReadBytes, measured.DiskReadBytes)
	checkCounter(deviceWriteBytes, minimum.DiskWriteBytes, measured.DiskWriteBytes)
}

// Each of the 4 tablets has at least its open volumes.
const longSplitVolumeCount = 4 * allocator.OpenVolumeTarget

// startLongSplit returns once a split of 2.25 GiB at 2.5 MB/s per node, which takes 45 seconds, has moved bytes.
func startLongSplit(t *testing.T, repairDelay string) (*testCluster, []workload.Object) {
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "256KiB", "--tablets", "4", "--racks", "9",
		"--conversion-cap", "0.2%", "--repair-delay", repairDelay)
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{12 * mebibyte}, 192))
	cluster.startSplit()
	return cluster, objects
}

func (cluster *testCluster) finishSplitWithinBound(objects []workload.Object) {
	t := cluster.t
	report := cluster.convertAndWait("6+3")
	t.Logf("the split took %.0f s, and moved %.3f, read %.3f and wrote %.3f times the minimum; repair: %+v",
		report.DurationSeconds,
		float64(report.Measured.NetworkBytes)/float64(report.Minimum.NetworkBytes),
		float64(report.Measured.DiskReadBytes)/float64(report.Minimum.DiskReadBytes),
		float64(report.Measured.DiskWriteBytes)/float64(report.Minimum.DiskWriteBytes), report.Repair)
	require.Equal(t, sumSizes(objects)*8/12, report.Minimum.NetworkBytes)
	// A killed node loses its latest counts, and a repair builds the lost targets, so the measured bytes can be below
	// the minimum.
	checkBound := func(name string, measured, minimum int64) {
		assertInRange(t, name, measured, minimum*9/10,
			int64(costBoundFactor*float64(minimum))+longSplitVolumeCount*volumeOverheadBytes)
	}
	checkBound("network_bytes", report.Measured.NetworkBytes, report.Minimum.NetworkBytes)
	checkBound("disk_read_bytes", report.Measured.DiskReadBytes, report.Minimum.DiskReadBytes)
	checkBound("disk_write_bytes", report.Measured.DiskWriteBytes, report.Minimum.DiskWriteBytes)
	// A scrub checks the equations of the new parity, and would have it rebuilt.
	cluster.waitUntilHealthy()
	cluster.runAdminCommand("scrub", "--wait")
	require.Equal(t, maxFaultyNodeCount, cluster.getStatus().MinFaultTolerance)
	cluster.verifyObjects(objects)
}

func TestSplitStaysWithinBoundThroughLeaderKillsAndPauses(t *testing.T) {
	cluster, objects := startLongSplit(t, "1h")
	control, names := cluster.openProcessControl(), listNodeNames(cluster.readManifest().Nodes)
	for index := range 4 {
		var leader string
		waitUntil(t, "the tablet has a leader", func() bool {
			leader = cluster.getStatus().Tablets[1+index].Leader
			return leader != ""
		})
		require.NoError(t, control.KillNodes(leader))
		time.Sleep(time.Second)
		require.NoError(t, control.StartNodes(t.Context(), leader))
		paused := names[len(names)-1-2*index]
		require.NoError(t, control.PauseNodes(paused))
		time.Sleep(7 * time.Second)
		require.NoError(t, control.ResumeNodes(paused))
		require.Equal(t, waveadmin.ConversionRunning, cluster.getConversion().State,
			"the split has ended before fault %d", index)
		time.Sleep(2 * time.Second)
	}
	cluster.finishSplitWithinBound(objects)
}

// The rack has 11% of the nodes.
func TestSplitStaysWithinBoundThroughARackLoss(t *testing.T) {
	cluster, objects := startLongSplit(t, "5s")
	waitUntil(t, "half of the split's bytes have moved", func() bool {
		return cluster.getConversion().Measured.NetworkBytes > sumSizes(objects)/3
	})
	nodes := cluster.readManifest().Nodes
	lostRack := nodes[len(nodes)-1].Rack
	lost := slices.DeleteFunc(nodes, func(node devcluster.Node) bool { return node.Rack != lostRack })
	require.NoError(t, cluster.openProcessControl().KillNodes(listNodeNames(lost)...))
	require.Equal(t, waveadmin.ConversionRunning, cluster.getConversion().State)
	cluster.finishSplitWithinBound(objects)
}

// The minimum counts the rows that were built before they were freed, so it shows whether their progress was recorded.
func TestPauseRecordsTheProgressOfAFailedLeader(t *testing.T) {
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1",
		"--conversion-cap", "0.1%", "--repair-delay", "1h")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 40))
	cluster.startSplit()
	control, leader := cluster.openProcessControl(), cluster.getStatus().Tablets[1].Leader
	require.NoError(t, control.PauseNodes(leader))
	cluster.runAdminCommand("convert", "pause")
	require.NoError(t, control.ResumeNodes(leader))
	cluster.waitUntilHealthy()
	cluster.runAdminCommand("convert", "pause")
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects[1:]))
	cluster.runAdminCommand("gc", "--wait", "--no-pack")
	finished := cluster.convertAndWait("6+3")
	t.Logf("measured %+v, minimum %+v", finished.Measured, finished.Minimum)
	require.Greater(t, finished.Minimum.DiskWriteBytes, finished.Measured.DiskWriteBytes/2)
	cluster.verifyObjects(objects[:1])
}

// The leader fails before it has read the volumes' records again. Its successor finds freed rows, and running jobs that
// include them.
func TestSplitStaysWithinBoundThroughDeletesAndALeaderKill(t *testing.T) {
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1",
		"--conversion-cap", "0.1%",
		"--repair-delay", "1h", "--garbage-delay", "1s")
	var kept, deleted []workload.Object
	for index, object := range cluster.putObjects("objects/", slices.Repeat([]int64{3 * mebibyte}, 120)) {
		if index%5 == 0 {
			deleted = append(deleted, object)
		} else {
			kept = append(kept, object)
		}
	}
	leader := cluster.getStatus().Tablets[1].Leader
	cluster.runConversion("6+3")
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), deleted))
	time.Sleep(3500 * time.Millisecond)
	control := cluster.openProcessControl()
	require.NoError(t, control.KillNodes(leader))
	require.NoError(t, control.StartNodes(t.Context(), leader))
	report := cluster.convertAndWait("6+3")
	minReadBytes := (sumSizes(kept) + sumSizes(deleted)) / 2
	assertInRange(t, "disk_read_bytes", report.Measured.DiskReadBytes, minReadBytes/2,
		int64(costBoundFactor*float64(minReadBytes)))
	// The reported minimum includes the rows that were built and then freed, although no leader had recorded that
	// progress.
	assertInRange(t, "the minimum of disk_read_bytes", report.Minimum.DiskReadBytes, sumSizes(kept)/2, minReadBytes)
	// The killed leader is a builder too, which repeats its running batches and its unrecorded progress.
	const repeatedBytes = 14 * mebibyte
	require.LessOrEqual(t, float64(report.Measured.DiskReadBytes),
		costBoundFactor*float64(report.Minimum.DiskReadBytes)+repeatedBytes)
	cluster.verifyObjects(kept)
}

// A rack of 3 nodes may hold 3 chunks of a 3+3 stripe, but only one of a 4+1 stripe.
func TestDroppingParityOnSixRacksStaysWithinBound(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1", "--profile", "3+3", "--chunk-size", "256KiB", "--volume-size", "6MiB")
	objects := cluster.putObjects("rows/", slices.Repeat([]int64{3 * mebibyte}, 24))
	plan := cluster.runConversion("4+1", "--dry-run")
	report := cluster.convertAndWait("4+1")
	cluster.verifyObjects(objects)
	t.Logf("%d volumes, %d bytes of forced moves; measured %+v, minimum %+v", plan.RemainingVolumeCount,
		plan.ForcedMoveBytes, report.Measured, report.Minimum)
	maxBytes := int64(costBoundFactor*float64(report.Minimum.DiskWriteBytes)) +
		int64(plan.RemainingVolumeCount)*volumeOverheadBytes
	knownbug.ExpectFailure(t, "K34",
		knownbug.CheckMaximum("disk_write_bytes", report.Measured.DiskWriteBytes, maxBytes))
}
