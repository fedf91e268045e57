package test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/nodeadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/knownbug"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
)

func TestHotKeyHistoryIsLinearizableDuringConversions(t *testing.T) {
	const putCountPerProfile = 60
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		// Small volumes and a short garbage delay make seals and frees race with the requests too.
		cluster := startCluster(t, "--parity-basis", string(basis), "--gateways", "3", "--volume-size", "48MiB",
			"--garbage-delay", "1s")
		objects := cluster.putObjects("static/", slices.Repeat([]int64{13 * mebibyte}, 8))
		traffic := cluster.client.StartTraffic(t.Context(), workload.TrafficOptions{
			Seed: 1, KeyCount: 8, StaticObjects: objects, HasVersionedKeys: true,
		})
		defer traffic.StopWorkers()

		requestCountDuringWaves := 0
		for _, profile := range slices.Repeat([]string{"12+3", "6+3"}, 2) {
			expectedPutCount := traffic.GetReport().PutCount + putCountPerProfile
			waitUntil(t, "the hot keys are overwritten", func() bool {
				report := traffic.GetReport()
				return report.PutCount >= expectedPutCount || report.RefusalCount > 0
			})
			initialGetCount := traffic.GetReport().GetCount
			require.GreaterOrEqual(t, cluster.convertAndWait(profile).LogicalBytes, sumSizes(objects))
			requestCountDuringWaves += traffic.GetReport().GetCount - initialGetCount
		}

		require.NoError(t, traffic.VerifyHistory(t.Context()))
		report := traffic.GetReport()
		t.Log(report)
		require.NoError(t, report.CheckNoRefusals())
		require.Positive(t, report.DeleteCount)
		require.Positive(t, report.VersionedCount)
		require.Positive(t, requestCountDuringWaves)
		cluster.verifyObjects(objects)
	})
}

func TestBoundarySizesSurviveCyclesAndNodeLoss(t *testing.T) {
	const (
		blockSize = 4 * kibibyte
		chunkSize = 2 * blockSize
		rowSize   = 12 * chunkSize
	)
	// Every chunk and row boundary is also a block boundary.
	sizes := []int64{0, 1}
	byteRanges := []workload.Range{
		{Offset: 0, Length: 1}, {Offset: 1, Length: 3 * rowSize}, {Offset: chunkSize + 1, Length: rowSize},
	}
	for boundary := int64(blockSize); boundary <= 2*rowSize+blockSize; boundary += blockSize {
		sizes = append(sizes, boundary-1, boundary, boundary+1)
		byteRanges = append(byteRanges, workload.Range{Offset: boundary - 1, Length: 2})
	}
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		// The long repair delay keeps the reads degraded.
		cluster := startCluster(t, "--parity-basis", string(basis), "--chunk-size", strconv.Itoa(chunkSize),
			"--repair-delay", "1h")
		narrowObjects := cluster.putObjects("narrow/", sizes)
		cluster.convertAndWait("12+3")
		wideObjects := cluster.putObjects("wide/", sizes)
		verifyWithNodeLoss := func(rangeReadObjects []workload.Object) []string {
			killedNodes := cluster.killDataNodes()
			cluster.verifyObjects(slices.Concat(narrowObjects, wideObjects))
			require.NoError(t, cluster.client.VerifyRanges(t.Context(), rangeReadObjects, byteRanges))
			return killedNodes
		}
		for _, profile := range []string{"6+3", "12+3", "6+3"} {
			cluster.convertAndWait(profile)
		}
		cluster.restartNodes(verifyWithNodeLoss(wideObjects))
		cluster.convertAndWait("12+3")
		verifyWithNodeLoss(narrowObjects)
	})
}

