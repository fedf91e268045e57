package crash

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore/memfs"
)

// The read delay exceeds the timeout for a source that is down, as the wait for a low repair cap can.
func TestRepairDecodesACorruptBlockFromAnExcludedNodeBesideTwoLosses(t *testing.T) {
	const readDelay = 1500 * time.Millisecond
	options := newRepairOptions(erasure.Nested, wideProfile)
	options.storageNodeCount, options.rackCount, options.settings.TabletCount, options.settings.RepairDelay = 25, 5, 1, time.Hour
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
		healthy := slices.DeleteFunc(slices.Clone(current.Shards), func(entry metadata.Shard) bool { return !clusterMap.IsShardHealthy(entry) })
		if len(healthy) < len(current.Shards) || len(current.UndecodableBlocks) > 0 {
			return fmt.Sprintf("%d healthy shards, undecodable blocks %v", len(healthy), current.UndecodableBlocks)
		}
		return ""
	})
	require.Equal(t, cluster.BrokenLink, c.getNodeRecord(excluded).DownReason)
	c.stopNodes(excluded)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
