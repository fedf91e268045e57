package test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

func (cluster *testCluster) getConversion() admin.ConversionReport {
	cluster.t.Helper()
	return decodeJSON[admin.ConversionReport](cluster.t, cluster.runAdminCommand("convert", "status", "--json"))
}

// startSplit returns once a split to 6+3 has moved bytes and is still running.
func (cluster *testCluster) startSplit() {
	cluster.t.Helper()
	cluster.runConversion("6+3")
	waitUntil(cluster.t, "the split moves bytes", func() bool { return cluster.getConversion().Measured.NetworkBytes > mebibyte })
	require.Equal(cluster.t, admin.ConversionRunning, cluster.getConversion().State)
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
		require.Equal(t, admin.ConversionCancelled, cluster.getConversion().State)
		requireWideLayout()

		cluster.startSplit()
		requireWideLayout()

		cluster.startSplit()
		cluster.runAdminCommand("convert", "pause")
		// The first interval lets the coordinator collect the last counters.
		time.Sleep(time.Second)
		paused := cluster.getConversion()
		require.Equal(t, admin.ConversionPaused, paused.State)
		cluster.verifyObjects(objects)
		time.Sleep(time.Second)
		require.Equal(t, paused.Measured, cluster.getConversion().Measured, "a paused wave moves no bytes")

		cluster.runAdminCommand("convert", "resume")
		waitUntil(t, "the split finishes", func() bool { return cluster.getConversion().State == admin.ConversionFinished })
		finished := cluster.getConversion()
		t.Logf("with a pause: measured %+v, minimum %+v", finished.Measured, finished.Minimum)
		require.LessOrEqual(t, finished.Measured.NetworkBytes, finished.Minimum.NetworkBytes*105/100, "a pause moves no byte twice")
		require.LessOrEqual(t, finished.Measured.DiskReadBytes, finished.Minimum.DiskReadBytes*105/100, "a pause reads no byte twice")
		require.LessOrEqual(t, finished.Measured.DiskWriteBytes, finished.Minimum.DiskWriteBytes*105/100, "a pause writes no byte twice")
		require.Equal(t, sumSizes(objects), cluster.getStatus().LogicalBytesByProfile["6+3"])
		cluster.killDataNodes()
		cluster.verifyObjects(objects)
	})
}

func TestTwelveNodesAcceptNarrowWritesAndMergeLater(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--nodes", "15", "--racks", "5", "--profile", "12+3", "--repair-delay", "1h")
		wideObjects := cluster.putObjects("wide/", mixedSizes)
		killedNodes := cluster.killDataNodes()
		// Every row uses all 12 data slots. A shorter row can be fully redundant as 12+3 on the remaining nodes.
		narrowObjects := cluster.putObjects("narrow/", []int64{mebibyte + 48*kibibyte, 3 * mebibyte, 14 * mebibyte})
		objects := slices.Concat(wideObjects, narrowObjects)
		cluster.verifyObjects(objects)
		require.Equal(t, sumSizes(narrowObjects), cluster.getStatus().LogicalBytesByProfile["6+3"])
		objects = append(objects, cluster.putObjects("short/", []int64{1, 4 * kibibyte, 20 * kibibyte, 28 * kibibyte, 12*mebibyte + 1})...)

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

const refusalTimeout = 15 * time.Second

func TestTooFewNodesGiveServiceUnavailable(t *testing.T) {
	t.Parallel()
	// 8 nodes keep every tablet's quorum but cannot hold a stripe. 3 nodes have no quorum.
	for name, liveNodeCount := range map[string]int{"no stripe": 8, "no quorum": 3} {
		t.Run(name, func(t *testing.T) {
			cluster := startFaultCluster(t, "--nodes", "9", "--racks", "3", "--repair-delay", "1h")
			objects := cluster.putObjects("objects/", []int64{3 * mebibyte})
			killedNodes := listNodeNames(cluster.readManifest().Nodes[liveNodeCount:])
			require.NoError(t, cluster.openProcessControl().KillNodes(killedNodes...))
			requireRefusal := func(operation string, sendRequest func() error) {
				startTime := time.Now()
				err := sendRequest()
				t.Logf("%s failed after %s: %v", operation, time.Since(startTime), err)
				require.Equal(t, 503, getStatusCode(err))
				require.Less(t, time.Since(startTime), refusalTimeout)
			}
			requireRefusal("PUT", func() error {
				// A staged row needs only its own 4 nodes until the killed node counts as down. This row needs all 9.
				return cluster.client.PutObjects(t.Context(), workload.NewObjects("refused/", []int64{3 * mebibyte}))
			})
			waitUntil(t, "a staged row is refused too", func() bool {
				return getStatusCode(cluster.client.PutObjects(t.Context(), workload.NewObjects("staged/", []int64{100 * kibibyte}))) == 503
			})
			if liveNodeCount >= 6 {
				cluster.verifyObjects(objects)
			} else {
				requireRefusal("GET", func() error { return cluster.client.VerifyObjects(t.Context(), objects) })
			}
			cluster.restartNodes(killedNodes)
			cluster.verifyObjects(append(objects, cluster.putObjects("accepted/", []int64{100 * kibibyte})...))
		})
	}
}

// getStatusCode returns the HTTP status of the S3 error that err wraps, or 0.
func getStatusCode(err error) int {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode
}

func TestMinimumIncludesRowsThatAreFreedAfterTheirBuild(t *testing.T) {
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1", "--conversion-cap", "0.1%")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 20))
	cluster.startSplit()
	cluster.runAdminCommand("convert", "pause")
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects[1:]))
	cluster.runAdminCommand("gc", "--wait", "--no-pack")

	finished := cluster.convertAndWait("6+3")
	require.Equal(t, objects[0].Size, finished.LogicalBytes)
	assertInRange(t, "network_bytes", finished.Measured.NetworkBytes, finished.Minimum.NetworkBytes, finished.Minimum.NetworkBytes*105/100)
	cluster.verifyObjects(objects[:1])
}
