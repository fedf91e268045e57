package crash

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// packAndFillHoles packs objects and wipes the metadata. The files of their staged rows then return as zeros, which is what
// a copy without holes makes of punched files.
func (c *testCluster) packAndFillHoles(objects []workload.Object) {
	t, zeros := c.t, make([]byte, shardstore.GetBlockOffset(1<<11))
	stagedNames := map[*testNode][]string{}
	for _, node := range c.storageNodes {
		for name := range c.listShardFileStates() {
			if _, exists := node.shardDisk.ListFileStates()[name]; exists {
				stagedNames[node] = append(stagedNames[node], name)
			}
		}
	}
	c.moveObjects(objects)
	c.wipeMetadata()
	for node, names := range stagedNames {
		shardDirectory, err := node.shardDisk.OpenDirectory(filepath.Join(node.settings.Directory, config.ShardSubdirectory))
		require.NoError(t, err)
		for _, name := range names {
			file, err := shardDirectory.OpenFile(name, shardstore.OpenOrCreate)
			require.NoError(t, err)
			_, err = file.WriteVectors([][]byte{zeros}, 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		require.NoError(t, shardDirectory.Close())
	}
}

func TestRestoreFindsMovedObjectsWhoseHolesACopyHasFilled(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("small/", smallSizes)
	directory := c.backUpMetadata()
	c.packAndFillHoles(objects)
	require.EqualValues(t, len(objects), c.restoreMetadata(directory).MovedExtentCount)
	c.releaseQuarantine(objects)
}

func TestReleaseIsRefusedIfFilledHolesHideUnreadableCopies(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("small/", smallSizes)
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
	c.packAndFillHoles(objects)
	c.failNewFiles(earlierFiles, memfs.OperationOpen, syscall.EACCES)
	c.restoreMetadata(directory)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "the release is refused")

	c.setShardInjector(nil)
	c.wipeMetadata()
	require.EqualValues(t, len(objects), c.restoreMetadata(directory).MovedExtentCount)
	c.releaseQuarantine(objects)
}
