package crash

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/control/controller"
	"restripe/internal/devtools/workload"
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

	require.NotEmpty(t, c.findMarker(), "the only copy of the moved object")
}
