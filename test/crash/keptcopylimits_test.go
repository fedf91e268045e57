package crash

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// copyShardWithDeletedBytes deletes and collects the marked object, whose volume has another live row. It calls injectFault
// with the node and the file name of slot 0, and then gives the node of slot 1 a copy of that file from before the deletion.
func (c *testCluster) copyShardWithDeletedBytes(injectFault func(original *testNode, fileName string)) {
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
	c.deleteKey(markedKey)
	require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
	require.Empty(c.t, c.findMarker())

	injectFault(nodes[0], fileName)
	accessFile(nodes[1], func(file shardstore.File) (int, error) { return file.WriteVectors([][]byte{content}, 0) })
	require.Equal(c.t, []string{fileName}, c.findMarker())
}

func (c *testCluster) checkMarkerErased() error {
	if names := c.findMarker(); len(names) > 0 {
		return fmt.Errorf("the files %v hold deleted bytes after the collection", names)
	}
	return nil
}

func TestSweepReportsCopyWhoseOriginalIsDown(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	var stoppedNode *testNode
	c.copyShardWithDeletedBytes(func(original *testNode, _ string) {
		stoppedNode = original
		c.stopNodes(original)
		c.waitUntil("the node of the original is down", func() string {
			if c.getNodeRecord(original).IsUpStorage() {
				return "up"
			}
			return ""
		})
	})
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), "kept a copy of shard")
	knownbug.ExpectFailure(t, "F283", c.checkMarkerErased())

	// The retries of the failed sweep delete the copy without another request.
	c.startNodes(stoppedNode)
	c.waitUntil("the copy is deleted", func() string {
		if err := c.checkMarkerErased(); err != nil {
			return err.Error()
		}
		return ""
	})
}

// The original is intact, and only its verification fails.
func TestDeletedBytesLeaveCopyOfAnUnverifiableShard(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.copyShardWithDeletedBytes(func(original *testNode, fileName string) {
		original.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationSeek && filepath.Base(path) == fileName {
				return syscall.EAGAIN
			}
			return nil
		})
	})
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), "kept a copy of shard")
	knownbug.ExpectFailure(t, "F284", c.checkMarkerErased())
}
