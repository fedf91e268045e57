package crash

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestSweepKeepsOnlyTheCopyOfAnUnverifiedShard(t *testing.T) {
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

			require.NoError(t, errors.Join(c.admin.FreeGarbage(c.ctx, true), c.admin.CheckErasure(c.ctx)))
			require.NoError(t, c.admin.CheckDeletions(c.ctx), "a kept copy is no old file of a conversion")
			require.Contains(t, nodes[2].shardDisk.ListFileStates(), keptName)
			require.NotContains(t, nodes[2].shardDisk.ListFileStates(), redundantName)
		})
	}
}

func TestSweepKeepsCopyOfADamagedShard(t *testing.T) {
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

	require.NoError(t, errors.Join(c.admin.FreeGarbage(c.ctx, true), c.admin.CheckErasure(c.ctx)))
	require.Contains(t, nodes[1].shardDisk.ListFileStates(), name)
}

// copyMarkedShard writes the marked object into a volume with another row. It calls injectFault with the node and the file
// name of slot 0, and then gives the node of slot 1 a copy of that file.
func (c *testCluster) copyMarkedShard(injectFault func(original *testNode, fileName string)) (holder *testNode, name string) {
	var volume *metadata.Volume
	c.waitUntil("the marked object and a live one share a volume", func() string {
		c.putContent(markedKey, bytes.Repeat(marker, rowSize/len(marker)))
		c.putContent("live", make([]byte, rowSize))
		volume, _ = c.locateFirstRow(workload.Object{Key: markedKey})
		if other, _ := c.locateFirstRow(workload.Object{Key: "live"}); other.ID != volume.ID {
			return "two volumes"
		}
		return ""
	})
	require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
	c.waitUntilHealthy()
	volume = c.getVolume(volume.ID)
	nodes, fileName := c.listSlotNodes(volume, 0, 1), getFileName(volume, volume.Shards[0])
	accessFile := func(node *testNode, access func(shardstore.File) (int, error)) {
		directory, err := node.shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(node, volume, volume.Shards[0])))
		require.NoError(c.t, err)
		file, err := directory.OpenFile(fileName, shardstore.OpenOrCreate)
		require.NoError(c.t, err)
		_, err = access(file)
		require.NoError(c.t, errors.Join(err, file.Sync(), file.Close(), directory.Sync(), directory.Close()))
	}
	var content []byte
	accessFile(nodes[0], func(file shardstore.File) (int, error) {
		info, err := file.GetInfo()
		require.NoError(c.t, err)
		content = make([]byte, info.SizeBytes)
		return file.ReadVectors([][]byte{content}, 0)
	})
	injectFault(nodes[0], fileName)
	accessFile(nodes[1], func(file shardstore.File) (int, error) { return file.WriteVectors([][]byte{content}, 0) })
	return nodes[1], fileName
}

// requireTrimmedCopy requires that one collection erases the marked object from the copy, and keeps its other row.
func (c *testCluster) requireTrimmedCopy(holder *testNode, fileName string) {
	c.deleteKey(markedKey)
	require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
	require.NoError(c.t, c.admin.CheckErasure(c.ctx))
	// The original keeps the deleted bytes while its node is stopped.
	allNodes := c.storageNodes
	c.storageNodes = slices.DeleteFunc(slices.Clone(allNodes), func(node *testNode) bool { return node.cancel == nil })
	names := c.findMarker()
	c.storageNodes = allNodes
	require.Empty(c.t, names)
	require.Greater(c.t, holder.shardDisk.ListFileStates()[fileName].AllocatedBytes, int64(chunkSize))
}

func TestDeletedBytesLeaveCopyWhoseOriginalIsDown(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	var stoppedNode *testNode
	holder, fileName := c.copyMarkedShard(func(original *testNode, _ string) {
		stoppedNode = original
		c.stopNodes(original)
		c.waitUntil("the node of the original is down", func() string {
			if c.getNodeRecord(original).IsUpStorage() {
				return "up"
			}
			return ""
		})
	})
	c.requireTrimmedCopy(holder, fileName)

	c.startNodes(stoppedNode)
	c.waitUntil("a sweep deletes the copy without another request", func() string {
		if _, exists := holder.shardDisk.ListFileStates()[fileName]; exists {
			return "it exists"
		}
		return strings.Join(c.findMarker(), " ")
	})
}

// The original is intact, and only its verification fails.
func TestDeletedBytesLeaveCopyOfAnUnverifiableShard(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.requireTrimmedCopy(c.copyMarkedShard(func(original *testNode, fileName string) {
		original.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationSeek && filepath.Base(path) == fileName {
				return syscall.EAGAIN
			}
			return nil
		})
	}))
}
