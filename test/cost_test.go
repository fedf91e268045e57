package test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"restripe/internal/admin"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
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
func newTraffic(diskRead, diskWrite, network int64) metadata.Traffic {
	const scale = costRowCount * mebibyte
	return metadata.Traffic{DiskReadBytes: diskRead * scale, DiskWriteBytes: diskWrite * scale, NetworkBytes: network * scale}
}

type expectedCost struct {
	profile              string
	minimum, fullRewrite metadata.Traffic
}

var expectedCosts = map[erasure.Basis][]expectedCost{
	erasure.Nested:   {{"12+3", newTraffic(0, 0, 0), newTraffic(12, 15, 27)}, {"6+3", newTraffic(6, 3, 8), newTraffic(12, 18, 30)}},
	erasure.Separate: {{"12+3", newTraffic(6, 3, 0), newTraffic(12, 15, 27)}, {"6+3", newTraffic(9, 6, 8), newTraffic(12, 18, 30)}},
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
			require.Equal(t, originalShards, snapshotDataShards(t, nodes), "data shards after the conversion to %s", expected.profile)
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

// addFourthParitySlot returns when the metadata tolerates 4 faults of any kind.
func (cluster *testCluster) addFourthParitySlot() {
	cluster.runAdminCommand("settings", "--parity-slots", "4")
	waitUntil(cluster.t, "every tablet has 16 voters", func() bool {
		status := cluster.getStatus()
		return status.IsHealthy && status.ColdStartTolerance == 4 && status.OldMetadataDiskTolerance == 4
	})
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
func (samples waveSamples) checkReport(t *testing.T, profile string, report admin.ConversionReport, hasDeviceCounters bool) {
	durationRatio := samples.waveEnd.time.Sub(samples.waveStart.time).Seconds() / samples.waveStart.time.Sub(samples.idleStart.time).Seconds()
	checkCounter := func(name string, minimum, measured int64) {
		backgroundBytes := int64(2 * durationRatio * float64(samples.waveStart.getIncrease(samples.idleStart, name)))
		assertInRange(t, profile+" kernel "+name, samples.waveEnd.getIncrease(samples.waveStart, name), minimum, measured+backgroundBytes+controlBytes)
	}
	minimum, measured := report.Minimum, report.Measured
	checkCounter(socketBytes, minimum.NetworkBytes, measured.NetworkBytes)
	checkCounter(syscallWriteBytes, minimum.NetworkBytes+minimum.DiskWriteBytes, measured.NetworkBytes+measured.DiskWriteBytes)
	if !hasDeviceCounters {
		t.Logf("%s and %s are not checked: TMPDIR is on tmpfs", deviceReadBytes, deviceWriteBytes)
		return
	}
	checkCounter(deviceReadBytes, minimum.DiskReadBytes, measured.DiskReadBytes)
	checkCounter(deviceWriteBytes, minimum.DiskWriteBytes, measured.DiskWriteBytes)
}

func assertInRange(t *testing.T, name string, actual, minimum, maximum int64) {
	t.Helper()
	t.Logf("%s = %d, expected %d to %d", name, actual, minimum, maximum)
	assert.True(t, minimum <= actual && actual <= maximum, "%s is out of range", name)
}

type fileSnapshot struct {
	inode            uint64
	modificationTime syscall.Timespec
	contentHash      xxh3.Uint128
}

func snapshotDataShards(t *testing.T, nodes []devcluster.Node) map[string]fileSnapshot {
	snapshots := map[string]fileSnapshot{}
	for _, file := range selectDataShards(listShardFiles(t, nodes...)) {
		snapshots[file.path] = fileSnapshot{file.status.Ino, file.status.Mtim, hashFile(t, file.path)}
	}
	return snapshots
}
