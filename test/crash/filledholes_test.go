package crash

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// packAndFillHoles packs objects and wipes the metadata. The files of their staged rows then return as zeros, which is what
// a copy without holes makes of punched files.
func (c *testCluster) packAndFillHoles(objects []workload.Object) {
	stagedNames := c.listShardNamesByNode()
	c.moveObjects(objects)
	c.wipeMetadata()
	c.fillWithZeros(stagedNames)
}

func (c *testCluster) listShardNamesByNode() map[*testNode][]string {
	stagedNames := map[*testNode][]string{}
	for _, node := range c.storageNodes {
		for name := range c.listShardFileStates() {
			if _, exists := node.shardDisk.ListFileStates()[name]; exists {
				stagedNames[node] = append(stagedNames[node], name)
			}
		}
	}
	return stagedNames
}

func (c *testCluster) fillWithZeros(stagedNames map[*testNode][]string) {
	t, zeros := c.t, make([]byte, shardstore.GetBlockOffset(1<<11))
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

func TestFilledHolesHideNoCopyOnNodesThatReturnAfterTheRelease(t *testing.T) {
	options := newSpareNodeOptions()
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	earlier, later := c.storageNodes[:15], c.storageNodes[15:]
	c.initializeCluster(adminSettings, slices.Concat(c.metadataNodes, earlier))
	objects := c.putObjects("small/", []int64{3000})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	_, holders := c.locateRowHolders(objects[0])
	directory, stagedNames := c.backUpMetadata(), c.listShardNamesByNode()
	c.startNodes(later...)
	c.drainNodes(holders...)
	c.waitUntilEmpty(earlier)
	c.wipeMetadata()
	c.stopNodes(later...)
	c.fillWithZeros(stagedNames)

	c.restoreMetadata(directory)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.startNodes(later...)
	c.waitForSweeps()
	var violation error
	if !c.syncMap().Restore.HasQuarantine {
		violation = errors.New("no quarantine protects the only copies of an object that counts as healthy")
	}
	knownbug.ExpectFailure(t, "F144", violation)
}
