package crash

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
)

// unmountedFileSystem opens another, initially empty directory in place of the shard directory. The journal is unaffected.
type unmountedFileSystem struct{ shardstore.FileSystem }

func (fileSystem unmountedFileSystem) OpenDirectory(path string) (shardstore.Directory, error) {
	if filepath.Base(path) == config.ShardSubdirectory {
		path += "-mountpoint"
	}
	return fileSystem.FileSystem.OpenDirectory(path)
}

// restartWithUnmountedShards simulates a power loss of nodes, after which they start before their shard directories are mounted.
func (c *testCluster) restartWithUnmountedShards(nodes ...*testNode) {
	for _, node := range nodes {
		crashedDisk := node.shardDisk.Clone()
		crashedDisk.Crash()
		c.stopNodes(node)
		node.shardDisk, node.shardFileSystem = crashedDisk, unmountedFileSystem{crashedDisk}
	}
	c.startNodes(nodes...)
}

func (c *testCluster) restartWithMountedShards(nodes ...*testNode) {
	c.stopNodes(nodes...)
	for _, node := range nodes {
		node.shardFileSystem = nil
	}
	c.startNodes(nodes...)
}

func TestRestoreDoesNotCountJournalRecordsAsShardFiles(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("large/", []int64{rowSize})
	_, holders := c.locateRowHolders(objects[0])
	directory := c.backUpMetadata()
	c.restartWithUnmountedShards(holders[:4]...)

	c.wipeMetadata()
	require.EqualValues(t, 1, c.restoreMetadata(directory).LostRowCount)
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "has not found some shard files")

	c.restartWithMountedShards(holders[:4]...)
	c.wipeMetadata()
	require.Zero(t, c.restoreMetadata(directory).LostRowCount)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestReleaseIsRefusedWhileAllFilesOfAVolumeAreUnmounted(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("small/", []int64{3000})
	_, holders := c.locateRowHolders(objects[0])
	directory := c.backUpMetadata()
	c.restartWithUnmountedShards(holders...)

	c.wipeMetadata()
	require.EqualValues(t, 1, c.restoreMetadata(directory).LostRowCount)
	var violation error
	if err := c.admin.ReleaseQuarantine(c.ctx); err == nil {
		violation = errors.New("the release has succeeded while all shard files of an unreadable object are on unmounted disks")
	} else {
		require.ErrorContains(t, err, "the release is refused")
	}
	knownbug.ExpectFailure(t, "F307", violation)
}

// The nodes give the restore the same listings as in TestReleaseIsRefusedWhileAllFilesOfAVolumeAreUnmounted.
func TestReleaseSucceedsAfterDeletionOfAllFilesOfAVolume(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("small/", []int64{3000})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	c.waitUntil("all shard files are deleted", func() string {
		c.collectGarbage()
		for name := range c.listShardFileStates() {
			return "file " + name
		}
		return ""
	})

	c.wipeMetadata()
	require.EqualValues(t, 1, c.restoreMetadata(directory).LostRowCount)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
}

func TestRowsWrittenBeforeTheMountRemainReadable(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	unmounted := c.storageNodes[:4]
	c.restartWithUnmountedShards(unmounted...)
	objects := c.putObjects("large/", []int64{rowSize})
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))

	c.restartWithMountedShards(unmounted...)
	knownbug.ExpectFailure(t, "F308", c.s3.VerifyObjects(c.ctx, objects))
}
