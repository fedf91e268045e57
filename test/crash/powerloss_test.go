package crash

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

var shouldTestAllProfiles = flag.Bool("all-profiles", false, "cut the power in every conversion to and from 12+4")

// fileCounts describes the files of the volume under test.
type fileCounts struct {
	newCount, newSyncedCount, newUnsyncedCount, deletedCount int
}

// conversionStep is a point of a conversion: the stage of the record, and the state of the files.
type conversionStep struct {
	name        string
	stage       stage
	shouldBlock func(shardCall) bool
	hasFiles    func(fileCounts) bool
	// keepsSomeSectors lets a random half of the unsynced sectors survive the power loss.
	keepsSomeSectors bool
}

func isNewShardCall(call shardCall) bool { return call.isNew }

func isNewShardSync(call shardCall) bool { return call.isNew && call.operation == memfs.OperationSync }

func hasOnlyUnsyncedFiles(files fileCounts) bool {
	return files.newUnsyncedCount > 0 && files.newSyncedCount == 0
}

func hasDeletedNothing(files fileCounts) bool { return files.deletedCount == 0 }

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
			name: "parity torn", stage: stagePending, shouldBlock: isNewShardSync, hasFiles: hasOnlyUnsyncedFiles, keepsSomeSectors: true,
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
		name: "some parity deleted", stage: stageRetired, hasFiles: func(files fileCounts) bool { return files.deletedCount > 0 },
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
		{narrowProfile, fourParities}, {fourParities, narrowProfile}, {wideProfile, fourParities}, {fourParities, wideProfile},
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

// countFiles takes the number of counted files that were not new at the start.
func (c *testCluster) countFiles(oldCount int, classify func(name string) (isNew, isCounted bool)) (counts fileCounts) {
	counts.deletedCount = oldCount
	for name, state := range c.listFileStates() {
		switch isNew, isCounted := classify(name); {
		case !isCounted:
		case !isNew:
			counts.deletedCount--
		default:
			counts.newCount++
			if state.DurableBytes > 0 {
				counts.newSyncedCount++
			} else if state.AllocatedBytes > 0 {
				counts.newUnsyncedCount++
			}
		}
	}
	return counts
}

// waitUntilStep returns when the conversion has reached step. It cannot leave it until b is released.
func (c *testCluster) waitUntilStep(b *breakpoint, step conversionStep) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the conversion stops at step %q", step.name), func() string {
		record, blockedCallCount := b.getState()
		// A blocked call shows that the record before it has been committed. The last record has no successor.
		isCommitted := blockedCallCount > 0
		if step.stage == stageRetired && step.shouldBlock == nil {
			isCommitted = getStage(c.getVolume(record.ID), b.target) == stageRetired
		}
		recordStage := getStage(record, b.target)
		files := c.countFiles(len(b.initial.Shards), func(name string) (isNew, isCounted bool) {
			call, isVolumeShard := b.describeShardCall("", name)
			return call.isNew, isVolumeShard
		})
		if isCommitted && recordStage == step.stage && step.hasFiles(files) {
			return ""
		}
		return fmt.Sprintf("stage %s, %d blocked calls, files %+v", recordStage, blockedCallCount, files)
	})
}

// simulatePowerLoss is restartAfterPowerLoss at the breakpoint of a conversion.
func (c *testCluster) simulatePowerLoss(b *breakpoint, keepsSomeSectors bool) {
	c.t.Helper()
	b.blockAllCalls()
	record, _ := b.getState()
	c.assertShardsAreDurable(record)
	c.restartAfterPowerLoss(b.callBlocker, keepsSomeSectors)
}

// restartAfterPowerLoss drops the unsynced data of all disks at one instant, and starts the cluster without background work.
func (c *testCluster) restartAfterPowerLoss(b *callBlocker, keepsSomeSectors bool) {
	c.t.Helper()
	b.blockAllCalls()
	for index, node := range c.listNodes() {
		if node.dropUnsyncedMetadata(); keepsSomeSectors {
			node.shardDisk.CrashPartially(uint64(index))
		} else {
			node.shardDisk.Crash()
		}
		node.setMetadataInjector(nil)
	}
	b.releaseCalls()
	c.stopNodes(c.listNodes()...)
	c.s3.Close()
	c.replayJournals()
	c.setShardInjector(refuseBackgroundWork)
	c.startNodes(c.listNodes()...)
}

// replayJournals opens and closes the shard store of each stopped storage node. A node replays its journal when it
// starts, but refuseBackgroundWork would fail those writes too, and with them every read of a journaled block.
func (c *testCluster) replayJournals() {
	c.t.Helper()
	c.setShardInjector(nil)
	for _, node := range c.storageNodes {
		store, err := shardstore.Open(shardstore.Options{
			FileSystem: node.shardDisk, Directory: filepath.Join(node.settings.Directory, config.ShardSubdirectory),
			JournalDirectory: filepath.Join(node.settings.Directory, "journal"),
		})
		require.NoError(c.t, err, "node %s", node.settings.Name)
		require.NoError(c.t, store.Close(), "node %s", node.settings.Name)
	}
}

// assertShardsAreDurable checks the files on which record relies. A read cannot see the loss of one while other parity remains.
func (c *testCluster) assertShardsAreDurable(record *metadata.Volume) {
	c.t.Helper()
	shards, files := record.ListCommittedShards(), c.listFileStates()
	if record.Operation != nil && record.Operation.IsBuilt {
		shards = record.ListAllShards()
	}
	for _, entry := range shards {
		name := getFileName(record, entry)
		assert.True(c.t, files[name].DurableBytes > 0 && files[name].DurableBytes == files[name].AllocatedBytes,
			"the record relies on shard %s, which is not durable: %+v", name, files[name])
	}
}
