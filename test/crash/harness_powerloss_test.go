package crash

import (
	"fmt"
	"path/filepath"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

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

// restartAfterPowerLoss drops the unsynced data of all disks at one instant, and starts the cluster without background
// work.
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

// assertShardsAreDurable checks the files on which record relies. A read cannot see the loss of one while other parity
// remains.
func (c *testCluster) assertShardsAreDurable(record *volumemeta.Volume) {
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
