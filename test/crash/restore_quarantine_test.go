package crash

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// packAndFillHoles packs objects and wipes the metadata. The files of their staged rows then return as zeros, which is
// what a copy without holes makes of punched files.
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
		shardDirectory, err := node.shardDisk.OpenDirectory(filepath.Join(node.settings.Directory,
			config.ShardSubdirectory))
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

// restoreWithoutLaterNodes returns objects whose restored rows are filled holes, and the stopped nodes with their only
// copies.
func restoreWithoutLaterNodes(t *testing.T) (*testCluster, []workload.Object, []*testNode) {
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

	c.restoreWithMissingNodes(directory, len(later))
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	return c, objects, later
}

// requireRestorableCopies starts stoppedNodes, and requires that another restore makes objects readable.
func (c *testCluster) requireRestorableCopies(objects []workload.Object, stoppedNodes []*testNode) {
	c.startNodes(stoppedNodes...)
	c.waitForSweeps()
	require.True(c.t, c.syncMap().Restore.HasQuarantine, "no quarantine protects the only copies of an object")
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	require.NoError(c.t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
	require.NoError(c.t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestFilledHolesHideNoCopyOnNodesThatReturnAfterTheRelease(t *testing.T) {
	c, objects, later := restoreWithoutLaterNodes(t)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.requireRestorableCopies(objects, later)
}

func TestFilledHolesHideNoCopyIfOneLaterNodeHasReturned(t *testing.T) {
	c, objects, later := restoreWithoutLaterNodes(t)
	index := slices.IndexFunc(later, (*testNode).hasShardBytes)
	c.startNodes(later[index])
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "has not seen the shard files of node")
	c.requireRestorableCopies(objects, slices.Concat(later[:index], later[index+1:]))
}

func TestReleaseThatAwaitsItsScrubEndsNoLaterQuarantine(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, holders := c.locateRowHolders(c.putObjects("large/", []int64{rowSize})[0])
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	c.stopNodes(holders[0])
	releaseResult := make(chan error, 1)
	go func() { releaseResult <- c.admin.ReleaseQuarantine(c.ctx) }()
	c.waitUntil("the release has requested a scrub", func() string {
		if !c.syncMap().Restore.HasScrubRequest {
			return "HasScrubRequest is false"
		}
		return ""
	})
	c.wipeMetadata()
	holders[0].startServer()
	c.restoreMetadata(directory)
	require.Error(t, <-releaseResult)
	require.True(t, c.syncMap().Restore.HasQuarantine)
}

// failNewFiles fails operation with errno on the shard files that exist now and are absent from earlierFiles.
func (c *testCluster) failNewFiles(
	earlierFiles map[string]memfs.FileState, operation memfs.Operation, errno syscall.Errno,
) {
	newFiles := c.listShardFileStates()
	for name := range earlierFiles {
		delete(newFiles, name)
	}
	c.setShardInjector(func(called memfs.Operation, path string) error {
		if _, isNew := newFiles[filepath.Base(path)]; isNew && called == operation {
			return errno
		}
		return nil
	})
}

func TestRestoreKeepsRowsWhoseDrainedFilesAreInaccessible(t *testing.T) {
	c := startCluster(t, newSpareNodeOptions())
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	_, holders := c.locateRowHolders(objects[0])
	directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
	c.drainNodes(holders[:5]...)
	c.waitUntilEmpty(holders[:5])
	// A restart closes the cached handles, which no change of permissions would affect.
	c.stopNodes(c.storageNodes...)
	c.startNodes(c.storageNodes...)

	c.wipeMetadata()
	c.failNewFiles(earlierFiles, memfs.OperationOpen, syscall.EACCES)
	report := c.restoreMetadata(directory)
	require.Zero(t, report.LostRowCount)
	require.Len(t, report.UnreadableFileCounts, 5)
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "the release is refused")

	c.setShardInjector(nil)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestReleaseIsRefusedIfRestoreCouldNotReadMovedCopies(t *testing.T) {
	markParallel(t)
	for errno, operation := range map[syscall.Errno]memfs.Operation{
		syscall.EACCES: memfs.OperationOpen, syscall.EIO: memfs.OperationRead,
	} {
		t.Run(errno.Error(), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
			objects := c.putObjects("small/", smallSizes)
			directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
			c.moveObjects(objects)

			c.wipeMetadata()
			c.failNewFiles(earlierFiles, operation, errno)
			require.Zero(t, c.restoreMetadata(directory).MovedExtentCount)
			require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "the release is refused")

			c.setShardInjector(nil)
			c.wipeMetadata()
			c.restoreMetadata(directory)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
		})
	}
}

func TestQuarantineKeepsNoBytesOfLaterObjects(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putObjects("earlier/", []int64{3000, rowSize})
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	for _, size := range []int{3000, rowSize} {
		c.putObjects("later/", []int64{3000, rowSize})
		c.putContent(markedKey, bytes.Repeat(marker, size/len(marker)))
		require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
		require.NotEmpty(t, c.findMarker())
		c.deleteKey(markedKey)
		require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
		require.Empty(t, c.findMarker(), "size %d", size)
	}
}

// F242: the release follows the passes of the collection, and precedes its check.
func TestCollectionFailsIfItsQuarantineIsReleasedMeanwhile(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putObjects("earlier/", []int64{3000, 3000})
	c.putContent(markedKey, bytes.Repeat(marker, 3000/len(marker)))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	c.deleteKey(markedKey)

	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NotEmpty(t, c.findMarker())
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), "the quarantine was released during the collection")

	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(t, c.admin.CheckErasure(c.ctx))
	require.Empty(t, c.findMarker())
}

// restoreMovedShardsWithoutSpace returns a full cluster that has no space to rebuild the layout of its backup.
// changeFiles gets the nodes of the moved shards before the restore.
func restoreMovedShardsWithoutSpace(
	t *testing.T, changeFiles func(c *testCluster, holders []*testNode),
) (*testCluster, []workload.Object) {
	c := startCluster(t, newSpareNodeOptions())
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	_, holders := c.locateRowHolders(objects[0])
	directory, drained := c.backUpMetadata(), holders[:5]
	c.drainNodes(drained...)
	c.waitUntilEmpty(drained)
	_, holders = c.locateRowHolders(objects[0])
	c.wipeMetadata()
	changeFiles(c, holders[:5])
	for _, node := range c.storageNodes {
		// The allocated bytes can still fall, so a capacity near them could admit the repair of one row.
		node.shardDisk.SetCapacity(shard.BlockSize)
	}
	c.restoreMetadata(directory)
	return c, objects
}

// F1268: the scrub waited for the repair, the repair for space, and only the release frees space.
func TestReleaseNeedsNoSpaceForTheLayoutOfTheBackup(t *testing.T) {
	c, objects := restoreMovedShardsWithoutSpace(t, func(*testCluster, []*testNode) {})
	require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "blocked")
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestPartialScrubVerifiesTheMovedShardsThatServeReads(t *testing.T) {
	c, objects := restoreMovedShardsWithoutSpace(t, func(c *testCluster, holders []*testNode) {
		names := c.listShardNamesByNode()
		maps.DeleteFunc(names, func(node *testNode, _ []string) bool { return !slices.Contains(holders, node) })
		c.fillWithZeros(names)
	})
	require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "blocked")
	damaged, err := c.admin.ListDamagedObjects(c.ctx,
		dataadmin.DamageRequest{MinCondition: redundancy.Unverified, Limit: 10})
	require.NoError(t, err)
	require.Len(t, damaged.Objects, len(objects))
}
