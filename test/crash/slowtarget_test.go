package crash

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore/memfs"
)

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
		if c.getVolume(volume.ID).ContainsShard(func(entry metadata.Shard) bool { return entry.Node == slowID }) {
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
	for name, firstOperation := range map[string]memfs.Operation{"creation": memfs.OperationOpen, "write": memfs.OperationWrite} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
			objects, volume, _ := c.putSealedRow()
			c.waitUntilHealthy()
			var slowNode atomic.Pointer[testNode]
			diskCtx, releaseDisk := context.WithTimeout(c.ctx, leaderCallTimeout)
			defer releaseDisk()
			for _, node := range slices.DeleteFunc(slices.Clone(c.storageNodes), (*testNode).hasShardBytes) {
				node.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
					isFirst := operation == firstOperation && strings.Contains(path, volume.ID.String()) && slowNode.CompareAndSwap(nil, node)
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
	for name, slowOperation := range map[string]memfs.Operation{"creation": memfs.OperationOpen, "write": memfs.OperationWrite} {
		t.Run(name, func(t *testing.T) {
			options := newRepairOptions(erasure.Nested, wideProfile)
			options.storageNodeCount, options.rackCount, options.settings.TabletCount = 17, 5, 1
			c := startCluster(t, options)
			_, volume, _ := c.putSealedRow()
			c.waitUntilHealthy()
			spare := slices.DeleteFunc(slices.Clone(c.storageNodes), (*testNode).hasShardBytes)[0]
			delayOnce := sync.OnceFunc(func() { time.Sleep(diskDelay) })
			spare.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
				if operation == slowOperation && strings.Contains(path, volume.ID.String()) {
					delayOnce()
				}
				return nil
			})
			clusterMap := c.syncMap()
			slot := slices.IndexFunc(volume.Shards, func(entry metadata.Shard) bool { return clusterMap.Nodes[entry.Node].Rack == spare.settings.Rack })
			c.loseNodes(c.listSlotNodes(volume, slot)...)
			c.waitUntilShardReplaced(volume, slot)
			rebuilt := c.getVolume(volume.ID).Shards[slot]
			require.Equal(t, c.getNodeRecord(spare).ID, rebuilt.Node)
			require.Equal(t, volume.ShardCount, rebuilt.Number, "the shard is not the first target")
		})
	}
}
