package crash

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/control/reporting"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
)

func TestWritesAfterCancellationGetTheEarlierProfile(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	sizes := slices.Repeat([]int64{rowSize, 1000}, 4)
	c.putObjects("before/", sizes)
	// The wave cannot finish, because each volume has a shard on this node.
	c.stopNodes(c.storageNodes[0])
	c.startConversion(erasure.Profile{DataCount: 6, ParityCount: 2})
	c.putObjects("during/", sizes)
	require.NoError(t, c.admin.CancelConversion(c.ctx))
	weakBytes := c.getStatus().LogicalBytesByProfile["6+2"]
	require.Positive(t, weakBytes)
	c.putObjects("after/", slices.Repeat(sizes, 4))
	require.Equal(t, weakBytes, c.getStatus().LogicalBytesByProfile["6+2"])
}

func TestBlockedCohortNeitherFailsNorRevertsAnother(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.storageNodeCount, options.reservedBytes, options.settings.VolumeSize = 30, reservedBytes, rowSize
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	for index, node := range c.storageNodes {
		node.settings.Cohort = []string{"full", "free"}[index/15]
	}
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.initializeCluster(adminSettings, c.listNodes())
	for index := 0; !c.storageNodes[0].hasShardBytes() || !c.storageNodes[15].hasShardBytes(); index++ {
		c.putObjects(fmt.Sprint(index, "/"), []int64{rowSize})
	}
	c.limitFreeSpace(0, c.storageNodes[:15]...)
	convertCohort := func(cohort string) error {
		started, err := c.admin.StartConversion(c.ctx, waveadmin.ConversionRequest{
			Profile: narrowProfile, Cohorts: []string{cohort},
		})
		require.NoError(t, err)
		_, err = c.admin.WaitForConversion(c.ctx, started, nil)
		return err
	}
	require.ErrorContains(t, convertCohort("full"), "no space")
	require.NoError(t, convertCohort("free"))
	require.NoError(t, c.admin.CancelConversion(c.ctx))
	require.Equal(t, wideProfile, c.syncMap().GetPolicy("full").Profile)
	require.Equal(t, narrowProfile, c.syncMap().GetPolicy("free").Profile)
}

func TestNarrowedWritesAreMergedAfterCancellation(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.putObjects("before/", []int64{rowSize})
	c.stopNodes(c.storageNodes[0])
	c.putObjects("during/", []int64{rowSize})
	c.startConversion(wideProfile)
	require.NoError(t, c.admin.CancelConversion(c.ctx))
	c.putObjects("after/", []int64{rowSize})
	require.EqualValues(t, 2*rowSize, c.getStatus().LogicalBytesByProfile["6+3"])
	c.startNodes(c.storageNodes[0])
	require.Eventually(t, func() bool {
		return c.getStatus().LogicalBytesByProfile["12+3"] == 3*rowSize
	}, testTimeout/2, pollInterval)
}

// Neither merge reads a data shard, so only the audit of the retire step can find that some are gone.
func TestMergeRepairsUndetectedLossesBeforeRetiringParity(t *testing.T) {
	markParallel(t)
	for _, basis := range bases {
		t.Run(string(basis), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(basis, narrowProfile))
			objects := c.putObjects("objects/", mixedSizes)
			// This seals and audits the volumes.
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			volume := c.findFullWidthVolume()
			for _, slot := range narrowOnlySlotLosses {
				c.removeShardFile(volume, slot)
			}
			c.finishConversion(c.startConversion(wideProfile), wideProfile)
			c.verifyWithNodeLosses("after the wave", volume.ID, objects)
		})
	}
}

func TestCommittedMergeKeepsOldParityWhileNodesAreDown(t *testing.T) {
	markParallel(t)
	for _, basis := range bases {
		t.Run(string(basis), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(basis, narrowProfile))
			objects := c.putObjects("objects/", []int64{rowSize})
			volume := c.findFullWidthVolume()
			step := conversionStep{name: "committed", stage: stageCommitted, hasFiles: hasDeletedNothing}
			b := c.setBreakpoint(volume, wideProfile, step.stage, nil)
			started := c.startConversion(wideProfile)
			c.waitUntilStep(b, step)
			c.simulatePowerLoss(b, false)

			lostNodes := c.listSlotNodes(volume, narrowOnlySlotLosses...)
			c.stopNodes(lostNodes...)
			c.resumeBackgroundWork()
			c.waitUntil("the retire step waits for the nodes", func() string {
				summary, err := reporting.CollectSummaries(c.ctx, c.client, c.syncMap(), nil)
				require.NoError(t, err)
				require.NotEmpty(t, c.getVolume(volume.ID).Retiring,
					"the old parity was retired while 4 data shards were unreachable")
				if strings.Contains(summary.Conversion.WaitReason, "is not healthy") {
					return ""
				}
				return fmt.Sprintf("%+v", summary.Conversion)
			})
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			c.startNodes(lostNodes...)
			c.finishConversion(started, wideProfile)
			c.requireOnlyListedFiles(volume.ID)
		})
	}
}

