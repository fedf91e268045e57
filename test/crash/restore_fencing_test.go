package crash

import (
	"context"
	"fmt"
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

	"restripe/internal/admin"
	"restripe/internal/admin/backup"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

// The first client is pinned to epoch 0, and the second to an epoch with a quarantine.
func TestPinnedClientIsRefusedAfterARestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	directory := c.backUpMetadata()
	for range 2 {
		pinned := c.newPinnedAdmin()
		_, err := pinned.GetSettings(c.ctx)
		require.NoError(t, err)
		c.wipeMetadata()
		c.restoreMetadata(directory)

		// A call is unavailable until the router has discarded the term of the earlier root.
		_, err = pinned.GetSettings(c.ctx)
		assert.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
		assert.ErrorIs(t, pinned.ReleaseQuarantine(c.ctx), tablet.ErrOtherRestoreEpoch)
		assert.ErrorIs(t, pinned.ForceQuarantineRelease(c.ctx), tablet.ErrOtherRestoreEpoch)
		assert.ErrorIs(t, pinned.Scrub(c.ctx, true), tablet.ErrOtherRestoreEpoch)
		_, err = pinned.BackUpMetadata(c.ctx, filepath.Join(t.TempDir(), "backup"))
		assert.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
		require.True(t, c.syncMap().Restore.HasQuarantine)
	}
}

// Such a release cannot know its restore epoch, so a retry could end the quarantine of a later restore.
func TestReleaseThatBeginsInAnOutageIsNotRetried(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.stopNodes(c.metadataNodes...)
	err := c.newPinnedAdmin().ReleaseQuarantine(c.ctx)
	require.ErrorIs(t, err, errkind.Unavailable)
	require.ErrorContains(t, err, "the release has not begun")
}

// newPinnedAdmin returns a client like that of a command.
func (c *testCluster) newPinnedAdmin() *admin.Client {
	settings := c.metadataNodes[0].settings.Admin
	settings.CredentialsFile = config.GetCredentialsPath(filepath.Dir(settings.CredentialsFile), config.AdminName)
	client, err := admin.NewClient(settings)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	client.SetRestoreEpochPinning(true)
	return client
}

// The test makes the calls of both restores itself, because it cannot suspend a restore between two of them.
func TestServersOfALaterRestoreRefuseEveryWriteOfAnEarlierOne(t *testing.T) {
	const earlierEpoch, laterEpoch = 1, 2
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	clusterMap := c.syncMap()
	members := clusterMap.Tablets[metadata.RootTablet].Members
	c.wipeMetadata()
	c.startMetadataServers()
	for _, member := range members {
		_, err := membership.BeginRestore.Call(c.ctx, c.client.RPC, member, laterEpoch)
		require.NoError(t, err)
	}
	assert.ErrorIs(t, tablet.BootstrapInEpoch(c.ctx, c.client.RPC, metadata.RootTablet, members, earlierEpoch),
		tablet.ErrOtherRestoreEpoch)
	require.NoError(t, tablet.BootstrapInEpoch(c.ctx, c.client.RPC, metadata.RootTablet, members, laterEpoch))

	router := routing.NewRouter(c.client.RPC, func(tablet.ID) []topology.Peer { return members })
	router.SetOutageTimeout(testTimeout)
	_, err := metadata.RestoreRecords.Call(c.ctx, router, metadata.RootTablet,
		metadata.RestoreBatch{Epoch: earlierEpoch})
	assert.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
	config := clusterMap.Config
	config.Restore.Epoch = earlierEpoch
	_, err = membership.FinishRestore.Call(c.ctx, router, metadata.RootTablet,
		membership.RestoredMap{Map: cluster.Delta{Config: &config}})
	assert.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
	_, err = metadata.RestoreRecords.Call(c.ctx, router, metadata.RootTablet, metadata.RestoreBatch{Epoch: laterEpoch})
	require.NoError(t, err)
}

func TestBackupThatIsSuspendedBeforeItsLastExportFailsAfterARestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	earlierDirectory, directory := c.backUpMetadata(), filepath.Join(t.TempDir(), "backup")
	suspended, result := make(chan struct{}), make(chan error, 1)
	restoreCtx, resumeBackup := context.WithCancel(t.Context())
	defer resumeBackup()
	reportSuspension := sync.OnceFunc(func() { close(suspended) })
	// A backup creates the file of the root directly before its last export.
	backupCtx := hookContext{t.Context(), func() {
		if paths, _ := filepath.Glob(filepath.Join(directory,
			fmt.Sprintf("tablet-%d.*", metadata.RootTablet))); len(paths) > 0 {
			reportSuspension()
			<-restoreCtx.Done()
		}
	}}
	pinned := c.newPinnedAdmin()
	go func() {
		_, err := pinned.BackUpMetadata(backupCtx, directory)
		result <- err
	}()
	select {
	case <-suspended:
	case err := <-result:
		t.Fatalf("the backup has ended without a suspension: %v", err)
	}

	c.wipeMetadata()
	c.restoreMetadata(earlierDirectory)
	resumeBackup()
	require.ErrorIs(t, <-result, tablet.ErrOtherRestoreEpoch)
	require.NoDirExists(t, directory)
}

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
		_, err := membership.BeginRestore.Call(c.ctx, c.client.RPC, member, 1)
		require.NoError(t, err)
		_, err = membership.BeginRestore.Call(c.ctx, c.client.RPC, member, 1)
		require.ErrorIs(t, err, membership.ErrEpochBegun)
	}
	require.NoError(t, tablet.BootstrapInEpoch(c.ctx, c.client.RPC, metadata.RootTablet, members, 1))
	sendBatch := func() error {
		router := routing.NewRouter(c.client.RPC, func(tablet.ID) []topology.Peer { return members })
		router.SetOutageTimeout(testTimeout)
		_, err := metadata.RestoreRecords.Call(c.ctx, router, metadata.RootTablet, metadata.RestoreBatch{Epoch: 1})
		return err
	}
	require.NoError(t, sendBatch())
	c.stopNodes(c.metadataNodes...)
	c.startMetadataServers()
	require.NoError(t, sendBatch())
	_, err := bucketmeta.GetBucketNames.Call(c.ctx, c.client.Router, metadata.RootTablet, metadata.Empty{})
	require.ErrorIs(t, err, cluster.ErrNotInitialized, "an incomplete tablet has answered")
}