func TestThrottledSplitCanBePausedCancelledAndReversed(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		// The cap is 1.25 MB/s per node.
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--profile", "12+3", "--chunk-size", "64KiB",
			"--tablets", "1", "--conversion-cap", "0.1%", "--repair-delay", "1h")
		objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 20))
		cluster.collectAbandonedRows()
		sumShardBytes := func() int64 { return sumAllocatedBytes(listShardFiles(t, cluster.readManifest().Nodes...)) }
		wideShardBytes := sumShardBytes()
		requireWideLayout := func() {
			cluster.convertAndWait("12+3")
			cluster.runAdminCommand("gc", "--wait", "--no-pack")
			require.Equal(t, sumSizes(objects), cluster.getStatus().LogicalBytesByProfile["12+3"])
			require.InEpsilon(t, wideShardBytes, sumShardBytes(), 0.01, "shards of the abandoned split remain")
			cluster.verifyObjects(objects)
		}

		cluster.startSplit()
		cluster.runAdminCommand("convert", "cancel")
		require.Equal(t, waveadmin.ConversionCancelled, cluster.getConversion().State)
		requireWideLayout()

		cluster.startSplit()
		requireWideLayout()

		cluster.startSplit()
		cluster.runAdminCommand("convert", "pause")
		// The first interval lets the coordinator collect the last counters.
		time.Sleep(time.Second)
		paused := cluster.getConversion()
		require.Equal(t, waveadmin.ConversionPaused, paused.State)
		cluster.verifyObjects(objects)
		time.Sleep(time.Second)
		require.Equal(t, paused.Measured, cluster.getConversion().Measured, "a paused wave moves no bytes")

		cluster.runAdminCommand("convert", "resume")
		waitUntil(t, "the split finishes", func() bool {
			return cluster.getConversion().State == waveadmin.ConversionFinished
		})
		finished := cluster.getConversion()
		t.Logf("with a pause: measured %+v, minimum %+v", finished.Measured, finished.Minimum)
		require.LessOrEqual(t, finished.Measured.NetworkBytes, finished.Minimum.NetworkBytes*105/100,
			"a pause moves no byte twice")
		require.LessOrEqual(t, finished.Measured.DiskReadBytes, finished.Minimum.DiskReadBytes*105/100,
			"a pause reads no byte twice")
		require.LessOrEqual(t, finished.Measured.DiskWriteBytes, finished.Minimum.DiskWriteBytes*105/100,
			"a pause writes no byte twice")
		require.Equal(t, sumSizes(objects), cluster.getStatus().LogicalBytesByProfile["6+3"])
		cluster.killDataNodes()
		cluster.verifyObjects(objects)
	})
}

func TestTwelveNodesAcceptNarrowWritesAndMergeLater(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--nodes", "15", "--racks", "5",
			"--profile", "12+3", "--repair-delay", "1h")
		wideObjects := cluster.putObjects("wide/", mixedSizes)
		killedNodes := cluster.killDataNodes()
		// Every row uses all 12 data slots. A shorter row can be fully redundant as 12+3 on the remaining nodes.
		narrowObjects := cluster.putObjects("narrow/", []int64{mebibyte + 48*kibibyte, 3 * mebibyte, 14 * mebibyte})
		objects := slices.Concat(wideObjects, narrowObjects)
		cluster.verifyObjects(objects)
		require.Equal(t, sumSizes(narrowObjects), cluster.getStatus().LogicalBytesByProfile["6+3"])
		objects = append(objects,
			cluster.putObjects("short/", []int64{1, 4 * kibibyte, 20 * kibibyte, 28 * kibibyte, 12*mebibyte + 1})...)

		cluster.restartNodes(killedNodes)
		waitUntil(t, "the policy merges the narrow volumes", func() bool {
			return cluster.getStatus().LogicalBytesByProfile["12+3"] == sumSizes(objects)
		})
		cluster.convertAndWait("12+3")
		cluster.waitUntilHealthy()
		require.Equal(t, maxFaultyNodeCount, cluster.getStatus().MinFaultTolerance)
		cluster.killDataNodes()
		cluster.verifyObjects(objects)
	})
}

func TestMinimumIncludesRowsThatAreFreedAfterTheirBuild(t *testing.T) {
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1",
		"--conversion-cap", "0.1%")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 20))
	cluster.startSplit()
	cluster.runAdminCommand("convert", "pause")
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects[1:]))
	cluster.runAdminCommand("gc", "--wait", "--no-pack")

	finished := cluster.convertAndWait("6+3")
	require.Equal(t, objects[0].Size, finished.LogicalBytes)
	assertInRange(t, "network_bytes", finished.Measured.NetworkBytes, finished.Minimum.NetworkBytes,
		finished.Minimum.NetworkBytes*105/100)
	cluster.verifyObjects(objects[:1])
}

