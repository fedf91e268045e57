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

	"restripe/internal/cluster"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestSweepKeepsOnlyTheCopyOfAnUnverifiedShard(t *testing.T) {
	for description, isOriginalAbsent := range map[string]bool{
		"absent original": true, "unverifiable original": false,
	} {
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
			directory, err := nodes[2].shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(nodes[2], volume,
				volume.Shards[0])))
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
		if c.getVolume(volume.ID).Shards[0].Damage == volumemeta.Intact {
			return "intact"
		}
		return ""
	})
	directory, err := nodes[1].shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(nodes[1], volume,
		volume.Shards[0])))
	require.NoError(t, err)
	file, err := directory.OpenFile(name, shardstore.OpenOrCreate)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Close(), directory.Close()))

	require.NoError(t, errors.Join(c.admin.FreeGarbage(c.ctx, true), c.admin.CheckErasure(c.ctx)))
	require.Contains(t, nodes[1].shardDisk.ListFileStates(), name)
}

// copyMarkedShard writes the marked object into a volume with another row. It calls injectFault with the node and the
// file name of slot 0, and then gives the node of slot 1 a copy of that file.
func (c *testCluster) copyMarkedShard(
	injectFault func(original *testNode, fileName string),
) (holder *testNode, name string) {
	var volume *volumemeta.Volume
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

func TestSweepKeepsCopyOfAShardThatItsListedNodeLacks(t *testing.T) {
	for description, hasEmptyOriginal := range map[string]bool{"absent original": false, "empty original": true} {
		t.Run(description, func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
			_, volume, _ := c.putSealedRow()
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			c.waitUntilHealthy()
			nodes := c.listSlotNodes(volume, 0, 1)
			createFile := func(node *testNode, slot int) {
				directory, err := node.shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(node, volume,
					volume.Shards[slot])))
				require.NoError(t, err)
				file, err := directory.OpenFile(getFileName(volume, volume.Shards[slot]), shardstore.OpenOrCreate)
				require.NoError(t, err)
				require.NoError(t, errors.Join(file.Close(), directory.Close()))
			}
			// The nodes do not restart, so the map and the record still report both shards as healthy.
			for slot, node := range nodes {
				c.removeShardFile(volume, slot)
				if hasEmptyOriginal {
					createFile(node, slot)
				}
				createFile(nodes[1-slot], slot)
			}
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			for slot := range nodes {
				require.Contains(t, nodes[1-slot].shardDisk.ListFileStates(), getFileName(volume, volume.Shards[slot]))
			}
		})
	}
}

// newDelegatedOptions returns more than 64 nodes, so the coordinator reaches the storage nodes only through delegates.
func newDelegatedOptions(profile erasure.Profile) clusterOptions {
	options := newClusterOptions(erasure.Nested, profile)
	options.storageNodeCount = 66
	options.rackCount = 11
	options.settings.RepairDelay = 0
	options.settings.TabletCount = 2
	return options
}

func TestDelegatesDetectRackLossAndSweepItsNodes(t *testing.T) {
	options := newDelegatedOptions(narrowProfile)
	c := startCluster(t, options)
	objects := c.putObjects("objects/", mixedSizes)
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	report, err := c.admin.GetConversion(c.ctx)
	require.NoError(t, err)
	require.GreaterOrEqual(t, report.Measured.NetworkBytes, report.Minimum.NetworkBytes)
	require.Equal(t, options.storageNodeCount, report.PerNode.NodeCount)
	require.InDelta(t, report.Measured.DiskWriteBytes,
		report.PerNode.Mean.DiskWriteBytes*int64(options.storageNodeCount), float64(options.storageNodeCount))
	require.Greater(t, report.PerNode.Busiest.NetworkBytes, report.PerNode.Mean.NetworkBytes)

	holder := c.storageNodes[slices.IndexFunc(c.storageNodes, (*testNode).hasShardBytes)]
	rack := slices.DeleteFunc(slices.Clone(c.storageNodes), func(node *testNode) bool {
		return node.settings.Rack != holder.settings.Rack
	})
	c.stopNodes(append(rack, c.metadataNodes[1])...)
	for _, node := range rack {
		c.waitUntilLost(node)
		require.Equal(t, cluster.NoAnswer, c.getNodeRecord(node).DownReason)
	}
	c.waitUntil("the rack's shards are rebuilt", func() string {
		if status, err := c.admin.GetStatus(c.ctx); err != nil ||
			status.LogicalBytesByFaultTolerance[3] != status.LogicalBytes {
			return "a degraded volume"
		}
		return ""
	})
	require.Len(t, c.syncMap().ListNodes(cluster.Node.IsUpStorage), options.storageNodeCount-len(rack))

	c.startNodes(append(rack, c.metadataNodes[1])...)
	c.waitUntil("the rack's orphans are deleted", func() string {
		if index := slices.IndexFunc(rack, (*testNode).hasShardBytes); index >= 0 {
			return "files on node " + rack[index].settings.Name
		}
		return ""
	})
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestDelegatesDetectFailedDiskAndBrokenLink(t *testing.T) {
	c := startCluster(t, newDelegatedOptions(wideProfile))
	objects := c.putObjects("objects/", mixedSizes)
	nodes := c.listSlotNodes(c.findFullWidthVolume(), 0, 1, 2)
	isolated, callee, failed := nodes[0], nodes[1], nodes[2]

	c.breakOutgoingLinks(isolated, callee, cluster.NodeLost)

	failed.shardDisk.SetInjector(newFailingInjector())
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	c.waitUntilLost(failed)
	require.Equal(t, cluster.DiskFailed, c.getNodeRecord(failed).DownReason)
	c.waitUntilHealthy()
	require.Len(t, c.syncMap().ListNodes(cluster.Node.IsUpStorage), len(c.storageNodes)-2)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestSweepDeletesCopyOfAShardOnlyIfTheOriginalIsHealthy(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects, volume, _ := c.putSealedRow()
	nodes, name := c.listSlotNodes(volume, 0, 1), getFileName(volume, volume.Shards[0])
	c.stopNodes(nodes[0])
	c.waitUntil("the node of the original is down", func() string {
		if c.getNodeRecord(nodes[0]).IsUpStorage() {
			return "up"
		}
		return ""
	})
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	directory, err := nodes[1].shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(nodes[1], volume,
		volume.Shards[0])))
	require.NoError(t, err)
	file, err := directory.OpenFile(name, shardstore.OpenOrCreate)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Close(), directory.Close()))

	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.Contains(t, nodes[1].shardDisk.ListFileStates(), name)
	c.startNodes(nodes[0])
	c.waitUntilHealthy()
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.requireOnlyListedFiles(volume.ID)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
