package crash

import (
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

func TestRestoreFindsMovedObjectWhoseFormerNodesAreMissing(t *testing.T) {
	c := startCluster(t, newSpareNodeOptions())
	objects := c.putObjects("small/", []int64{3000})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	_, holders := c.locateRowHolders(objects[0])
	require.Len(t, holders, 4)
	directory := c.backUpMetadata()
	c.moveObjects(objects)
	c.drainNodes(holders...)
	c.stopNodes(holders...)

	c.wipeMetadata()
	require.EqualValues(t, 1, c.restoreWithMissingNodes(directory, len(holders)).MovedExtentCount)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestRowsOnLaterNodesSurviveReleaseAndReturnInSecondRestore(t *testing.T) {
	options := newSpareNodeOptions()
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	drained, later := c.storageNodes[:5], c.storageNodes[15:]
	c.initializeCluster(adminSettings, slices.Concat(c.metadataNodes, c.storageNodes[:15]))
	objects := c.putObjects("large/", []int64{rowSize, 2 * rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()
	c.startNodes(later...)
	c.drainNodes(drained...)
	c.waitUntil("the drained nodes are empty", func() string {
		if slices.ContainsFunc(drained, (*testNode).hasShardBytes) {
			return "a shard file"
		}
		return ""
	})

	c.wipeMetadata()
	c.stopNodes(later...)
	report := c.restoreWithMissingNodes(directory, len(later))
	require.Len(t, report.MissingNodes, len(later))
	require.EqualValues(t, 3, report.LostRowCount)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.Contains(t, strings.Join(c.getStatus().Outages, "\n"), "a restore has not found some rows")
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "has not found some shard files")
	c.startNodes(later...)
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "has not seen the shard files of node")

	objects = append(objects, c.putObjects("newer/", []int64{rowSize})...)
	directory = c.backUpMetadata()
	c.wipeMetadata()
	require.Zero(t, c.restoreMetadata(directory).LostRowCount)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Empty(t, c.waitUntilHealthy().Outages)
	c.requireUnreadable(nil)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func (c *testCluster) corruptChunk(node *testNode, row dataadmin.RowLocation, chunk dataadmin.ChunkLocation) {
	names := slices.Collect(maps.Keys(node.shardDisk.ListFileStates()))
	name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, chunk.Shard+".") })]
	require.NoError(c.t, node.shardDisk.CorruptByte(filepath.Join(node.settings.Directory, config.ShardSubdirectory,
		name), shardstore.GetBlockOffset(row.Block)))
}

func TestSecondRestoreKeepsRepairedCopiesOfCorruptShards(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	row, holders := c.locateRowHolders(objects[0])
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	for index, chunk := range row.Chunks[:4] {
		c.waitUntilHealthy()
		c.corruptChunk(holders[index], row, chunk)
		require.NoError(t, c.admin.Scrub(c.ctx, true))
	}
	c.waitUntilHealthy()

	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	restored, _ := c.locateRowHolders(objects[0])
	require.Len(t, restored.Chunks, len(row.Chunks), "a healthy cluster has retired the copies")
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestRestoreCountsNodesWithFailedDisksAsMissing(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("large/", []int64{rowSize})
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.storageNodes[0].setMetadataInjector(func(vfs.FS, errorfs.Op) error { return syscall.EIO })
	c.storageNodes[1].shardDisk.SetInjector(func(memfs.Operation, string) error { return syscall.EIO })
	defer c.setShardInjector(nil)
	require.Equal(t, selectNodes(c.storageNodes[:2]...).Names, c.restoreMetadata(directory).MissingNodes)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestRestoreReachesLaterNodesWhoseSeedsAreMostlyDead(t *testing.T) {
	options := newSpareNodeOptions()
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.initializeCluster(adminSettings, slices.Concat(c.metadataNodes, c.storageNodes[:15]))
	directory, later := c.backUpMetadata(), c.storageNodes[15:]
	c.startNodes(later...)
	c.waitUntil("the later nodes know that they have joined", func() string {
		for _, node := range later {
			reply, err := liveness.ProbeNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: node.settings.Address},
				liveness.ProbeRequest{})
			if err != nil || !reply.HasJoined {
				return fmt.Sprintf("node %s, error %v", node.settings.Name, err)
			}
		}
		return ""
	})
	c.wipeMetadata()
	c.stopNodes(later...)
	// A listener that accepts no connection is as silent as a dead host.
	seeds := []string{adminSettings.Seeds[0]}
	for range 20 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		seeds = append(seeds, listener.Addr().String())
	}
	for _, node := range later {
		node.settings.Seeds = seeds
		node.startServer()
	}
	require.Len(t, c.listNodes(), c.restoreMetadata(directory).NodeCount)
}

