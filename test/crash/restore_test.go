package crash

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// largeExtentCount is the number of rows of largeSizes.
const largeExtentCount = 7

// requireQuarantineHolds runs all background work, which must move no object and free no block of files.
// Exactly the bytes of lost must count as unreadable.
func (c *testCluster) requireQuarantineHolds(files map[string]memfs.FileState, objects, lost []workload.Object) {
	c.t.Helper()
	var lostBytes int64
	for _, object := range lost {
		lostBytes += object.Size
	}
	initial := c.waitUntilToleranceExcept(3, lostBytes).Packing
	added := c.putObjects("added/", smallSizes)
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(c.t, c.admin.Scrub(c.ctx, true))
	final := c.waitUntilToleranceExcept(3, lostBytes).Packing
	require.Equal(c.t, initial.PackedBytes+initial.CompactedBytes, final.PackedBytes+final.CompactedBytes)
	remaining := c.listShardFileStates()
	for name, state := range files {
		require.GreaterOrEqual(c.t, remaining[name].AllocatedBytes, state.AllocatedBytes, "quarantined file %s", name)
	}
	require.NoError(c.t, c.s3.VerifyObjects(c.ctx, slices.Concat(objects, added)))
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, added))
}

// replaceShards has repair rebuild the shards of nodes on others, and starts them again with empty disks.
func (c *testCluster) replaceShards(nodes ...*testNode) {
	c.t.Helper()
	c.stopNodes(nodes...)
	for _, node := range nodes {
		c.waitUntilLost(node)
	}
	c.waitUntilHealthy()
	c.startNodes(nodes...)
}

// The older backup precedes all moves, and the newer one a second packing and compaction. A merge and a repair follow
// both.
func TestRestoreFindsMovedObjects(t *testing.T) {
	options := newRepairOptions(erasure.Nested, narrowProfile)
	options.settings.TabletCount = 2
	c := startCluster(t, options)
	kept := c.putObjects("kept/", slices.Concat(smallSizes, largeSizes))
	deleted := c.putObjects("deleted/", slices.Concat(smallSizes, largeSizes))
	olderBackup := c.backUpMetadata()
	c.moveObjects(kept)
	newer := c.putObjects("newer/", smallSizes)
	newerBackup := c.backUpMetadata()
	require.NoError(t, c.s3.DeleteObjects(c.ctx, deleted))
	c.putObjects("newest/", smallSizes)
	c.moveObjects(slices.Concat(kept, newer))
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	c.replaceShards(c.storageNodes[:3]...)

	c.wipeMetadata()
	missing := c.storageNodes[3:6]
	c.stopNodes(missing...)
	files := c.listShardFileStates()
	report := c.restoreMetadata(olderBackup)
	require.Len(t, report.MissingNodes, 3)
	extentCount := len(smallSizes) + largeExtentCount
	require.EqualValues(t, extentCount, report.MovedExtentCount)
	require.EqualValues(t, extentCount, report.LostRowCount)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, kept))
	c.startNodes(missing...)
	c.requireQuarantineHolds(files, kept, deleted)
	c.requireUnreadable(deleted)

	c.wipeMetadata()
	files = c.listShardFileStates()
	c.restoreMetadata(newerBackup)
	c.requireQuarantineHolds(files, slices.Concat(kept, newer), deleted)
	c.requireUnreadable(deleted)
	require.NoError(t, c.s3.DeleteObjects(c.ctx, deleted))
	c.releaseQuarantine(slices.Concat(kept, newer))
}

func (c *testCluster) waitUntilPacked(objects []workload.Object) {
	c.t.Helper()
	c.waitUntil("all objects are in packed volumes", func() string {
		for name := range c.listVolumeNames(objects) {
			if !strings.HasSuffix(name, shard.PackedSuffix) {
				return "rows in volume " + name
			}
		}
		return ""
	})
}

// punchChunk frees one chunk of row on a node that is stopped.
func (c *testCluster) punchChunk(node *testNode, row dataadmin.RowLocation, chunk dataadmin.ChunkLocation) {
	c.t.Helper()
	store, err := shardstore.Open(shardstore.Options{
		Directory:        filepath.Join(node.settings.Directory, config.ShardSubdirectory),
		JournalDirectory: filepath.Join(node.settings.Directory, "journal"), FileSystem: node.shardDisk,
	})
	require.NoError(c.t, err)
	ids, err := store.ListShards(shardstore.AllTablets)
	require.NoError(c.t, err)
	id := ids[slices.IndexFunc(ids, func(id shard.ID) bool { return id.String() == chunk.Shard })]
	require.NoError(c.t, store.Punch(c.ctx, id, shard.NewRanges(row.Block, row.ChunkBytes/shard.BlockSize)))
	require.NoError(c.t, store.Close())
}

