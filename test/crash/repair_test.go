package crash

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

func TestRepairReadsFromAnExcludedNodeBesideThreeLosses(t *testing.T) {
	options := newRepairOptions(erasure.Nested, wideProfile)
	options.storageNodeCount = 25
	options.rackCount = 5
	options.settings.TabletCount = 1
	options.settings.RepairDelay = time.Hour
	c := startCluster(t, options)
	objects, volume, _ := c.putSealedRow()
	nodes := c.listSlotNodes(volume, 0, 1, 2, 3, 4, 5)
	otherRackIndex := 3 + slices.IndexFunc(nodes[3:], func(node *testNode) bool {
		return node.settings.Rack != nodes[1].settings.Rack
	})
	c.stopNodes(nodes[1], nodes[2], nodes[otherRackIndex])
	c.breakOutgoingLinks(nodes[0], c.metadataNodes[0], cluster.NodeDown)
	c.settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.waitUntil("the lost slots are rebuilt", func() string {
		clusterMap, current := c.syncMap(), c.getVolume(volume.ID)
		for _, entry := range current.Shards {
			if !clusterMap.IsShardHealthy(entry) || len(current.UndecodableBlocks) > 0 {
				return fmt.Sprint(c.getStatus().Problems)
			}
		}
		return ""
	})
	require.Equal(t, cluster.BrokenLink, c.getNodeRecord(nodes[0]).DownReason)
	c.stopNodes(nodes[0])
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// newSparelessOptions returns as many storage nodes as a write needs, so the root can exclude no end of a broken link.
func newSparelessOptions() clusterOptions {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.rackCount = narrowProfile.GetWidth(), narrowProfile.GetWidth()
	return options
}

func TestBlockIsDecodedAlthoughItsFirstTargetHasABrokenLink(t *testing.T) {
	const checksumEntrySize = 16
	for name, scenario := range map[string]struct {
		unreachableSlot int
		lacksChecksum   bool
	}{
		"to a target":                {2, false},
		"to a source":                {4, false},
		"in a row without checksums": {2, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, newSparelessOptions())
			objects, volume, block := c.putSealedRow()
			if node := c.listSlotNodes(volume, 1)[0]; scenario.lacksChecksum {
				require.NoError(t, node.shardDisk.CorruptByte(getShardFilePath(node, volume, volume.Shards[1]),
					block*checksumEntrySize))
			}
			for slot := range 4 {
				c.corruptDataBlock(volume, slot, block)
			}
			require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "1 block cannot be decoded")
			if scenario.lacksChecksum {
				// A read by the digest would also use the other corrupt chunks.
				for _, slot := range []int{0, 2, 3} {
					c.removeShardFile(volume, slot)
				}
			}

			nodes := c.listSlotNodes(c.getVolume(volume.ID), 0, scenario.unreachableSlot)
			c.stopNodes(nodes[0])
			nodes[0].refusedAddresses = []string{nodes[1].settings.Address}
			c.startNodes(nodes[0])
			// A second inversion restores the byte in the retiring shard.
			c.corruptDataBlock(volume, 1, block)
			require.NoError(t, c.admin.Scrub(c.ctx, false))
			c.waitUntil("the block is decoded", func() string {
				if blocks := c.getVolume(volume.ID).UndecodableBlocks; len(blocks) > 0 {
					return fmt.Sprint("undecodable blocks ", blocks)
				}
				return ""
			})
			c.waitUntilHealthy()
			c.stopNodes(c.listSlotNodes(volume, 4, 5, 12)...)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
		})
	}
}

