package crash

import (
	"crypto/rand"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// putSealedRow stores one object of one full row in a sealed and audited volume.
func (c *testCluster) putSealedRow() (objects []workload.Object, volume *metadata.Volume, block int64) {
	objects = c.putObjects("objects/", []int64{rowSize})
	require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
	volume, block = c.locateFirstRow(objects[0])
	return objects, volume, block
}

func (c *testCluster) waitUntilShardReplaced(volume *metadata.Volume, slot int) {
	c.waitUntil("the shard is rebuilt", func() string {
		if c.getVolume(volume.ID).Shards[slot].Number == volume.Shards[slot].Number {
			return "the original shard"
		}
		return ""
	})
}

// writeForeignBlock replaces a block of a data shard with random bytes that have valid checksums.
func (c *testCluster) writeForeignBlock(volume *metadata.Volume, slot int, block int64) {
	node, id, ranges := c.listSlotNodes(volume, slot)[0], volume.GetShardID(volume.Shards[slot]), shard.NewRanges(block, 1)
	c.stopNodes(node)
	store, err := shardstore.Open(shardstore.Options{Directory: filepath.Dir(getShardFilePath(node, volume, volume.Shards[slot])), FileSystem: node.shardDisk})
	require.NoError(c.t, err)
	chunk := make(shard.Buffer, shard.GetBufferSize(1))
	_, _ = rand.Read(chunk)
	chunk.SetDataTags(volume.ID, id.Role, ranges)
	require.NoError(c.t, store.Punch(c.ctx, id, ranges))
	require.NoError(c.t, store.Write(c.ctx, id, ranges, chunk))
	require.NoError(c.t, store.Close())
	c.startNodes(node)
	c.waitUntilHealthy()
}

func TestBlockThatDiffersFromItsExtentIsRepaired(t *testing.T) {
	markParallel(t)
	for _, name := range []string{"read", "scrub", "packed read", "packed scrub"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
			sizes := []int64{rowSize}
			if strings.HasPrefix(name, "packed") {
				sizes = slices.Repeat([]int64{6000}, 30)
			}
			objects := c.putObjects("objects/", sizes)
			require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
			volume, block := c.locateFirstRow(objects[0])
			c.writeForeignBlock(volume, 3, block+1)
			if strings.HasSuffix(name, "scrub") {
				require.NoError(t, c.admin.Scrub(c.ctx, true))
			} else {
				// The gateway avoids a node that has just restarted.
				for c.getVolume(volume.ID).ShardCount == volume.ShardCount {
					require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
				}
			}
			c.waitUntilShardReplaced(volume, 3)
			c.waitUntilHealthy()
			c.verifyWithNodeLosses("after the repair", volume.ID, objects)
		})
	}
}

func TestVolumeIsScrubbedWhileItsRepairIsBlocked(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.RepairDelay = 0
	c := startCluster(t, options)
	objects, volume, block := c.putSealedRow()
	lostNode := c.listSlotNodes(volume, 5)[0]
	c.stopNodes(lostNode)
	c.waitUntilLost(lostNode)
	for slot := range 3 {
		c.corruptDataBlock(volume, slot, block)
		require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "no node with free space", "the lost shard cannot be verified")
		require.NotEqual(t, volume.Shards[slot].Number, c.getVolume(volume.ID).Shards[slot].Number)
	}
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))

	// The omitted shard is verified without another request.
	c.corruptDataBlock(volume, 5, block)
	c.startNodes(lostNode)
	c.waitUntilShardReplaced(volume, 5)
}

func TestShardWithoutPermissionIsRebuilt(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	node := c.listSlotNodes(volume, 0)[0]
	node.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationOpen && strings.HasSuffix(path, getFileName(volume, volume.Shards[0])) {
			return syscall.EACCES
		}
		return nil
	})
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	c.waitUntilShardReplaced(volume, 0)
}

func TestNodeWithoutPermissionForItsDirectoryIsLost(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	_, volume, _ := c.putSealedRow()
	node := c.listSlotNodes(volume, 0)[0]
	node.shardDisk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationOpen {
			return syscall.EACCES
		}
		return nil
	})
	require.NoError(t, c.admin.Scrub(c.ctx, false))
	c.waitUntilLost(node)
	c.waitUntilHealthy()
}

// Four bad chunks exceed the tolerance of 12+3. The read must fail, and return no wrong bytes.
func TestReadFailsAfterAnUnverifiedMergeOfFourBadChunks(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	objects, volume, block := c.putSealedRow()
	for _, slot := range narrowOnlySlotLosses {
		// The retirement samples the first and the third block.
		c.corruptDataBlock(volume, slot, block+1)
	}
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	require.ErrorContains(t, c.s3.VerifyObjects(c.ctx, objects), "internal error")
}
