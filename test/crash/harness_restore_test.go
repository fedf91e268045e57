package crash

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/devtools/workload"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/server"
)

func (c *testCluster) backUpMetadata() (directory string) {
	c.t.Helper()
	directory = filepath.Join(c.t.TempDir(), "backup")
	_, err := c.admin.BackUpMetadata(c.ctx, directory)
	require.NoError(c.t, err)
	return directory
}

// wipeMetadata stops the metadata servers and removes their replicas.
func (c *testCluster) wipeMetadata() {
	c.t.Helper()
	c.stopNodes(c.metadataNodes...)
	for _, node := range c.metadataNodes {
		require.NoError(c.t, node.metadataDisk.RemoveAll(filepath.Join(node.settings.Directory,
			server.MetadataSubdirectory)))
	}
}

// restoreMetadata follows wipeMetadata. It replaces the clients, which have cached the earlier map, and gives the
// restored cluster a testTimeout of its own.
func (c *testCluster) restoreMetadata(directory string) *backup.RestoreReport {
	c.t.Helper()
	return c.restoreWithMissingNodes(directory, 3)
}

func (c *testCluster) restoreWithMissingNodes(directory string, maxMissingCount int) *backup.RestoreReport {
	c.t.Helper()
	c.startMetadataServers()
	report, err := c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{MaxMissingNodeCount: maxMissingCount})
	require.NoError(c.t, err)
	return report
}

// startMetadataServers returns once they answer, which needs no tablet.
func (c *testCluster) startMetadataServers() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	c.ctx = ctx
	for _, node := range c.metadataNodes {
		node.startServer()
	}
	settings := c.metadataNodes[0].settings.Admin
	settings.CredentialsFile = config.GetCredentialsPath(filepath.Dir(settings.CredentialsFile), config.AdminName)
	c.createClients(settings, c.getTarget())
	for _, node := range c.metadataNodes {
		c.waitUntil("node "+node.settings.Name+" answers", func() string {
			if _, err := membership.InspectNode.Call(c.ctx, c.client.RPC,
				topology.Peer{Address: node.settings.Address}, metadata.Empty{}); err != nil {
				return err.Error()
			}
			return ""
		})
	}
}

// releaseQuarantine requires that objects are all that remains, and that their deletion empties the disks.
func (c *testCluster) releaseQuarantine(objects []workload.Object) {
	c.t.Helper()
	require.NoError(c.t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(c.t, c.admin.Scrub(c.ctx, true))
	status := c.waitUntilHealthy()
	var logicalBytes int64
	for _, object := range objects {
		logicalBytes += object.Size
	}
	require.Equal(c.t, logicalBytes, status.LogicalBytes)
	require.Zero(c.t, status.Packing.DeadBytes+status.Packing.UnpackedBytes)
	c.verifyWithLossOfAnyNodes(objects)
	c.resumeBackgroundWork()
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, objects))
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	for _, node := range c.storageNodes {
		require.False(c.t, node.hasShardBytes(), "node %s has %v", node.settings.Name, node.shardDisk.ListFileStates())
	}
}

func readManifest(t *testing.T, directory string) (manifest backup.Manifest) {
	encoded, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &manifest))
	return manifest
}

// replaceRootFile gives the backup in directory the root of a later one.
func replaceRootFile(t *testing.T, directory, laterDirectory string) {
	manifest := readManifest(t, directory)
	manifest.Files[metadata.RootTablet] = readManifest(t, laterDirectory).Files[metadata.RootTablet]
	encoded, err := json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "manifest.json"), encoded, 0o600))
	require.NoError(t, os.Rename(filepath.Join(laterDirectory, "tablet-0.v1"), filepath.Join(directory, "tablet-0.v1")))
}

// hookContext calls onValue in each lookup. Every call to a node begins with a lookup of its class.
type hookContext struct {
	context.Context
	onValue func()
}

func (ctx hookContext) Value(key any) any {
	ctx.onValue()
	return ctx.Context.Value(key)
}

// requireTolerantCompaction deletes objects[0], and requires that the others survive the loss of domain afterwards.
func (c *testCluster) requireTolerantCompaction(objects []workload.Object, domain placement.Domain) {
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(c.t, c.admin.Scrub(c.ctx, true))
	require.Zero(c.t, c.waitUntilHealthy().Packing.DeadBytes)
	for _, object := range objects[1:] {
		volume, _ := c.locateFirstRow(object)
		// A restored volume survives through its retiring parity, until it has been split again.
		isRestored := c.syncMap().Restore.Epoch.IsLaterThan(volume.GetShardID(volume.Shards[0]))
		if !isRestored || len(volume.Retiring) == 0 {
			require.GreaterOrEqual(c.t, c.syncMap().GetToleratedDomain(volume), domain, "volume %s at %s", volume.ID,
				volume.Profile)
			require.Nil(c.t, volume.Operation)
		}
	}
}
