package crash

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/configadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
	"restripe/internal/server/nodedisk"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// unmountedFileSystem opens another, initially empty directory in place of the shard directory. The journal is
// unaffected.
type unmountedFileSystem struct{ shardstore.FileSystem }

func (fileSystem unmountedFileSystem) OpenDirectory(path string) (shardstore.Directory, error) {
	if filepath.Base(path) == config.ShardSubdirectory {
		path += "-mountpoint"
	}
	return fileSystem.FileSystem.OpenDirectory(path)
}

// restartWithUnmountedShards simulates a power loss of nodes, and a start before their shard directories are mounted.
func (c *testCluster) restartWithUnmountedShards(nodes ...*testNode) {
	for _, node := range nodes {
		crashedDisk := node.shardDisk.Clone()
		crashedDisk.Crash()
		c.stopNodes(node)
		node.shardDisk, node.shardFileSystem = crashedDisk, unmountedFileSystem{crashedDisk}
		expectedFiles := crashedDisk.ListFileStates()
		c.requireRefusedStart(shardstore.ErrMissingSuperblock, node)
		require.Equal(c.t, expectedFiles, crashedDisk.ListFileStates())
	}
}

// unmountDirectories stops nodes, and hides their whole directories until the result is called, which stops them again.
func (c *testCluster) unmountDirectories(nodes ...*testNode) (mountDirectories func()) {
	c.stopNodes(nodes...)
	shardDisks, metadataDisks := map[*testNode]*memfs.FileSystem{}, map[*testNode]*vfs.MemFS{}
	for _, node := range nodes {
		shardDisks[node], metadataDisks[node] = node.shardDisk, node.metadataDisk
		node.shardDisk, node.metadataDisk = memfs.New(), vfs.NewCrashableMem()
	}
	return func() {
		for _, node := range nodes {
			if err := node.stopServer(); err != nil {
				require.ErrorIs(c.t, err, membership.ErrUnformattedNode)
			}
			require.Empty(c.t, node.shardDisk.ListFileStates(), "files beneath the mount point")
			node.shardDisk, node.metadataDisk = shardDisks[node], metadataDisks[node]
		}
	}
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
	require.Len(t, c.restoreWithMissingNodes(directory, 4).MissingNodes, 4)
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "has not seen the shard files of node")

	c.restartWithMountedShards(holders[:4]...)
	c.wipeMetadata()
	require.Zero(t, c.restoreMetadata(directory).LostRowCount)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestReleaseIsRefusedWhileAllFilesOfAVolumeAreUnmounted(t *testing.T) {
	for description, isWholeDirectory := range map[string]bool{"shard directory": false, "node directory": true} {
		t.Run(description, func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
			objects := c.putObjects("small/", []int64{3000})
			_, holders := c.locateRowHolders(objects[0])
			directory := c.backUpMetadata()
			c.wipeMetadata()
			mountDirectories := func() {}
			if isWholeDirectory {
				// Without a root, nothing refuses these nodes, and they answer the restore.
				mountDirectories = c.unmountDirectories(holders...)
				for _, node := range holders {
					node.startServer()
				}
			} else {
				c.restartWithUnmountedShards(holders...)
			}
			require.Len(t, c.restoreWithMissingNodes(directory, len(holders)).MissingNodes, len(holders))
			require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "the release is refused")

			mountDirectories()
			c.restartWithMountedShards(holders...)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
		})
	}
}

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
	for description, isWholeDirectory := range map[string]bool{"shard directory": false, "node directory": true} {
		t.Run(description, func(t *testing.T) {
			options := newClusterOptions(erasure.Nested, wideProfile)
			options.storageNodeCount, options.rackCount = 19, 19
			c := startCluster(t, options)
			objects := c.putObjects("early/", []int64{rowSize})
			_, holders := c.locateRowHolders(objects[0])
			unmounted, mountDirectories := holders[:4], func() {}
			if isWholeDirectory {
				mountDirectories = c.unmountDirectories(unmounted...)
				c.requireRefusedStart(membership.ErrUnformattedNode, unmounted...)
			} else {
				c.restartWithUnmountedShards(unmounted...)
			}
			objects = append(objects, c.putObjects("late/", mixedSizes)...)

			mountDirectories()
			c.restartWithMountedShards(unmounted...)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			c.waitUntilHealthy()
		})
	}
}

