package crash

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/storage/shardstore/memfs"
)

func TestNodeWithoutItsStorageRoleIsSweptAlthoughTheRootLeaderCannotReachIt(t *testing.T) {
	options := newSparelessOptions()
	options.storageNodeCount++
	options.rackCount++
	c := startCluster(t, options)
	objects, volume, _ := c.putSealedRow()
	node := c.listSlotNodes(volume, 0)[0]
	c.stopNodes(node)
	// A real node has one file system. This one reports the files in metadataDisk, and sweeps shardDisk.
	path := getShardFilePath(node, volume, volume.Shards[0])
	require.NoError(t, node.metadataDisk.MkdirAll(filepath.Dir(path), 0o700))
	file, err := node.metadataDisk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	node.shardDisk.SetInjector(newRefusingInjector(memfs.OperationRemove))
	node.settings.Roles, node.settings.S3Address = []config.Role{config.RoleGateway}, "127.0.0.1:0"
	require.NoError(t, config.IssueCredentials(filepath.Dir(node.settings.CredentialsFile), []config.Server{node.settings}))
	c.startNodes(node)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))

	leaderName := c.getStatus().Tablets[0].Leader
	for _, server := range c.metadataNodes {
		if server.settings.Name == leaderName {
			server.blockedAddress.Store(node.settings.Address)
		}
	}
	c.stopNodes(node)
	c.startNodes(node)
	require.True(t, node.hasShardBytes())
	node.shardDisk.SetInjector(nil)
	c.waitUntil("the rebuilt shards are deleted", func() string {
		require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
		if node.hasShardBytes() {
			return fmt.Sprint("shard files on a node that is ", c.getNodeRecord(node).State)
		}
		return ""
	})
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
