package crash

import (
	"bytes"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet/vfstest"
)

// The storage nodes have the later count of moved bytes, but their probes fail. The test takes the steps of a deletion itself,
// because a real sweep or audit would race with the failure detector.
func TestRegressedRootAuthorizesNoDeletionBeforeItsFirstProbeReply(t *testing.T) {
	c := startSoleVoterCluster(t)
	voter, object := c.metadataNodes[1], workload.Object{Key: markedKey}
	c.waitForNewLineage("")
	c.putContent(markedKey, bytes.Repeat(marker, 300))
	oldDisk := vfstest.CrashClone(voter.metadataDisk, vfs.CrashCloneCfg{})
	c.moveObjects([]workload.Object{object})
	packed, _ := c.locateFirstRow(object)
	require.NotEmpty(t, c.findMarker())

	c.stopNodes(c.metadataNodes[0], voter)
	c.deleteVolumeUnderRegressedRoot(packed, oldDisk)
	require.NotEmpty(t, c.findMarker(), "the only copy of the moved object")
}

// The destination shares few nodes with the source, and loses power when the first old copy is punched.
func TestDestinationOfAMoveDefendsItsRowsAfterAPowerLoss(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.settings.GarbageDelay = 30, 0
	c := startSoleVoterClusterWithOptions(t, options)
	voter, object := c.metadataNodes[1], workload.Object{Key: markedKey}
	c.waitForNewLineage("")
	// The first staging volume has the nodes of the first packed volume.
	c.putContent("unused", []byte{1})
	c.deleteKey("unused")
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.putContent(markedKey, bytes.Repeat(marker, 300))
	staged, _ := c.locateFirstRow(object)
	oldDisk := vfstest.CrashClone(voter.metadataDisk, vfs.CrashCloneCfg{})

	durableDisks, punchStarted := map[*testNode]*vfs.MemFS{}, make(chan struct{})
	cloneDisks := sync.OnceFunc(func() {
		defer close(punchStarted)
		for _, node := range c.storageNodes {
			durableDisks[node] = vfstest.CrashClone(node.metadataDisk, vfs.CrashCloneCfg{})
		}
	})
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationPunch && strings.HasPrefix(filepath.Base(path), staged.ID.String()+"-") {
			cloneDisks()
		}
		return nil
	})
	c.setPackDelay(100 * time.Millisecond)
	select {
	case <-punchStarted:
	case <-c.ctx.Done():
		t.Fatal("no old copy has been punched")
	}
	packed, _ := c.locateFirstRow(object)
	require.Equal(t, metadata.PackedVolume, packed.Kind)
	require.NotContains(t, staged.ListSlotNodes(), packed.Shards[0].Node)

	clusterMap := c.syncMap()
	c.stopNodes(c.listNodes()...)
	for node, disk := range durableDisks {
		node.metadataDisk = disk
		node.startServer()
	}
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		c.waitUntil("node "+node.Name+" serves its shards", func() string {
			if _, err := storage.NewClient(c.client.RPC).ListShards(c.ctx, node.GetPeer(), 1); err != nil {
				return err.Error()
			}
			return ""
		})
	}
	c.deleteVolumeUnderRegressedRoot(packed, oldDisk)
	require.Contains(t, c.findMarker(), getFileName(packed, packed.Shards[0]), "the only copy of the moved object")
}

// deleteVolumeUnderRegressedRoot starts the sole voter with oldDisk, and sends the deletions of a sweep while all probes fail.
func (c *testCluster) deleteVolumeUnderRegressedRoot(packed *metadata.Volume, oldDisk *vfs.MemFS) {
	t, voter := c.t, c.metadataNodes[1]
	c.setShardInjector(newRefusingInjector(memfs.OperationGetDiskSpace))
	voter.metadataDisk = oldDisk
	c.replaceAdminClients()
	voter.startServer()
	var confirmation controller.LineageConfirmation
	c.waitUntil("the regressed root confirms lineages", func() string {
		var err error
		if confirmation, err = controller.ConfirmLineages.Call(c.ctx, c.client.Router, metadata.RootTablet, nil); err != nil {
			return err.Error()
		}
		return ""
	})
	credentials, err := rpc.LoadCredentials(voter.settings.CredentialsFile)
	require.NoError(t, err)
	voterClient := rpc.NewClient(credentials, &rpc.Meter{})
	defer voterClient.Close()
	clusterMap, ctx := c.syncMap(), storage.WithRootLineage(c.ctx, confirmation.RootLineage)
	for _, entry := range packed.Shards {
		location := storage.Location{Shard: packed.GetShardID(entry), Peer: clusterMap.Nodes[entry.Node].GetPeer()}
		if clusterMap.Restore.IsQuarantined(location.Shard) {
			continue
		}
		if err := storage.NewClient(voterClient).DeleteShard(ctx, location); err != nil {
			require.ErrorIs(t, err, storage.ErrObsoleteLeader)
		}
	}
}