func TestSplitThatDoesNotFitLeavesSpaceForClients(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--profile", "12+3", "--nodes", "15",
			"--racks", "5",
			"--node-capacity", "48MiB", "--volume-size", "12MiB", "--conversion-cap", "100%")
		objects := cluster.putObjects("fits/", slices.Repeat([]int64{3 * mebibyte}, 20))
		require.Empty(t, cluster.runConversion("6+3", "--dry-run").SpaceShortfalls)
		// With 420 MiB each node has about 7 MiB free, and the split needs as much.
		objects = append(objects, cluster.putObjects("objects/", slices.Repeat([]int64{3 * mebibyte}, 120))...)

		stdout, stderr, err := captureOutput(cluster.newAdminCommand("convert", "--to", "6+3", "--all", "--dry-run"))
		assert.Error(t, err)
		assert.Regexp(t, `not enough free space: the conversion does not fit by [\d.]+ MiB`, stderr)
		assert.Regexp(t, `node n\d+: .* needed, .* available, .* kept for clients; add or free`, stdout)
		stdout, _, _ = captureOutput(cluster.newAdminCommand("convert", "--to", "6+3", "--all", "--dry-run", "--json"))
		shortfalls := decodeJSON[waveadmin.ConversionReport](t, stdout).SpaceShortfalls
		assert.NotEmpty(t, shortfalls)
		for _, shortfall := range shortfalls {
			assert.Greater(t, shortfall.RequiredBytes, shortfall.AvailableBytes, shortfall.Node)
		}

		_, stderr, err = captureOutput(cluster.newAdminCommand("convert", "--to", "6+3", "--all", "--wait"))
		require.Error(t, err)
		require.Regexp(t, `volume \S+: no space: node n\d+`, stderr)
		objects = append(objects, cluster.putObjects("added/", slices.Repeat([]int64{3 * mebibyte}, 8))...)
		cluster.verifyObjects(objects)
	})
}

func TestFullClusterCanBeMerged(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--nodes", "15", "--racks", "5",
			"--node-capacity", "48MiB", "--volume-size", "12MiB", "--conversion-cap", "100%")
		var objects []workload.Object
		for {
			added := workload.NewObjects(fmt.Sprint(len(objects), "/"), []int64{3 * mebibyte})
			if err := cluster.client.PutObjects(t.Context(), added); err != nil {
				require.ErrorContains(t, err, "free space")
				break
			}
			objects = append(objects, added...)
		}
		require.Empty(t, cluster.runConversion("12+3", "--dry-run").SpaceShortfalls)
		cluster.convertAndWait("12+3")
		cluster.verifyObjects(objects)
	})
}

// formatWindow returns a window of two hours that opens at startTime.
func formatWindow(t *testing.T, startTime time.Time, zone string) string {
	location, err := time.LoadLocation(zone)
	require.NoError(t, err)
	return fmt.Sprintf("%s-%s %s", startTime.In(location).Format("15:04"),
		startTime.Add(2*time.Hour).In(location).Format("15:04"), zone)
}

func (cluster *testCluster) listWaves() []*waveadmin.ConversionReport {
	return decodeJSON[waveadmin.ConversionHistory](cluster.t,
		cluster.runAdminCommand("convert", "history", "--json")).Waves
}

