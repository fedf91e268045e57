package test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/base/knownbug"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
)

func (c *roleCluster) restartWithRoles(name string, roles ...config.Role) {
	node := c.nodes[name]
	node.Roles, node.Seeds = roles, c.listAddresses(c.metadataNames)
	c.killNodes(name)
	require.NoError(c.t, config.IssueCredentials(c.directory, []config.Server{node}))
	require.NoError(c.t, config.WriteFile(c.getPath(name, ".yaml"), node))
	c.startNodes(name)
	waitUntil(c.t, "node "+name+" has registered", func() bool { return strings.Contains(c.readLog(name), "registered with the cluster") })
}

func (c *roleCluster) listShardFiles(name string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getPath(name, ""), config.ShardSubdirectory, "*.v*"))
	require.NoError(c.t, err)
	return paths
}

// putObjectsOnGateway gives a gateway the storage role, and writes objects that have shards on it.
func (c *roleCluster) putObjectsOnGateway() (name string, objects []workload.Object) {
	name, objects = c.gatewayNames[1], workload.NewObjects("large/", []int64{12 * mebibyte, 12 * mebibyte, 12 * mebibyte})
	c.restartWithRoles(name, config.RoleGateway, config.RoleStorage)
	c.retryWhileUnavailable(func() error { return c.client.PutObjects(c.t.Context(), objects) })
	require.NotEmpty(c.t, c.listShardFiles(name))
	return name, objects
}

func TestRebuiltShardsLeaveANodeWithoutItsStorageRole(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, objects := c.putObjectsOnGateway()
	c.restartWithRoles(name, config.RoleGateway)
	c.requireShardsLeave(name, objects)
}

func TestRebuiltShardsLeaveANodeThatLostItsStorageRoleInACancelledDrain(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, objects := c.putObjectsOnGateway()
	// The disk is absent during the drain, so no sweep precedes the cancellation.
	directory, unmountedDirectory := filepath.Join(c.getPath(name, ""), config.ShardSubdirectory), c.getPath(name, ".unmounted")
	c.killNodes(name)
	require.NoError(t, os.Rename(directory, unmountedDirectory))
	c.startNodes(name)
	c.runAdminCommand("node", "drain", name)
	c.restartWithRoles(name, config.RoleGateway)
	c.runAdminCommand("node", "drain", "--cancel", name)
	c.killNodes(name)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(unmountedDirectory, directory))
	c.startNodes(name)
	c.waitUntilRegistered(name)
	c.requireShardsLeave(name, objects)
}

func TestRebuiltShardsLeaveADiskThatIsMountedAfterAStartWithoutTheStorageRole(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, objects := c.putObjectsOnGateway()
	directory, unmountedDirectory := filepath.Join(c.getPath(name, ""), config.ShardSubdirectory), c.getPath(name, ".unmounted")
	c.sendSignal(syscall.SIGSTOP, name)
	require.NoError(t, os.Rename(directory, unmountedDirectory))
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(name, ""), "journal")))
	c.restartWithRoles(name, config.RoleGateway)
	c.runAdminCommand("wait", "healthy")
	require.NoError(t, os.Rename(unmountedDirectory, directory))
	waitUntil(t, "a sweep has deleted the shard files", func() bool {
		return c.newAdminCommand("gc", "--wait").Run() == nil && len(c.listShardFiles(name)) == 0
	})
	c.requireShardsLeave(name, objects)
}

func (c *roleCluster) requireShardsLeave(name string, objects []workload.Object) {
	c.runAdminCommand("wait", "healthy")
	waitUntil(c.t, "a collection succeeds", func() bool { return c.newAdminCommand("gc", "--wait").Run() == nil })
	require.Empty(c.t, c.listShardFiles(name))
	c.killNodes(c.storageNames[:3]...)
	require.NoError(c.t, c.client.VerifyObjects(c.t.Context(), objects))
}

// countStoredSamples returns how many samples of object's content, one per 256 KiB, are in the shard files of node name.
func (c *roleCluster) countStoredSamples(name string, object workload.Object) (sampleCount int) {
	content, err := io.ReadAll(object.NewReader(workload.Range{Length: object.Size}))
	require.NoError(c.t, err)
	for _, path := range c.listShardFiles(name) {
		stored, err := os.ReadFile(path)
		require.NoError(c.t, err)
		for block := range slices.Chunk(content, mebibyte/4) {
			if bytes.Contains(stored, block[:32]) {
				sampleCount++
			}
		}
	}
	return sampleCount
}

func TestCollectionPunchesAShardThatCannotLeaveANodeWithoutItsStorageRole(t *testing.T) {
	// Every storage node has a slot, so none is a spare.
	c := startRoleCluster(t, 1, "1h")
	objects := workload.NewObjects("large/", []int64{12 * mebibyte, 12 * mebibyte, 12 * mebibyte})
	c.retryWhileUnavailable(func() error { return c.client.PutObjects(t.Context(), objects) })
	c.runAdminCommand("gc", "--wait")
	deleted, live := objects[0], objects[1]
	holders := slices.DeleteFunc(slices.Clone(c.storageNames), func(name string) bool {
		return c.countStoredSamples(name, deleted) == 0 || c.countStoredSamples(name, live) == 0
	})
	require.GreaterOrEqual(t, len(holders), 2)
	name, control := holders[0], holders[1]
	liveCount := c.countStoredSamples(name, live)
	c.restartWithRoles(name, config.RoleMetadata)
	c.waitForStatus("a warning names the shard files", func(status admin.Status) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), "has shard files")
	})
	c.retryWhileUnavailable(func() error { return c.client.DeleteObjects(t.Context(), objects[:1]) })

	output, err := c.newAdminCommand("gc", "--wait").CombinedOutput()
	remainingCount := c.countStoredSamples(name, deleted)
	require.Zero(t, c.countStoredSamples(control, deleted), "%s", output)
	require.Equal(t, liveCount, c.countStoredSamples(name, live))
	require.NoError(t, c.client.VerifyObjects(t.Context(), objects[1:]))
	if remainingCount > 0 {
		require.Error(t, err)
		require.Contains(t, string(output), "shard files")
	}
	knownbug.ExpectFailure(t, "F138", knownbug.CheckMaximum("samples of the deleted object on "+name, remainingCount, 0))
}

func TestNodeWithUnservedShardsOfAnEarlierClusterIsRefused(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, _ := c.putObjectsOnGateway()
	c.initializeAgain("1h", name)
	// The first release wrote no such file, which makes a node refuse the sweeps of another root.
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(name, ""), "root-lineage.json")))
	node := c.nodes[name]
	node.Seeds = c.listAddresses(c.metadataNames)
	require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), node))
	require.NoError(t, config.IssueCredentials(c.directory, []config.Server{node}))
	c.startNodes(name)
	waitUntil(t, "the gateway is refused", func() bool {
		log := c.readLog(name)
		require.NotContains(t, log, "registered with the cluster")
		return strings.Contains(log, "before the latest init")
	})
}