func TestFourNodesThatAreLostDuringAConversionAreRepaired(t *testing.T) {
	source, target := erasure.Profile{DataCount: 12, ParityCount: 4}, erasure.Profile{DataCount: 6, ParityCount: 4}
	options := newClusterOptions(erasure.Nested, source)
	// With a rack for each node, any spare can replace any holder.
	options.storageNodeCount, options.rackCount, options.settings.Code.ParitySlots = 20, 20, source.ParityCount
	c := startCluster(t, options)
	objects := c.putObjects("early/", []int64{rowSize, 5 * rowSize})
	volume := c.findFullWidthVolume()
	firstLosses, laterLosses := c.listSlotNodes(volume, 0, 1, 2, 3), c.listSlotNodes(volume, 4, 5, 6, 7)
	b := c.setBreakpoint(volume, target, stagePending, isNewShardSync)
	started := c.startConversion(target)
	c.waitUntilStep(b, conversionStep{name: "parity unsynced", stage: stagePending, hasFiles: hasOnlyUnsyncedFiles})
	c.simulatePowerLoss(b, false)

	c.stopNodes(firstLosses...)
	c.resumeBackgroundWork()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	objects = append(objects, c.putObjects("late/", mixedSizes)...)

	c.settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.finishConversion(started, target)
	c.stopNodes(laterLosses...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// The split has more volumes than workers, and needs about a minute at its cap of 100 KB/s.
func TestRequestedScrubDoesNotWaitForAWave(t *testing.T) {
	const rowCount = 256
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.linkBandwidth, options.settings.ConversionCap, options.settings.VolumeSize = 1e9, 1e-4, 4*rowSize
	c := startCluster(t, options)
	objects := c.putObjects("objects/", slices.Repeat([]int64{4 * rowSize}, rowCount/4))
	c.startConversion(narrowProfile)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.Greater(t, c.getStatus().LogicalBytesByProfile["12+3"], int64(rowCount*rowSize/4))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestScrubReadsTheParityOfAnUncommittedSplit(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects, volume, block := c.putSealedRow()
	blocker, writeStarted := c.newCallBlocker(), make(chan struct{})
	signalWrite := sync.OnceFunc(func() { close(writeStarted) })
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.HasPrefix(filepath.Base(path), volume.ID.String()+"-") {
			signalWrite()
			blocker.blockCall(true)
		}
		return nil
	})
	c.startConversion(narrowProfile)
	select {
	case <-writeStarted:
	case <-c.ctx.Done():
		t.Fatal("the split has written no parity")
	}
	pauseResult := make(chan error, 1)
	go func() { pauseResult <- c.admin.PauseConversion(c.ctx) }()
	c.waitUntil("the tablet has the pause", func() string {
		clusterMap := c.syncMap()
		if _, err := reporting.CollectSummaries(c.ctx, c.client, clusterMap, nil); err != nil ||
			!clusterMap.IsVolumePaused(volume) {
			return fmt.Sprint("a running wave, error ", err)
		}
		return ""
	})
	blocker.releaseCalls()
	require.NoError(t, <-pauseResult)
	operation := c.getVolume(volume.ID).Operation
	require.True(t, operation.IsBuilt)

	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.True(t, c.hasIntactShard(volume, operation.Pending[0]))
	c.corruptShardBlock(volume, operation.Pending[0], block)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.False(t, c.hasIntactShard(volume, operation.Pending[0]))

	require.NoError(t, c.admin.ResumeConversion(c.ctx))
	c.waitUntilConversionFinished()
	c.verifyWithLossOfAnyNodes(objects)
}

func (c *testCluster) hasIntactShard(volume *volumemeta.Volume, expected volumemeta.Shard) bool {
	return c.getVolume(volume.ID).ContainsShard(func(entry volumemeta.Shard) bool {
		return entry.Number == expected.Number && entry.Damage == volumemeta.Intact
	})
}

// F816: the waiting client polls only after later waves have started.
func TestWaitForAWaveReportsItsOwnEnd(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putObjects("objects/", []int64{rowSize})
	finished := c.startConversion(wideProfile)
	c.waitUntilConversionFinished()
	// No further wave can finish, because each volume has a shard on this node.
	c.stopNodes(c.storageNodes[0])
	cancelled := c.startConversion(narrowProfile)
	require.NoError(t, c.admin.CancelConversion(c.ctx))
	superseded := c.startConversion(narrowProfile)
	c.startConversion(erasure.Profile{DataCount: 4, ParityCount: 3})

	report, err := c.admin.WaitForConversion(c.ctx, finished, nil)
	require.NoError(t, err)
	require.Equal(t, finished.WaveID, report.WaveID)
	require.Equal(t, waveadmin.ConversionFinished, report.State)
	_, err = c.admin.WaitForConversion(c.ctx, cancelled, nil)
	require.ErrorContains(t, err, "the conversion was cancelled")
	_, err = c.admin.WaitForConversion(c.ctx, superseded, nil)
	require.ErrorContains(t, err, "wave 4 has superseded")
}

// F817
func TestMinimumOfAPausedSplitKeepsTheDeletedRowsThatItHasBuilt(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.ConversionCap = 0.0002
	c := startCluster(t, options)
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 120))
	started := c.startConversion(narrowProfile)
	c.waitForConversionTraffic()
	require.NoError(t, c.admin.PauseConversion(c.ctx))
	var built []workload.Object
	for id, volumeObjects := range c.groupObjectsByVolume(objects) {
		if operation := c.getVolume(id).Operation; operation != nil {
			// The first object keeps the volume from being deleted.
			built = append(built, slices.DeleteFunc(volumeObjects[1:], func(object workload.Object) bool {
				_, block := c.locateFirstRow(object)
				return len(shard.NewRanges(block, chunkSize/shard.BlockSize).SubtractRanges(operation.ListBuiltSpans())) > 0
			})...)
		}
	}
	require.NotEmpty(t, built)
	require.NoError(t, c.s3.DeleteObjects(c.ctx, built))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, false))
	require.Eventually(t, func() bool {
		report, err := c.admin.GetConversion(c.ctx)
		return err == nil && report.LogicalBytes == started.LogicalBytes-sumSizes(built) && report.Minimum == started.Minimum
	}, testTimeout/4, pollInterval)

	c.removeConversionCap()
	require.NoError(t, c.admin.ResumeConversion(c.ctx))
	finished, err := c.admin.WaitForConversion(c.ctx, started, nil)
	require.NoError(t, err)
	require.Equal(t, started.Minimum, finished.Minimum, "no row counts twice")
}

