package crash

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

// failNewFiles fails operation with errno on the shard files that exist now and are absent from earlierFiles.
func (c *testCluster) failNewFiles(earlierFiles map[string]memfs.FileState, operation memfs.Operation, errno syscall.Errno) {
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
	for errno, operation := range map[syscall.Errno]memfs.Operation{syscall.EACCES: memfs.OperationOpen, syscall.EIO: memfs.OperationRead} {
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
