package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/control/controller"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
)

// Each of the 4 tablets has at least its open volumes.
const longSplitVolumeCount = 4 * controller.OpenVolumeTarget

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
	t.Logf("the split took %.0f s, and moved %.3f, read %.3f and wrote %.3f times the minimum; repair: %+v", report.DurationSeconds,
		float64(report.Measured.NetworkBytes)/float64(report.Minimum.NetworkBytes), float64(report.Measured.DiskReadBytes)/float64(report.Minimum.DiskReadBytes),
		float64(report.Measured.DiskWriteBytes)/float64(report.Minimum.DiskWriteBytes), report.Repair)
	require.Equal(t, sumSizes(objects)*8/12, report.Minimum.NetworkBytes)
	// A killed node loses its latest counts, and a repair builds the lost targets, so the measured bytes can be below the minimum.
	checkBound := func(name string, measured, minimum int64) {
		assertInRange(t, name, measured, minimum*9/10, int64(costBoundFactor*float64(minimum))+longSplitVolumeCount*volumeOverheadBytes)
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
		require.Equal(t, admin.ConversionRunning, cluster.getConversion().State, "the split has ended before fault %d", index)
		time.Sleep(2 * time.Second)
	}
	cluster.finishSplitWithinBound(objects)
}

// The rack has 11% of the nodes.
func TestSplitStaysWithinBoundThroughARackLoss(t *testing.T) {
	cluster, objects := startLongSplit(t, "5s")
	waitUntil(t, "half of the split's bytes have moved", func() bool { return cluster.getConversion().Measured.NetworkBytes > sumSizes(objects)/3 })
	nodes := cluster.readManifest().Nodes
	lostRack := nodes[len(nodes)-1].Rack
	lost := slices.DeleteFunc(nodes, func(node devcluster.Node) bool { return node.Rack != lostRack })
	require.NoError(t, cluster.openProcessControl().KillNodes(listNodeNames(lost)...))
	require.Equal(t, admin.ConversionRunning, cluster.getConversion().State)
	cluster.finishSplitWithinBound(objects)
}

// The minimum counts the rows that were built before they were freed, so it shows whether their progress was recorded.
func TestPauseRecordsTheProgressOfAFailedLeader(t *testing.T) {
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1", "--conversion-cap", "0.1%", "--repair-delay", "1h")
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

// The leader fails before it has read the volumes' records again. Its successor finds freed rows, and running jobs that include them.
func TestSplitStaysWithinBoundThroughDeletesAndALeaderKill(t *testing.T) {
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1", "--conversion-cap", "0.1%",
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
	assertInRange(t, "disk_read_bytes", report.Measured.DiskReadBytes, minReadBytes/2, int64(costBoundFactor*float64(minReadBytes)))
	// The reported minimum includes the rows that were built and then freed, although no leader had recorded that progress.
	assertInRange(t, "the minimum of disk_read_bytes", report.Minimum.DiskReadBytes, sumSizes(kept)/2, minReadBytes)
	// The killed leader is a builder too, which repeats its running batches and its unrecorded progress.
	const repeatedBytes = 14 * mebibyte
	require.LessOrEqual(t, float64(report.Measured.DiskReadBytes), costBoundFactor*float64(report.Minimum.DiskReadBytes)+repeatedBytes)
	cluster.verifyObjects(kept)
}