// F534: each punch frees another row, so the volume has freed rows at every decision.
func TestSplitFinishesUnderConstantDeletions(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.GarbageDelay = 0
	c := startCluster(t, options)
	groups := c.groupObjectsByVolume(c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 200)))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	objects := slices.MaxFunc(slices.Collect(maps.Values(groups)), func(a, b []workload.Object) int { return len(a) - len(b) })
	volume, _ := c.locateFirstRow(objects[0])
	var deletedCount atomic.Int64
	deleteNextObject := func() {
		if index := int(deletedCount.Add(1)); index < len(objects) {
			assert.NoError(t, c.s3.DeleteObjects(c.ctx, objects[index:index+1]))
			assert.NoError(t, c.admin.FreeGarbage(c.ctx, false))
			time.Sleep(300 * time.Millisecond)
		}
	}
	var mutex sync.Mutex
	isDeleting := true
	c.listSlotNodes(volume, 0)[0].shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationPunch && isShardFileOfVolume(path, volume) {
			mutex.Lock()
			defer mutex.Unlock()
			if isDeleting {
				deleteNextObject()
			}
		}
		return nil
	})
	deleteNextObject()
	_, err := c.admin.WaitForConversion(c.ctx, c.startConversion(narrowProfile), nil)
	mutex.Lock()
	isDeleting = false
	mutex.Unlock()
	require.NoError(t, err)
	t.Logf("%d of %d objects were deleted", deletedCount.Load(), len(objects))
	require.Less(t, int(deletedCount.Load()), len(objects), "the split has waited for the end of the deletions")
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects[deletedCount.Load()+1:]))
}

// L24: a batch that kept waiting for the replaced node would outlast testTimeout.
func TestSplitGoesOnAfterASourceAndATargetReturnEmpty(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.ConversionCap = 0.0002
	c := startCluster(t, options)
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 120))
	volume, _ := c.locateFirstRow(objects[0])
	started := c.startConversion(narrowProfile)
	c.waitForConversionTraffic()
	replaced := c.listSlotNodes(volume, 0, 12)
	c.stopNodes(replaced...)
	require.Positive(t, c.getStatus().LogicalBytesByProfile[wideProfile.String()], "the split must be running")
	for _, node := range replaced {
		node.metadataDisk, node.shardDisk = vfs.NewCrashableMem(), memfs.New()
		require.NoError(t, node.formatDisk())
	}
	c.startNodes(replaced...)
	c.removeConversionCap()
	c.finishConversion(started, narrowProfile)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func (c *testCluster) waitForConversionTraffic() {
	c.t.Helper()
	c.waitUntil("the wave has sent bytes", func() string {
		report, err := c.admin.GetConversion(c.ctx)
		if err == nil && report.Measured.NetworkBytes > 0 {
			return ""
		}
		return fmt.Sprintf("%+v, error %v", report, err)
	})
}

func (c *testCluster) removeConversionCap() {
	c.t.Helper()
	c.settings.ConversionCap = 1
	require.NoError(c.t, c.admin.UpdateSettings(c.ctx, c.settings))
}

func (c *testCluster) groupObjectsByVolume(objects []workload.Object) map[shard.VolumeID][]workload.Object {
	groups := map[shard.VolumeID][]workload.Object{}
	for _, object := range objects {
		volume, _ := c.locateFirstRow(object)
		groups[volume.ID] = append(groups[volume.ID], object)
	}
	return groups
}
