package crash

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

func TestStatusNamesASlowDisk(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	node := c.listSlotNodes(volume, 0)[0]
	node.shardDisk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			time.Sleep(4 * time.Second)
		}
		return nil
	})
	defer node.shardDisk.SetInjector(nil)
	c.waitUntil("the status names the node", func() string {
		require.NoError(t, c.admin.Scrub(c.ctx, true))
		if warnings := fmt.Sprint(c.getStatus().Warnings); !strings.Contains(warnings, "the disk of node "+node.settings.Name+" is slow") {
			return warnings
		}
		return ""
	})
}

func TestCollectionFailsWhileANodeWithoutItsStorageRoleKeepsShardFiles(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.hasSharedDisks = true
	c := startCluster(t, options)
	_, volume, _ := c.putSealedRow()
	node := c.metadataNodes[1]
	c.stopNodes(node)
	// A real node has one file system. This one finds its directories in metadataDisk.
	directory := filepath.Join(node.settings.Directory, config.ShardSubdirectory)
	require.NoError(t, node.metadataDisk.MkdirAll(directory, 0o700))
	file, err := node.metadataDisk.Create(filepath.Join(directory, getFileName(volume, volume.Shards[0])), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	node.settings.Roles = []config.Role{config.RoleMetadata}
	c.startNodes(node)
	c.waitUntilHealthy()
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	expected := "node " + node.settings.Name + " has shard files but not the storage role"
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), expected)
	require.Contains(t, fmt.Sprint(c.getStatus().Warnings), expected)

	require.NoError(t, node.metadataDisk.RemoveAll(directory))
	c.waitUntil("the node reports no files", func() string {
		if err := c.admin.CheckErasure(c.ctx); err != nil {
			return err.Error()
		}
		return ""
	})
	require.NoError(t, c.admin.CheckDeletions(c.ctx))
}

func TestNodeWithoutTheStorageRoleStartsAndStopsBesideAHungShardDirectory(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	node := c.metadataNodes[1]
	c.stopNodes(node)
	diskResumed := make(chan struct{})
	defer close(diskResumed)
	var injector metadataInjector = func(_ vfs.FS, operation errorfs.Op) error {
		if operation.Kind == errorfs.OpList && filepath.Base(operation.Path) == config.ShardSubdirectory {
			<-diskResumed
		}
		return nil
	}
	node.metadataInjector.Store(&injector)
	node.startServer()
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	for {
		reply, err := coordinator.ProbeNode.Call(ctx, c.client.RPC, topology.Peer{Address: node.settings.Address}, coordinator.ProbeRequest{})
		if err == nil {
			require.True(t, reply.Disk.HasUnservedShards, "a directory that cannot be listed may have shard files")
			break
		}
		require.NoError(t, clock.Sleep(ctx, pollInterval), "the node answers no probe: %v", err)
	}
	c.waitUntilReady([]*testNode{node})
	c.stopNodes(node)
}

func TestCollectionIgnoresOnlyAnErasedJournalOfANodeWithoutItsStorageRole(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	node := c.metadataNodes[1]
	directory := filepath.Join(node.settings.Directory, "journal")
	restartWithJournal := func(content []byte) {
		c.stopNodes(node)
		require.NoError(t, node.metadataDisk.MkdirAll(directory, 0o700))
		file, err := node.metadataDisk.Create(filepath.Join(directory, "journal-0.v1"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		c.startNodes(node)
		c.waitUntilReady(c.storageNodes)
		require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	}
	erased := append([]byte("saltsalt"), make([]byte, 64<<10)...)
	restartWithJournal(erased)
	require.NoError(t, c.admin.CheckErasure(c.ctx))
	restartWithJournal(append(erased, 1))
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), "node "+node.settings.Name+" has shard files but not the storage role")
}
