package crash

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const markedKey = "marked"

var (
	// memberSizes and the marked object need all 12 data slots of one packed row.
	memberSizes = append(slices.Repeat([]int64{chunkSize}, 10), 1, 4097, 5000)
	// marker is repeated in the marked object, so that a search of a disk finds any of its blocks.
	marker = []byte("<the bytes of the marked object>")
)

// moveStep is a point of a move.
type moveStep struct {
	name string
	// A call on a shard of a volume that has existed before the move is blocked if blocksSource selects it. Any other
	// is on a destination.
	blocksSource, blocksDestination func(operation memfs.Operation, name string) bool
	// blocksLog selects the first content of the tablet's log that must not become durable.
	blocksLog        func(b *moveBreakpoint, log []byte) bool
	hasFiles         func(fileCounts) bool
	isSwapped        bool
	keepsSomeSectors bool
}

func isSync(operation memfs.Operation, _ string) bool { return operation == memfs.OperationSync }

func isRemoval(operation memfs.Operation, _ string) bool { return operation == memfs.OperationRemove }

func hasSyncedRow(files fileCounts) bool {
	return files.newSyncedCount >= 15 && files.newUnsyncedCount == 0 && files.deletedCount == 0
}

var moveSteps = []moveStep{
	{name: "blocks reserved", blocksDestination: func(memfs.Operation, string) bool { return true }, hasFiles: func(files fileCounts) bool { return files.newCount == 0 }},
	{name: "row unsynced", blocksDestination: isSync, hasFiles: hasOnlyUnsyncedFiles},
	{name: "row torn", blocksDestination: isSync, hasFiles: hasOnlyUnsyncedFiles, keepsSomeSectors: true},
	{
		name: "one chunk unsynced",
		blocksDestination: func(operation memfs.Operation, name string) bool {
			return isSync(operation, name) && strings.Contains(name, "-p2-")
		},
		hasFiles: func(files fileCounts) bool { return files.newSyncedCount >= 14 && files.newUnsyncedCount > 0 },
	},
	{name: "row synced", blocksLog: (*moveBreakpoint).hasSwap, hasFiles: hasSyncedRow},
	{name: "swapped", blocksLog: (*moveBreakpoint).hasRelease, hasFiles: hasSyncedRow, isSwapped: true},
	{name: "released", blocksSource: isRemoval, hasFiles: hasSyncedRow, isSwapped: true},
	{
		name: "some old shards deleted",
		blocksSource: func(operation memfs.Operation, name string) bool {
			return isRemoval(operation, name) && !strings.Contains(name, "-d00.")
		},
		hasFiles: func(files fileCounts) bool { return files.deletedCount > 0 }, isSwapped: true,
	},
}

// moveBreakpoint stops the moves of a cluster at a step.
type moveBreakpoint struct {
	*callBlocker
	moveStep
	// sourceFiles are the names of the shard files that precede the move.
	sourceFiles []string
}

func (c *testCluster) listShardFileNames() (names []string) {
	for name := range c.listFileStates() {
		if !strings.HasPrefix(name, "journal-") {
			names = append(names, name)
		}
	}
	return names
}

func (c *testCluster) setMoveBreakpoint(step moveStep) *moveBreakpoint {
	b := &moveBreakpoint{callBlocker: c.newCallBlocker(), moveStep: step, sourceFiles: c.listShardFileNames()}
	for _, node := range c.listNodes() {
		node.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
			name, shouldBlock := filepath.Base(path), b.blocksDestination
			if b.isSourceFile(name) {
				shouldBlock = b.blocksSource
			}
			b.blockCall(strings.HasPrefix(name, "1-") && shouldBlock != nil && shouldBlock(operation, name))
			return nil
		})
		node.setMetadataInjector(func(disk vfs.FS, operation errorfs.Op) error {
			b.blockCall(b.blocksLog != nil && isLogSync(operation) && b.blocksLog(b, readWriteAheadLogs(disk, filepath.Dir(operation.Path))))
			return nil
		})
	}
	return b
}

// isSourceFile takes the name of a shard file, or of a volume followed by a hyphen.
func (b *moveBreakpoint) isSourceFile(name string) bool {
	fields := strings.SplitAfterN(name, "-", 3)
	return len(fields) == 3 && slices.ContainsFunc(b.sourceFiles, func(source string) bool { return strings.HasPrefix(source, fields[0]+fields[1]) })
}

// containsVolumeKey reports whether log has prefix, followed by the ID of a volume of tablet 1 that isSelected accepts.
func containsVolumeKey(log, prefix []byte, isSelected func(shard.VolumeID) bool) bool {
	for _, remainder, isFound := bytes.Cut(log, prefix); isFound && len(remainder) >= 8; _, remainder, isFound = bytes.Cut(remainder, prefix) {
		if id := shard.VolumeID(binary.BigEndian.Uint64(remainder)); id.GetTablet() == 1 && isSelected(id) {
			return true
		}
	}
	return false
}

// hasSwap looks for the extent record of an old copy. Its content ID is zero, and its body ID starts with the destination.
func (b *moveBreakpoint) hasSwap(log []byte) bool {
	return containsVolumeKey(log, append([]byte{'e'}, make([]byte, 16)...), func(id shard.VolumeID) bool { return !b.isSourceFile(id.String() + "-") })
}

// hasRelease looks for a freed row of a source.
func (b *moveBreakpoint) hasRelease(log []byte) bool {
	return containsVolumeKey(log, []byte{'f'}, func(id shard.VolumeID) bool { return b.isSourceFile(id.String() + "-") })
}