func TestRestoreKeepsSplitParityThatRacksNeed(t *testing.T) {
	options := newSpareNodeOptions()
	options.rackCount, options.settings.RepairDelay = 5, 0
	c := startCluster(t, options)
	objects := c.putObjects("large/", []int64{rowSize, 2 * rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	c.drainNodes(c.listRackNodes("4")...)
	c.stopNodes(c.listRackNodes("4")...)

	c.wipeMetadata()
	c.restoreWithMissingNodes(directory, 4)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	status := c.waitUntilHealthy()
	require.Zero(t, status.LogicalBytesNotRackTolerant)
	require.Zero(t, status.LogicalBytesRackVulnerable)
	c.settings.RepairDelay = time.Hour
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	for _, rack := range []string{"0", "1", "2", "3"} {
		c.stopNodes(c.listRackNodes(rack)...)
		require.NoError(t, c.s3.VerifyObjects(c.ctx, objects), "without rack %s", rack)
		c.startNodes(c.listRackNodes(rack)...)
		c.waitUntilHealthy()
	}
}

func TestInitRefusesInterruptedRestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	members := c.syncMap().Tablets[metadata.RootTablet].Members
	c.wipeMetadata()
	c.startMetadataServers()
	for _, member := range members {
		_, err := membership.BeginRestore.Call(c.ctx, c.client.RPC, member, 1)
		require.NoError(t, err)
	}
	require.NoError(t, tablet.BootstrapInEpoch(c.ctx, c.client.RPC, metadata.RootTablet, members, 1))
	c.stopNodes(c.metadataNodes...)
	c.startMetadataServers()
	err := c.admin.InitializeCluster(c.ctx, configadmin.InitRequest{
		Settings: c.settings, AccessKey: "access", SecretKey: "secret",
	})
	require.ErrorContains(t, err, "a restore of the metadata has not finished")
}

func TestVolumeOnLaterNodesSurvivesReleaseInTheirAbsence(t *testing.T) {
	options := newSpareNodeOptions()
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	later := c.storageNodes[15:]
	c.initializeCluster(adminSettings, slices.Concat(c.metadataNodes, c.storageNodes[:15]))
	objects := c.putObjects("small/", []int64{3000})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	_, holders := c.locateRowHolders(objects[0])
	directory := c.backUpMetadata()
	c.startNodes(later...)
	c.drainNodes(holders...)
	c.waitUntilEmpty(c.storageNodes[:15])

	c.wipeMetadata()
	c.stopNodes(later...)
	files := c.listShardFileStates()
	require.EqualValues(t, 1, c.restoreWithMissingNodes(directory, len(later)).LostRowCount)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.startNodes(later...)
	c.waitForSweeps()
	require.Len(t, c.listShardFileStates(), len(files))
	require.Contains(t, fmt.Sprint(c.getStatus().Warnings), "the quarantine has resumed")
	require.ErrorContains(t, c.admin.ReleaseQuarantine(c.ctx), "has not seen the shard files of node")

	directory = c.backUpMetadata()
	c.wipeMetadata()
	require.Zero(t, c.restoreMetadata(directory).LostRowCount)
	c.waitUntilHealthy()
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestReleaseOutlastsAnOutageOfTheRoot(t *testing.T) {
	c := startCluster(t, newSpareNodeOptions())
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	c.stopNodes(c.metadataNodes...)
	releaseResult := make(chan error, 1)
	go func() { releaseResult <- c.admin.ReleaseQuarantine(c.ctx) }()
	for range 2 {
		_, err := c.client.SyncMap(c.ctx)
		require.Error(t, err)
	}
	c.startNodes(c.metadataNodes...)
	require.NoError(t, <-releaseResult)
	require.False(t, c.syncMap().Restore.HasQuarantine)
}
