package crash

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

var shouldTestAllProfiles = flag.Bool("all-profiles", false, "cut the power in every conversion to and from 12+4")

// listParityChanges returns the parity indexes of the shards that to has, and from lacks.
func listParityChanges(basis erasure.Basis, from, to erasure.Profile) (indexes []uint8) {
	code := erasure.Code{DataSlots: 12, ParitySlots: erasure.MaxParitySlots, Basis: basis}
	for _, role := range code.ListRoles(to) {
		if !slices.Contains(code.ListRoles(from), role) {
			indexes = append(indexes, role.Index)
		}
	}
	return indexes
}

// listConversionSteps omits the steps that a conversion lacks: the nested merge builds nothing, the nested split
// retires nothing, and the fourth parity is a single file.
func listConversionSteps(basis erasure.Basis, source, target erasure.Profile) []conversionStep {
	built, retired := listParityChanges(basis, source, target), listParityChanges(basis, target, source)
	steps := []conversionStep{
		{name: "sealed", stage: stageSealed, hasFiles: func(files fileCounts) bool { return files == fileCounts{} }},
		{name: "built", stage: stageBuilt, hasFiles: hasDeletedNothing},
	}
	if len(built) > 0 {
		steps = append(steps, conversionStep{
			name: "pending recorded", stage: stagePending, shouldBlock: isNewShardCall,
			hasFiles: func(files fileCounts) bool { return files == fileCounts{} },
		}, conversionStep{
			name: "parity unsynced", stage: stagePending, shouldBlock: isNewShardSync, hasFiles: hasOnlyUnsyncedFiles,
		}, conversionStep{
			name: "parity torn", stage: stagePending, shouldBlock: isNewShardSync, hasFiles: hasOnlyUnsyncedFiles,
			keepsSomeSectors: true,
		})
	}
	if slices.Contains(built, 0) {
		steps = append(steps, conversionStep{
			name: "some parity synced", stage: stagePending,
			shouldBlock: func(call shardCall) bool { return isNewShardSync(call) && !call.isFirstParity },
			hasFiles:    func(files fileCounts) bool { return files.newSyncedCount > 0 && files.newUnsyncedCount > 0 },
		})
	}
	if len(retired) == 0 {
		return append(steps, conversionStep{name: "committed", stage: stageRetired, hasFiles: hasDeletedNothing})
	}
	steps = append(steps, conversionStep{
		name: "committed", stage: stageCommitted, hasFiles: hasDeletedNothing,
	}, conversionStep{
		name: "retired", stage: stageRetired, hasFiles: hasDeletedNothing,
		shouldBlock: func(call shardCall) bool { return call.operation == memfs.OperationRemove && !call.isNew },
	})
	if !slices.Contains(retired, 0) {
		return steps
	}
	return append(steps, conversionStep{
		name: "some parity deleted", stage: stageRetired, hasFiles: func(files fileCounts) bool {
			return files.deletedCount > 0
		},
		shouldBlock: func(call shardCall) bool {
			return call.operation == memfs.OperationRemove && !call.isNew && !call.isFirstParity
		},
	})
}

func runForEachConversion(t *testing.T, test func(t *testing.T, basis erasure.Basis, source, target erasure.Profile)) {
	markParallel(t)
	for _, basis := range bases {
		t.Run(string(basis)+" merge", func(t *testing.T) { test(t, basis, narrowProfile, wideProfile) })
		t.Run(string(basis)+" split", func(t *testing.T) { test(t, basis, wideProfile, narrowProfile) })
	}
}

func TestPowerLossAtEveryConversionStepLosesNoData(t *testing.T) {
	runForEachConversion(t, testPowerLossAtEveryStep)
}