// interruptMoves lets the moves of new objects write their chunks on all nodes but 7, which is too few to decode a row
// or to open another volume. It returns once a row is torn, and keeps its chunks from being removed.
func (c *testCluster) interruptMoves() {
	c.t.Helper()
	var refusedCount atomic.Int64
	for index, node := range c.storageNodes {
		node.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
			isRefusedWrite := operation == memfs.OperationWrite && index < 7
			if !isPackedFile(path) ||
				!isRefusedWrite && operation != memfs.OperationPunch && operation != memfs.OperationRemove {
				return nil
			}
			if isRefusedWrite {
				refusedCount.Add(1)
			}
			return syscall.EAGAIN
		})
	}
	c.putObjects("newer/", smallSizes)
	c.waitUntil("a move has failed", func() string {
		if failure := c.getStatus().Packing.Failure; failure == "" || refusedCount.Load() == 0 {
			return fmt.Sprintf("%d refused writes, failure %q", refusedCount.Load(), failure)
		}
		return ""
	})
}

// The backup lists an open packed volume, which then gets more rows and a torn one. The punch of an old row reaches two
// nodes.
func TestRestoreAfterInterruptedMoveAndPunch(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.GarbageDelay = time.Hour
	options.settings.PackDelay = 0
	options.settings.StagingChunkSize = shard.BlockSize
	c := startCluster(t, options)
	packed := c.putObjects("packed/", smallSizes)
	c.waitUntilPacked(packed)
	c.setPackDelay(time.Hour)
	c.waitUntilHealthy()
	unpacked := c.putObjects("unpacked/", smallSizes)
	// A gateway that has avoided a slow node leaves a 6+3 volume, whose shards must not move once the row has been
	// located.
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()
	location, err := c.admin.LocateObject(c.ctx, c.getTarget().Bucket, unpacked[len(unpacked)-1].Key, "")
	require.NoError(t, err)
	c.setPackDelay(0)
	c.waitUntilPacked(unpacked)
	c.interruptMoves()
	c.wipeMetadata()
	c.setShardInjector(nil)

	// The row has 4 data chunks and 3 parities. Without two of them it would be decodable, if three more nodes were not
	// missing.
	oldRow := location.Rows[0]
	require.Len(t, oldRow.Chunks, 7)
	var missing []*testNode
	for index, chunk := range oldRow.Chunks[:5] {
		node := c.storageNodes[slices.IndexFunc(c.storageNodes, func(node *testNode) bool {
			return node.settings.Name == chunk.Node
		})]
		c.stopNodes(node)
		if index < 2 {
			c.punchChunk(node, oldRow, chunk)
			node.startServer()
		} else {
			missing = append(missing, node)
		}
	}
	files, objects := c.listShardFileStates(), slices.Concat(packed, unpacked)
	report := c.restoreMetadata(directory)
	require.Len(t, report.MissingNodes, 3)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Zero(t, report.LostRowCount)
	require.EqualValues(t, 1, report.MovedExtentCount)
	c.startNodes(missing...)
	c.settings.PackDelay = time.Hour
	c.requireQuarantineHolds(files, objects, nil)
	c.requireUnreadable(nil)
	c.releaseQuarantine(objects)
}

func TestRestoreFreesBucketThatWasDeletedDuringTheBackup(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	client, bucket := c.newS3Client().Client, c.getTarget().Bucket
	c.putObjects("objects/", largeSizes)
	require.NoError(t, client.EnableVersioning(c.ctx, bucket))
	c.putObjects("objects/", largeSizes)
	directory := c.backUpMetadata()
	for version := range client.ListObjects(c.ctx, bucket,
		minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
		require.NoError(t, version.Err)
		require.NoError(t, client.RemoveObject(c.ctx, bucket, version.Key,
			minio.RemoveObjectOptions{VersionID: version.VersionID}))
	}
	require.NoError(t, client.RemoveBucket(c.ctx, bucket))

	// A backup exports the root last.
	replaceRootFile(t, directory, c.backUpMetadata())

	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.Zero(t, c.collectGarbage().LogicalBytes)
	for _, node := range c.storageNodes {
		require.False(t, node.hasShardBytes(), "node %s", node.settings.Name)
	}
}
