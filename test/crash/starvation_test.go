package crash

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func newRefusingInjector(refused memfs.Operation) memfs.Injector {
	return func(operation memfs.Operation, _ string) error {
		if operation == refused {
			return syscall.EAGAIN
		}
		return nil
	}
}

func TestFreedRowsArePunchedWhileARepairKeepsFailing(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 40))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	volume, _ := c.locateFirstRow(objects[0])
	nodes := c.listSlotNodes(volume, 0, 1, 2, 3)
	for _, node := range nodes {
		node.shardDisk.SetInjector(newRefusingInjector(memfs.OperationRead))
	}
	c.stopNodes(nodes[0])
	c.waitUntilLost(nodes[0])
	name := getFileName(volume, volume.Shards[4])
	allocatedBytes := c.listFileStates()[name].AllocatedBytes
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.LessOrEqual(t, c.listFileStates()[name].AllocatedBytes, allocatedBytes-chunkSize)
}

func TestCollectionFailsIfANodeKeepsRefusingPunches(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 40))
	node := c.storageNodes[0]
	node.shardDisk.SetInjector(newRefusingInjector(memfs.OperationPunch))
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	require.ErrorContains(t, c.admin.FreeGarbage(c.ctx, true), "node "+node.settings.Name)
	require.NoError(t, c.ctx.Err())
	node.shardDisk.SetInjector(nil)
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
}

func TestSweepDeletesCopyOfAShardOnlyIfTheOriginalIsHealthy(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects, volume, _ := c.putSealedRow()
	nodes, name := c.listSlotNodes(volume, 0, 1), getFileName(volume, volume.Shards[0])
	c.stopNodes(nodes[0])
	c.waitUntil("the node of the original is down", func() string {
		if c.getNodeRecord(nodes[0]).IsUpStorage() {
			return "up"
		}
		return ""
	})
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	directory, err := nodes[1].shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(nodes[1], volume, volume.Shards[0])))
	require.NoError(t, err)
	file, err := directory.OpenFile(name, shardstore.OpenOrCreate)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Close(), directory.Close()))

	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.Contains(t, nodes[1].shardDisk.ListFileStates(), name)
	c.startNodes(nodes[0])
	c.waitUntilHealthy()
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.requireOnlyListedFiles(volume.ID)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