func TestExchangedDisksAreRefusedOrKeepTheirNodes(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("objects/", mixedSizes)
	// Both are in one rack.
	first, second := c.storageNodes[0], c.storageNodes[5]
	firstID, secondID := c.getNodeRecord(first).ID, c.getNodeRecord(second).ID
	c.stopNodes(first, second)
	first.shardDisk, second.shardDisk = second.shardDisk, first.shardDisk
	c.requireRefusedStart(shardstore.ErrForeignSuperblock, first, second)

	first.metadataDisk, second.metadataDisk = second.metadataDisk, first.metadataDisk
	mountDirectory := c.unmountDirectories(second)
	c.startNodes(first)
	c.waitUntil("the nodes have exchanged their names", func() string {
		if c.getNodeRecord(first).ID != secondID {
			return "the former ID"
		}
		return ""
	})
	require.Equal(t, firstID, c.getNodeRecord(second).ID)
	require.True(t, c.getNodeRecord(second).IsPermanent())
	c.requireRefusedStart(membership.ErrUnformattedNode, second)
	mountDirectory()
	c.startNodes(second)
	c.waitUntilHealthy()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestInitNamesASeedWithShardsOfAnEarlierCluster(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.hasSharedDisks = 9, true
	c := startCluster(t, options)
	c.putObjects("objects/", mixedSizes)
	c.stopNodes(c.listNodes()...)
	for _, node := range c.metadataNodes {
		node.metadataDisk = vfs.NewCrashableMem()
		require.NoError(t, node.formatDisk())
	}
	c.startMetadataServers()
	err := c.admin.InitializeCluster(c.ctx, configadmin.InitRequest{
		Settings: c.settings, AccessKey: "key", SecretKey: "secret",
	})
	require.ErrorIs(t, err, errkind.Conflict)
	require.ErrorContains(t, err, "has the identity or the shards of an initialized cluster")
}

func TestRunningNodesExchangeTheirNames(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	first, second := c.storageNodes[0], c.storageNodes[5]
	firstID, secondID := c.getNodeRecord(first).ID, c.getNodeRecord(second).ID
	// Without a root, neither node can register before both are probed as up under their former names.
	c.stopNodes(slices.Concat(c.metadataNodes, []*testNode{first, second})...)
	first.settings.Name, second.settings.Name = second.settings.Name, first.settings.Name
	first.startServer()
	second.startServer()
	c.startNodes(c.metadataNodes...)
	c.waitUntil("the nodes have exchanged their names", func() string {
		if c.getNodeRecord(first).ID != firstID || c.getNodeRecord(second).ID != secondID {
			return "the former names"
		}
		return ""
	})
}

func TestHungShardDiskDelaysOnlyANodeThatMayHaveShards(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	metadataNode, storageNode := c.metadataNodes[1], c.storageNodes[0]
	c.stopNodes(metadataNode, storageNode)
	diskResumed, callStarted := make(chan struct{}), make(chan struct{}, 1)
	defer close(diskResumed)
	blockCall := func() {
		select {
		case callStarted <- struct{}{}:
		default:
		}
		<-diskResumed
	}
	for _, node := range []*testNode{metadataNode, storageNode} {
		node.shardDisk.SetInjector(func(memfs.Operation, string) error {
			blockCall()
			return nil
		})
		node.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
			if filepath.Base(operation.Path) == config.ShardSubdirectory {
				blockCall()
			}
			return nil
		})
	}
	c.startNodes(metadataNode)
	c.waitUntil("the node answers", func() string {
		peer := c.getNodeRecord(metadataNode).GetPeer()
		if _, err := liveness.ProbeNode.Call(c.ctx, c.client.RPC, peer, liveness.ProbeRequest{}); err != nil {
			return err.Error()
		}
		return ""
	})
	c.stopNodes(metadataNode)
	require.Empty(t, callStarted)

	storageNode.startServer()
	<-callStarted
	require.ErrorContains(t, storageNode.stopServer(), "hangs")
}

func TestFormattedDisksAreRebuilt(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("objects/", mixedSizes)
	replaced := c.storageNodes[:2]
	c.stopNodes(replaced...)
	require.ErrorIs(t, replaced[0].formatDisk(), nodedisk.ErrNotEmpty)
	replaced[0].metadataDisk = vfs.NewCrashableMem()
	for _, node := range replaced {
		node.shardDisk = memfs.New()
		require.NoError(t, node.formatDisk())
	}
	c.startNodes(replaced...)
	c.waitUntilHealthy()
	c.stopNodes(c.storageNodes[2:5]...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