func TestRestoreOutlastsRestartOfAllMetadataServers(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("large/", []int64{rowSize})
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.startMetadataServers()
	// A checkpoint can access a shard file before the restore has claimed the servers, and thus before it outlasts them.
	isUnclaimed := func(node *testNode) bool {
		seed := topology.Peer{Address: node.settings.Address}
		state, err := membership.InspectNode.Call(c.ctx, c.client.RPC, seed, metadata.Empty{})
		return err == nil && state.Epoch == 0
	}
	surveyStarted, serversRestarted := make(chan struct{}), make(chan struct{})
	signalSurvey := sync.OnceFunc(func() { close(surveyStarted) })
	names := slices.Collect(maps.Keys(c.listShardFileStates()))
	c.setShardInjector(func(_ memfs.Operation, path string) error {
		if slices.Contains(names, filepath.Base(path)) && !slices.ContainsFunc(c.metadataNodes, isUnclaimed) {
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
	router := routing.NewRouter(c.client.RPC, func(tablet.ID) []topology.Peer { return members })
	router.SetOutageTimeout(testTimeout)
	restartServers()
	_, err := metadata.RestoreRecords.Call(c.ctx, router, metadata.RootTablet, metadata.RestoreBatch{Epoch: 1})
	require.ErrorContains(t, err, "no restore is in progress")
}

// waitUntilAnnounced returns once a metadata server has heard of node, so that a restore finds it.
func (c *testCluster) waitUntilAnnounced(node *testNode) {
	c.t.Helper()
	c.waitUntil("node "+node.settings.Name+" is announced", func() string {
		for _, seed := range c.metadataNodes {
			state, err := membership.InspectNode.Call(c.ctx, c.client.RPC,
				topology.Peer{Address: seed.settings.Address}, metadata.Empty{})
			if err == nil && slices.ContainsFunc(state.AnnouncedNodes, func(peer topology.Peer) bool {
				return peer.Address == node.settings.Address
			}) {
				return ""
			}
		}
		return "no seed lists " + node.settings.Address
	})
}

// F297: the restored cluster refuses a removed node, so no volume may list its stale files.
func TestRestoreIgnoresNodeThatWasRemovedBeforeTheBackup(t *testing.T) {
	c := startCluster(t, newSpareNodeOptions())
	objects := c.putObjects("large/", []int64{rowSize})
	_, holders := c.locateRowHolders(objects[0])
	removed := holders[0]
	c.waitUntil("the node knows that it has joined", func() string {
		reply, err := liveness.ProbeNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: removed.settings.Address},
			liveness.ProbeRequest{})
		if err != nil || !reply.HasJoined {
			return fmt.Sprintf("HasJoined is false, error %v", err)
		}
		return ""
	})
	c.stopNodes(removed)
	c.waitUntil("the node is down", func() string {
		if c.getNodeRecord(removed).State == cluster.NodeUp {
			return "up"
		}
		return ""
	})
	require.NoError(t, c.admin.RemoveNodes(c.ctx, selectNodes(removed), true, false))
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	directory := c.backUpMetadata()

	c.wipeMetadata()
	c.startMetadataServers()
	// The seeds would refuse the revoked certificate, and the restore would never see the node.
	_, err := c.admin.ReissueCredentials(c.ctx, "", removed.settings.CredentialsFile)
	require.NoError(t, err)
	removed.startServer()
	// The server exits with membership.ErrNodeRemoved if it registers before the stop.
	defer func() { _ = removed.stopServer() }()
	c.waitUntilAnnounced(removed)
	report, err := c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{})
	require.NoError(t, err)
	require.Equal(t, len(c.listNodes())-1, report.NodeCount)
	require.Empty(t, report.MissingNodes)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// F293: the last step of a restore registers every reached node, and fails for the second node with a name.
func TestRestoreRefusesDuplicateNamesBeforeItClaimsTheMetadataServers(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	directory, renamed := c.backUpMetadata(), c.storageNodes[1]
	originalName := renamed.settings.Name
	c.wipeMetadata()
	c.startMetadataServers()
	restartWithName := func(name string) {
		c.stopNodes(renamed)
		renamed.settings.Name = name
		renamed.startServer()
		c.waitUntil("the renamed node answers", func() string {
			if _, err := membership.InspectNode.Call(c.ctx, c.client.RPC,
				topology.Peer{Address: renamed.settings.Address}, metadata.Empty{}); err != nil {
				return err.Error()
			}
			return ""
		})
	}
	restartWithName(c.storageNodes[0].settings.Name)
	_, err := c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{MaxMissingNodeCount: 3})
	require.ErrorContains(t, err, "have the same name")

	restartWithName(originalName)
	_, err = c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{MaxMissingNodeCount: 3})
	require.NoError(t, err)
}
