package crash

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestSweepReportsKeptCopyAndDeletesOtherFiles(t *testing.T) {
	for description, isOriginalAbsent := range map[string]bool{"absent original": true, "unverifiable original": false} {
		t.Run(description, func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
			_, volume, _ := c.putSealedRow()
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			c.waitUntilHealthy()
			nodes := c.listSlotNodes(volume, 0, 1, 2)
			keptName, redundantName := getFileName(volume, volume.Shards[0]), getFileName(volume, volume.Shards[1])
			if isOriginalAbsent {
				c.removeShardFile(volume, 0)
			} else {
				nodes[0].shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
					if operation == memfs.OperationSeek && filepath.Base(path) == keptName {
						return syscall.EAGAIN
					}
					return nil
				})
			}
			directory, err := nodes[2].shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(nodes[2], volume, volume.Shards[0])))
			require.NoError(t, err)
			for _, name := range []string{keptName, redundantName} {
				file, err := directory.OpenFile(name, shardstore.OpenOrCreate)
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
			require.NoError(t, directory.Close())

			err = errors.Join(c.admin.FreeGarbage(c.ctx, true), c.admin.CheckErasure(c.ctx))
			require.ErrorContains(t, err, "deleted bytes may remain on 1 node whose sweep is failing")
			require.ErrorContains(t, err, "kept a copy of shard")
			require.NoError(t, c.admin.CheckDeletions(c.ctx), "a kept copy is no old file of a conversion")
			require.Contains(t, nodes[2].shardDisk.ListFileStates(), keptName)
			require.NotContains(t, nodes[2].shardDisk.ListFileStates(), redundantName)
		})
	}
}

func TestSweepReportsCopyOfADamagedShard(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.waitUntilHealthy()
	nodes, name := c.listSlotNodes(volume, 0, 1), getFileName(volume, volume.Shards[0])
	// The repair cannot write a replacement, so the record keeps the damaged shard.
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && filepath.Ext(path) == filepath.Ext(name) {
			return syscall.EAGAIN
		}
		return nil
	})
	c.stopNodes(nodes[0])
	c.removeShardFile(volume, 0)
	c.startNodes(nodes[0])
	c.waitUntil("the original is damaged", func() string {
		if c.getVolume(volume.ID).Shards[0].Damage == metadata.Intact {
			return "intact"
		}
		return ""
	})
	directory, err := nodes[1].shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(nodes[1], volume, volume.Shards[0])))
	require.NoError(t, err)
	file, err := directory.OpenFile(name, shardstore.OpenOrCreate)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Close(), directory.Close()))

	require.ErrorContains(t, errors.Join(c.admin.FreeGarbage(c.ctx, true), c.admin.CheckErasure(c.ctx)), "kept a copy of shard")
	require.Contains(t, nodes[1].shardDisk.ListFileStates(), name)
}