// The conversion from 6+3 both builds and retires parity, so it is the one that runs by default.
func TestPowerLossAtEveryStepWithAFourthParityLosesNoData(t *testing.T) {
	markParallel(t)
	fourParities := erasure.Profile{DataCount: 12, ParityCount: 4}
	conversions := [][2]erasure.Profile{
		{narrowProfile, fourParities}, {fourParities, narrowProfile}, {wideProfile, fourParities},
		{fourParities, wideProfile},
	}
	for _, basis := range bases {
		for index, profiles := range conversions {
			if *shouldTestAllProfiles || basis == erasure.Nested && index == 0 {
				t.Run(fmt.Sprintf("%s %s to %s", basis, profiles[0], profiles[1]), func(t *testing.T) {
					testPowerLossAtEveryStep(t, basis, profiles[0], profiles[1])
				})
			}
		}
	}
}

func testPowerLossAtEveryStep(t *testing.T, basis erasure.Basis, source, target erasure.Profile) {
	markParallel(t)
	options := newClusterOptions(basis, source)
	if max(source.ParityCount, target.ParityCount) == 4 {
		options.settings.Code.ParitySlots, options.storageNodeCount, options.rackCount = 4, 16, 6
	}
	for _, step := range listConversionSteps(basis, source, target) {
		if isRaceEnabled && step.name != "some parity synced" && step.name != "some parity deleted" {
			continue
		}
		t.Run(step.name, func(t *testing.T) {
			c := startCluster(t, options)
			objects := c.putObjects("objects/", mixedSizes)
			volume := c.findFullWidthVolume()
			b := c.setBreakpoint(volume, target, step.stage, step.shouldBlock)
			started := c.startConversion(target)
			c.waitUntilStep(b, step)
			c.simulatePowerLoss(b, step.keepsSomeSectors)
			c.verifyWithNodeLosses("after the power loss", volume.ID, objects)

			c.finishConversion(started, target)
			c.requireOnlyListedFiles(volume.ID)
			if target.ParityCount == 4 {
				c.verifyWithSlotLosses("after the wave", volume.ID, objects, worstFourSlotLosses)
			} else {
				c.verifyWithNodeLosses("after the wave", volume.ID, objects)
			}
		})
	}
}

// No audit or checkpoint precedes this power loss, so the acknowledged rows are durable only in the journals.
func TestPowerLossBeforeAJournalCheckpointLosesNoData(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("objects/", mixedSizes)
	volume := c.findFullWidthVolume()
	c.restartAfterPowerLoss(c.newCallBlocker(), false)
	c.verifyWithNodeLosses("after the power loss", volume.ID, objects)
}

// keepWriteIntents makes a later crash independent of the time of the checkpoints.
func keepWriteIntents(operation memfs.Operation, path string) error {
	if operation == memfs.OperationRemove && strings.HasPrefix(filepath.Base(path), shardstore.IntentNamePrefix) {
		return syscall.EBUSY
	}
	return nil
}

// tearFirstBlocks leaves the shard files as a power loss does that comes just before the end of their writeback.
func tearFirstBlocks(t *testing.T, disk *memfs.FileSystem) {
	for name := range disk.ListFileStates() {
		if !strings.HasPrefix(name, "journal-") {
			require.NoError(t, disk.CorruptByte("/node/shards/"+name, shardstore.GetBlockOffset(0)))
		}
	}
}

func TestBlocksOfLostFlashJournalsAreRebuilt(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	for _, node := range c.storageNodes {
		node.settings.JournalDirectory = "/flash"
		node.shardDisk.SetInjector(keepWriteIntents)
	}
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.initializeCluster(adminSettings, c.listNodes())
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 3))

	affected := c.storageNodes[:3]
	c.stopNodes(affected...)
	for _, node := range affected {
		tearFirstBlocks(t, node.shardDisk)
		node.settings.JournalDirectory = "/replaced-flash"
	}
	c.requireRefusedStart(shardstore.ErrMissingSuperblock, affected...)
	for _, node := range affected {
		require.NoError(t, node.formatDisk())
	}
	c.startNodes(affected...)
	c.waitUntilHealthy()
	c.stopNodes(c.storageNodes[3:6]...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
