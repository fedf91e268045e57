package crash

import (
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
