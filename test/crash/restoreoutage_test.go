package crash

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/base/topology"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

func TestRestoreWaitsForRestartOfStorageNode(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("large/", []int64{rowSize})
	_, holders := c.locateRowHolders(objects[0])
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.startMetadataServers()
	stopped := make(chan struct{})
	stopHolder := sync.OnceFunc(func() {
		assert.NoError(t, holders[0].stopServer())
		close(stopped)
	})
	c.metadataNodes[0].setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		if strings.Contains(operation.Path, "metadata/restore-epoch") {
			stopHolder()
		}
		return nil
	})
	restoreResult := make(chan error, 1)
	go func() {
		_, err := c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{})
		restoreResult <- err
	}()
	select {
	case <-stopped:
	case err := <-restoreResult:
		t.Fatalf("the restore returned %v before it claimed a metadata server", err)
	}
	select {
	case <-time.After(5 * time.Second):
	case err := <-restoreResult:
		t.Fatalf("the restore returned %v while a surveyed node was stopped", err)
	}
	holders[0].startServer()
	require.NoError(t, <-restoreResult)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestRestartedMetadataServersAcceptWritesOfRunningRestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	members := c.syncMap().Tablets[metadata.RootTablet].Members
	c.wipeMetadata()
	c.startMetadataServers()
	for _, member := range members {
		_, err := coordinator.BeginRestore.Call(c.ctx, c.client.RPC, member, 1)
		require.NoError(t, err)
		_, err = coordinator.BeginRestore.Call(c.ctx, c.client.RPC, member, 1)
		require.ErrorIs(t, err, coordinator.ErrEpochBegun)
	}
	require.NoError(t, tablet.BootstrapInEpoch(c.ctx, c.client.RPC, metadata.RootTablet, members, 1))
	sendBatch := func() error {
		router := tablet.NewRouter(c.client.RPC, func(tablet.ID) []topology.Peer { return members })
		router.SetOutageTimeout(testTimeout)
		_, err := metadata.RestoreRecords.Call(c.ctx, router, metadata.RootTablet, metadata.RestoreBatch{Epoch: 1})
		return err
	}
	require.NoError(t, sendBatch())
	c.stopNodes(c.metadataNodes...)
	c.startMetadataServers()
	require.NoError(t, sendBatch())
	_, err := metadata.GetBucketNames.Call(c.ctx, c.client.Router, metadata.RootTablet, metadata.Empty{})
	require.ErrorIs(t, err, coordinator.ErrNotInitialized, "an incomplete tablet has answered")
}

func TestRestoreOutlastsRestartOfAllMetadataServers(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("large/", []int64{rowSize})
	directory := c.backUpMetadata()
	c.wipeMetadata()
	// The restart ends checkpoints and audits, so that the next access to a shard file is the restore's.
	c.stopNodes(c.storageNodes...)
	for _, node := range c.storageNodes {
		node.startServer()
	}
	c.startMetadataServers()
	surveyStarted, serversRestarted := make(chan struct{}), make(chan struct{})
	signalSurvey := sync.OnceFunc(func() { close(surveyStarted) })
	names := slices.Collect(maps.Keys(c.listShardFileStates()))
	c.setShardInjector(func(_ memfs.Operation, path string) error {
		if slices.Contains(names, filepath.Base(path)) {
			signalSurvey()
			<-serversRestarted
		}
		return nil
	})
	restoreResult := make(chan error, 1)
	go func() {
		_, err := c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{})
		restoreResult <- err
	}()
	select {
	case <-surveyStarted:
	case err := <-restoreResult:
		t.Fatalf("the restore returned %v before it inspected a shard file", err)
	}
	restartServers := func() {
		c.stopNodes(c.metadataNodes...)
		for _, node := range c.metadataNodes {
			node.startServer()
		}
	}
	restartServers()
	close(serversRestarted)
	require.NoError(t, <-restoreResult)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))

	members := c.syncMap().Tablets[metadata.RootTablet].Members
	router := tablet.NewRouter(c.client.RPC, func(tablet.ID) []topology.Peer { return members })
	router.SetOutageTimeout(testTimeout)
	restartServers()
	_, err := metadata.RestoreRecords.Call(c.ctx, router, metadata.RootTablet, metadata.RestoreBatch{Epoch: 1})
	require.ErrorContains(t, err, "no restore is in progress")
}