func TestConversionWindowAndHistory(t *testing.T) {
	cluster := startCluster(t, "--profile", "12+3", "--tablets", "1", "--repair-delay", "1h")
	objects := cluster.putObjects("rows/", slices.Repeat([]int64{12 * mebibyte}, 2))
	cluster.waitUntilHealthy()
	require.Equal(t, []*waveadmin.ConversionReport{}, cluster.listWaves())
	requireFailure(t, cluster.newAdminCommand("settings", "--conversion-window", "nights"), "22:00-06:00")
	require.Regexp(t, `After a rack loss: +no further node loss: without rack r\d`, cluster.runAdminCommand("status"))

	opening := time.Now().Add(6 * time.Hour).Truncate(time.Minute)
	closed := formatWindow(t, opening, "Asia/Kolkata")
	require.Contains(t, cluster.runAdminCommand("settings", "--conversion-window", closed), closed)
	require.Greater(t, cluster.runConversion("6+3", "--dry-run").WindowSeconds, (5 * time.Hour).Seconds())
	started := cluster.runConversion("6+3")
	require.Equal(t, waveadmin.ConversionWaiting, started.State)
	require.Equal(t, waveadmin.ConversionWaiting, cluster.getConversion().State)
	require.True(t, opening.Equal(started.ResumesAt), started.ResumesAt)

	// A drain, a scrub and the end of a pause all happen outside the window, and none of them starts the conversion.
	name := cluster.findFullestNode()
	plan := decodeJSON[nodeadmin.DrainPlan](t, cluster.runAdminCommand("node", "drain", name, "--dry-run", "--json"))
	require.True(t, plan.IsPossible && plan.StoredBytes > 0 && plan.DurationSeconds > 0, "%+v", plan)
	require.GreaterOrEqual(t, plan.CopiedBytesByCohort["c0"], plan.StoredBytes)
	requireFailure(t, cluster.newAdminCommand("node", "drain", "--rack", "r0,r1,r2,r3", "--dry-run"),
		"the drain is refused")
	require.False(t, slices.ContainsFunc(cluster.getStatus().Nodes, func(node statusadmin.NodeStatus) bool {
		return node.IsDraining
	}))
	cluster.runAdminCommand("node", "drain", name, "--wait")
	cluster.runAdminCommand("convert", "pause")
	require.Equal(t, waveadmin.ConversionPaused, cluster.getConversion().State)
	cluster.runAdminCommand("convert", "resume")
	cluster.runAdminCommand("scrub", "--wait")
	waitUntil(t, "the wave waits", func() bool { return cluster.getConversion().State == waveadmin.ConversionWaiting })
	require.Zero(t, cluster.getConversion().Measured)
	require.Equal(t, map[string]int64{"12+3": sumSizes(objects)}, cluster.getStatus().LogicalBytesByProfile)

	// A pause outlasts the opening of the window.
	cluster.runConversion("4+3")
	cluster.runAdminCommand("convert", "pause")
	cluster.runAdminCommand("settings",
		"--conversion-window", formatWindow(t, time.Now().Add(-time.Hour), "Asia/Kolkata"))
	require.Equal(t, waveadmin.ConversionPaused, cluster.getConversion().State)
	split := cluster.convertAndWait("6+3")
	require.Contains(t, cluster.runAdminCommand("settings", "--conversion-window", "always"), "always")
	cluster.runAdminCommand("node", "drain", name, "--cancel")
	cluster.convertAndWait("12+3")

	waves := cluster.listWaves()
	var states []string
	for _, wave := range waves {
		states = append(states, fmt.Sprint(wave.WaveID, " ", wave.State))
	}
	require.Equal(t, []string{"4 finished", "3 finished", "2 superseded", "1 superseded"}, states)
	require.Equal(t, split, *waves[1])
	require.Equal(t, cluster.getConversion(), *waves[0])
	require.Contains(t, cluster.runAdminCommand("convert", "history"), "c0 to 4+3")

	require.NoError(t, cluster.openProcessControl().KillNodes("n05", "n11", "n17"))
	waitUntil(t, "the rack heads the problems", func() bool {
		problems := cluster.getStatus().Problems
		return len(problems) > 0 && problems[0] == "rack r5 is down, with 3 nodes"
	})
	require.Len(t, cluster.listWaves(), 4)
	cluster.verifyObjects(objects)
}

// findFullestNode returns the name of the node with the most bytes in shards, gateways excepted.
func (cluster *testCluster) findFullestNode() string {
	nodes := decodeJSON[nodeadmin.NodeReport](cluster.t, cluster.runAdminCommand("node", "list", "--json")).Nodes
	nodes = slices.DeleteFunc(nodes, func(node nodeadmin.NodeEntry) bool {
		return slices.Contains(node.Roles, "gateway")
	})
	return slices.MaxFunc(nodes, func(a, b nodeadmin.NodeEntry) int { return int(a.StoredBytes - b.StoredBytes) }).Name
}

// The batches in flight need about 10 s at a cap of 250 KB/s, and over a minute at a tenth of that.
func TestPauseUnderALowCapEndsWithinItsDefaultTimeout(t *testing.T) {
	cluster := startCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1",
		"--conversion-cap", "0.02%")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 20))
	cluster.startSplit()
	cluster.runAdminCommand("settings", "--conversion-cap", "0.002%")
	var violation error
	if _, stderr, err := captureOutput(cluster.newAdminCommand("convert", "pause")); err != nil {
		require.Contains(t, stderr, "timeout after 30s")
		violation = errors.New(stderr)
	}
	require.Equal(t, waveadmin.ConversionPaused, cluster.getConversion().State)
	cluster.verifyObjects(objects)
	knownbug.ExpectFailure(t, "K41", violation)
}

// narrowOnlyLossPattern selects two data shards of each 6+3 stripe, whose loss is fatal as 12+3.
var narrowOnlyLossPattern = regexp.MustCompile(`-d(00|01|06|07)`)