func (c *testCluster) waitUntilMoveStep(b *moveBreakpoint) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the move stops at step %q", b.name), func() string {
		b.mutex.Lock()
		blockedCallCount := b.blockedCallCount
		b.mutex.Unlock()
		files := c.countFiles(len(b.sourceFiles), func(name string) (isNew, isCounted bool) { return !b.isSourceFile(name), strings.HasPrefix(name, "1-") })
		if blockedCallCount > 0 && b.hasFiles(files) {
			return ""
		}
		return fmt.Sprintf("%d blocked calls, files %+v", blockedCallCount, files)
	})
}

func (c *testCluster) newS3Client() *minio.Core {
	target := c.getTarget()
	client, err := minio.NewCore(c.metadataNodes[0].settings.S3Address, &minio.Options{
		Creds: credentials.NewStaticV4(target.AccessKey, target.SecretKey, ""), Region: "us-east-1", BucketLookup: minio.BucketLookupPath,
	})
	require.NoError(c.t, err)
	return client
}

func (c *testCluster) putContent(key string, content []byte) {
	c.t.Helper()
	_, err := c.newS3Client().PutObject(c.ctx, c.getTarget().Bucket, key, bytes.NewReader(content), int64(len(content)), "", "", minio.PutObjectOptions{})
	require.NoError(c.t, err)
}

func (c *testCluster) deleteKey(key string) {
	c.t.Helper()
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, []workload.Object{{Key: key}}))
}

// listObjectVolumes returns the names of the volumes that hold the rows of objects.
func (c *testCluster) listObjectVolumes(objects ...workload.Object) (names []string) {
	c.t.Helper()
	for _, object := range objects {
		location, err := c.admin.LocateObject(c.ctx, c.getTarget().Bucket, object.Key, "")
		require.NoError(c.t, err)
		for _, row := range location.Rows {
			names = append(names, row.Volume)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// findMarker returns the shard and journal files whose durable content has the marker.
func (c *testCluster) findMarker() (names []string) {
	for _, node := range c.storageNodes {
		disk := node.shardDisk.Clone()
		for _, subdirectory := range []string{config.ShardSubdirectory, "journal"} {
			directory, err := disk.OpenDirectory(filepath.Join(node.settings.Directory, subdirectory))
			require.NoError(c.t, err)
			listed, err := directory.ListFiles()
			require.NoError(c.t, err)
			for _, name := range listed {
				file, err := directory.OpenFile(name, shardstore.OpenExisting)
				require.NoError(c.t, err)
				info, err := file.GetInfo()
				require.NoError(c.t, err)
				content := make([]byte, info.SizeBytes)
				_, err = file.ReadVectors([][]byte{content}, 0)
				require.NoError(c.t, err)
				if bytes.Contains(content, marker) {
					names = append(names, name)
				}
			}
		}
	}
	return names
}

// A packing reads staged rows. A compaction reads a packed row from which one member has been deleted.
func TestPowerLossAtEveryMoveStepLosesNoDataAndLeavesNoDeletedByte(t *testing.T) {
	markParallel(t)
	for _, kind := range []string{"packing", "compaction"} {
		for _, step := range moveSteps {
			// The kinds differ only in what the swap and the release do to the sources.
			if kind == "compaction" && !step.isSwapped && step.name != "row synced" || isRaceEnabled && step.name != "swapped" {
				continue
			}
			t.Run(kind+"/"+step.name, func(t *testing.T) {
				c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
				objects := c.putObjects("objects/", memberSizes)
				c.putContent(markedKey, bytes.Repeat(marker, 300))
				if kind == "compaction" {
					c.putContent("deleted", []byte("dead member"))
					require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
					c.deleteKey("deleted")
				}
				sources, b := c.listObjectVolumes(objects...), c.setMoveBreakpoint(step)
				require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
				c.waitUntilMoveStep(b)
				c.restartAfterPowerLoss(b.callBlocker, step.keepsSomeSectors)
				volumes := c.listObjectVolumes(objects...)
				require.Equal(t, step.isSwapped, !slices.Equal(sources, volumes), "the objects were in %v, and are in %v", sources, volumes)
				c.verifyWithLossOfAnyNodes(objects)

				require.NotEmpty(t, c.findMarker())
				c.deleteKey(markedKey)
				require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
				require.Empty(t, c.findMarker(), "deleted bytes remain")
				volumes = c.listObjectVolumes(objects...)
				require.Len(t, volumes, 1)
				require.True(t, strings.HasSuffix(volumes[0], shard.PackedSuffix), "volume %s is not packed", volumes[0])
				for _, name := range c.listShardFileNames() {
					require.True(t, strings.HasPrefix(name, volumes[0]+"-"), "shard %s remains beside volume %s", name, volumes[0])
				}
				c.verifyWithLossOfAnyNodes(objects)
			})
		}
	}
}

// The object exceeds what the gateway and the sockets buffer, so the reader needs its rows after they have been deleted.
func TestSlowReaderFollowsMovesOfPinnedGarbage(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	content := make([]byte, 200*rowSize+5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	c.putContent(markedKey, content)
	sources := c.listObjectVolumes(workload.Object{Key: markedKey})
	body, _, _, err := c.newS3Client().GetObject(c.ctx, c.getTarget().Bucket, markedKey, minio.GetObjectOptions{})
	require.NoError(t, err)
	defer body.Close()

	c.deleteKey(markedKey)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	for _, name := range c.listShardFileNames() {
		require.False(t, slices.ContainsFunc(sources, func(source string) bool { return strings.HasPrefix(name, source+"-") }), "shard %s has not been compacted", name)
	}
	received, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received), "the reader has received other bytes")
	// A false report of damage would replace a shard.
	files := c.listShardFileNames()
	c.waitUntilHealthy()
	require.Subset(t, files, c.listShardFileNames())
}