// The read delay exceeds the timeout for a source that is down, as the wait for a low repair cap can.
func TestRepairDecodesACorruptBlockFromAnExcludedNodeBesideTwoLosses(t *testing.T) {
	const readDelay = 1500 * time.Millisecond
	options := newRepairOptions(erasure.Nested, wideProfile)
	options.storageNodeCount = 25
	options.rackCount = 5
	options.settings.TabletCount = 1
	options.settings.RepairDelay = time.Hour
	c := startCluster(t, options)
	objects, volume, block := c.putSealedRow()
	nodes := c.listSlotNodes(volume, 0, 1, 2, 3)
	excluded := nodes[0]
	c.stopNodes(nodes[1], nodes[2])
	c.breakOutgoingLinks(excluded, c.metadataNodes[0], cluster.NodeDown)
	c.corruptDataBlock(volume, 3, block)
	excluded.shardDisk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			time.Sleep(readDelay)
		}
		return nil
	})
	c.settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.waitUntil("all blocks of the lost slots and of the corrupt shard are rebuilt", func() string {
		clusterMap, current := c.syncMap(), c.getVolume(volume.ID)
		healthy := slices.DeleteFunc(slices.Clone(current.Shards), func(entry volumemeta.Shard) bool {
			return !clusterMap.IsShardHealthy(entry)
		})
		if len(healthy) < len(current.Shards) || len(current.UndecodableBlocks) > 0 {
			return fmt.Sprintf("%d healthy shards, undecodable blocks %v", len(healthy), current.UndecodableBlocks)
		}
		return ""
	})
	require.Equal(t, cluster.BrokenLink, c.getNodeRecord(excluded).DownReason)
	c.stopNodes(excluded)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestRepairReplacesATargetWithASlowDisk(t *testing.T) {
	c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
	objects, volume, _ := c.putSealedRow()
	c.waitUntilHealthy()
	var slowNode atomic.Pointer[testNode]
	writeCtx, releaseWrite := context.WithCancel(c.ctx)
	defer releaseWrite()
	for _, node := range c.storageNodes {
		if node.hasShardBytes() {
			continue
		}
		node.shardDisk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationWrite && slowNode.CompareAndSwap(nil, node) {
				<-writeCtx.Done()
			}
			return nil
		})
	}
	c.loseNodes(c.listSlotNodes(volume, 0)...)
	// The slow node must not become lost when its disk counts as failed.
	c.settings.RepairDelay = time.Hour
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.waitUntil("the volume has no shard on the slow node", func() string {
		if slowNode.Load() == nil {
			return "no target has been written to"
		}
		slowID := c.getNodeRecord(slowNode.Load()).ID
		if c.getVolume(volume.ID).ContainsShard(func(entry volumemeta.Shard) bool { return entry.Node == slowID }) {
			return "it is still a target"
		}
		return ""
	})
	releaseWrite()
	c.waitUntilHealthy()
	require.NotSame(t, slowNode.Load(), c.listSlotNodes(c.getVolume(volume.ID), 0)[0])
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// The bound is the timeout of the leader's calls, for which the lease or the deletion of the replaced shard would wait.
func TestRepairDoesNotWaitForTheSlowTargetThatItReplaces(t *testing.T) {
	const leaderCallTimeout = time.Minute
	markParallel(t)
	for name, firstOperation := range map[string]memfs.Operation{
		"creation": memfs.OperationOpen, "write": memfs.OperationWrite,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
			objects, volume, _ := c.putSealedRow()
			c.waitUntilHealthy()
			var slowNode atomic.Pointer[testNode]
			diskCtx, releaseDisk := context.WithTimeout(c.ctx, leaderCallTimeout)
			defer releaseDisk()
			for _, node := range slices.DeleteFunc(slices.Clone(c.storageNodes), (*testNode).hasShardBytes) {
				node.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
					isFirst := operation == firstOperation && isShardFileOfVolume(path, volume) &&
						slowNode.CompareAndSwap(nil, node)
					if isFirst || operation == memfs.OperationRemove && slowNode.Load() == node {
						<-diskCtx.Done()
					}
					return nil
				})
			}
			c.loseNodes(c.listSlotNodes(volume, 0)...)
			c.settings.RepairDelay = time.Hour
			require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
			c.waitUntilShardReplaced(volume, 0)
			require.NoError(t, diskCtx.Err(), "the repair has waited for the slow node")
			require.NotNil(t, slowNode.Load(), "no target has been slow")
			releaseDisk()
			c.waitUntilHealthy()
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			c.waitUntilEmpty([]*testNode{slowNode.Load()})
		})
	}
}

// Each rack has 3 slots, so only the spare node of the lost node's rack keeps the rack tolerance.
func TestRepairKeepsTheSlowTargetThatRackToleranceNeeds(t *testing.T) {
	// The disk counts as slow after 4 to 5 seconds, and as hung after 10.
	const diskDelay = 6500 * time.Millisecond
	markParallel(t)
	for name, slowOperation := range map[string]memfs.Operation{
		"creation": memfs.OperationOpen, "write": memfs.OperationWrite,
	} {
		t.Run(name, func(t *testing.T) {
			options := newRepairOptions(erasure.Nested, wideProfile)
			options.storageNodeCount, options.rackCount, options.settings.TabletCount = 17, 5, 1
			c := startCluster(t, options)
			_, volume, _ := c.putSealedRow()
			c.waitUntilHealthy()
			spare := slices.DeleteFunc(slices.Clone(c.storageNodes), (*testNode).hasShardBytes)[0]
			delayOnce := sync.OnceFunc(func() { time.Sleep(diskDelay) })
			spare.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
				if operation == slowOperation && isShardFileOfVolume(path, volume) {
					delayOnce()
				}
				return nil
			})
			clusterMap := c.syncMap()
			slot := slices.IndexFunc(volume.Shards, func(entry volumemeta.Shard) bool {
				return clusterMap.Nodes[entry.Node].Rack == spare.settings.Rack
			})
			c.loseNodes(c.listSlotNodes(volume, slot)...)
			c.waitUntilShardReplaced(volume, slot)
			rebuilt := c.getVolume(volume.ID).Shards[slot]
			require.Equal(t, c.getNodeRecord(spare).ID, rebuilt.Node)
			require.Equal(t, volume.ShardCount, rebuilt.Number, "the shard is not the first target")
		})
	}
}

// isShardFileOfVolume tests the prefix, because the random IDs in a superblock's name can contain a volume's ID.
func isShardFileOfVolume(path string, volume *volumemeta.Volume) bool {
	return strings.HasPrefix(filepath.Base(path), volume.ID.String()+"-")
}

func (c *testCluster) waitUntilShardReplaced(volume *volumemeta.Volume, slot int) {
	c.waitUntil("the shard is rebuilt", func() string {
		if c.getVolume(volume.ID).Shards[slot].Number == volume.Shards[slot].Number {
			return "the original shard"
		}
		return ""
	})
}

// writeForeignBlock replaces a block of a data shard with random bytes that have valid checksums.
func (c *testCluster) writeForeignBlock(volume *volumemeta.Volume, slot int, block int64) {
	node := c.listSlotNodes(volume, slot)[0]
	id := volume.GetShardID(volume.Shards[slot])
	ranges := shard.NewRanges(block, 1)
	c.stopNodes(node)
	store, err := shardstore.Open(shardstore.Options{
		Directory: filepath.Dir(getShardFilePath(node, volume, volume.Shards[slot])), FileSystem: node.shardDisk,
	})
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
		require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "no node with free space",
			"the lost shard cannot be verified")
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