// putSealedObject stores one object in new volumes, and returns it with their files of narrowOnlyLossPattern.
func (cluster *testCluster) putSealedObject(keyPrefix string) (objects []workload.Object, paths []string) {
	earlierPaths := map[string]bool{}
	for _, file := range listShardFiles(cluster.t, cluster.readManifest().Nodes...) {
		earlierPaths[file.path] = true
	}
	objects = cluster.putObjects(keyPrefix, []int64{48 * mebibyte})
	// The seal and its audit precede the damage, so only the merge can find it.
	cluster.runAdminCommand("gc", "--wait", "--no-pack")
	for _, file := range selectDataShards(listShardFiles(cluster.t, cluster.readManifest().Nodes...)) {
		if !earlierPaths[file.path] && narrowOnlyLossPattern.MatchString(filepath.Base(file.path)) {
			paths = append(paths, file.path)
		}
	}
	require.GreaterOrEqual(cluster.t, len(paths), 4)
	return objects, paths
}

// overwriteFile fills the part of a file between two fractions of its size with value.
func overwriteFile(t *testing.T, path string, startFraction, endFraction float64, value byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	start, end := int(startFraction*float64(len(content))), int(endFraction*float64(len(content)))
	copy(content[start:], bytes.Repeat([]byte{value}, end-start))
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestMergeRepairsUnnoticedDamageFirst(t *testing.T) {
	damages := map[string]func(t *testing.T, path string){
		"zeroed":      func(t *testing.T, path string) { overwriteFile(t, path, 0, 1, 0) },
		"start":       func(t *testing.T, path string) { overwriteFile(t, path, 0, 0.01, 0xa5) },
		"middle":      func(t *testing.T, path string) { overwriteFile(t, path, 0.25, 0.75, 0xa5) },
		"second half": func(t *testing.T, path string) { overwriteFile(t, path, 0.5, 1, 0) },
		"truncated":   func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 100)) },
		// The samples find one shard. Only the scrub that follows can find the bad blocks of the three others.
		"bad blocks": func(t *testing.T, path string) {
			if strings.Contains(filepath.Base(path), "-d00") {
				overwriteFile(t, path, 0, 1, 0)
			} else {
				flipByte(t, path, shardstore.GetBlockOffset(7))
			}
		},
	}
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "1", "--repair-delay", "1h",
			"--conversion-cap", "100%")
		objects, paths := map[string][]workload.Object{}, map[string][]string{}
		for name := range damages {
			objects[name], paths[name] = cluster.putSealedObject(name + "/")
		}
		for name, damage := range damages {
			for _, path := range paths[name] {
				damage(t, path)
			}
		}
		report := cluster.convertAndWait("12+3")
		cluster.killDataNodes()
		for _, name := range slices.Sorted(maps.Keys(objects)) {
			if err := cluster.client.VerifyObjects(t.Context(), objects[name]); err != nil {
				t.Errorf("after the damage %q: %v", name, err)
			}
		}
		require.Positive(t, report.Repair.DiskWriteBytes)
		require.Positive(t, report.Scrub.DiskReadBytes)
	})
}

func TestVerifiedMergeRepairsFourBadBlocksInOneRow(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "1", "--repair-delay", "1h",
			"--nodes", "15", "--racks", "5")
		objects, paths := cluster.putSealedObject("objects/")
		// A scrub that precedes the wave does not count.
		cluster.runAdminCommand("scrub", "--wait")
		for _, path := range paths {
			flipByte(t, path, shardstore.GetBlockOffset(7))
		}
		require.Zero(t, cluster.runConversion("12+3", "--dry-run").Scrub)
		require.Equal(t, sumSizes(objects)*3/2,
			cluster.runConversion("12+3", "--dry-run", "--verify").Scrub.DiskReadBytes)
		// Every volume has a slot on each node, so none can be scrubbed or merged before the restart of the cluster.
		cluster.killFullestNodes(1)
		volumeCount := int64(cluster.runConversion("12+3", "--verify").RemainingVolumeCount)
		requireSuccess(t, cluster.newDevCommand("down"))
		requireSuccess(t, cluster.newUpCommand("--detach"))
		waitUntil(t, "the merge finishes", func() bool {
			return cluster.getConversion().State == waveadmin.ConversionFinished
		})
		report := cluster.getConversion()
		require.GreaterOrEqual(t, report.Scrub.DiskReadBytes, sumSizes(objects))
		require.LessOrEqual(t, report.Measured.DiskReadBytes,
			report.Minimum.DiskReadBytes*105/100+volumeCount*volumeOverheadBytes)
		cluster.waitUntilHealthy()
		cluster.killDataNodes()
		cluster.verifyObjects(objects)
	})
}
