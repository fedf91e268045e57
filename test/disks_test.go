package test

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
)

// setRoles applies to the next start of node name.
func (c *roleCluster) setRoles(name string, roles ...config.Role) {
	node := c.nodes[name]
	node.Roles, node.Seeds = roles, c.listAddresses(c.metadataNames)
	require.NoError(c.t, config.IssueCredentials(c.directory, []config.Server{node}))
	require.NoError(c.t, config.WriteFile(c.getPath(name, ".yaml"), node))
}

func (c *roleCluster) restartWithRoles(name string, roles ...config.Role) {
	c.killNodes(name)
	c.setRoles(name, roles...)
	c.startNodes(name)
	c.waitUntilRegistered(name)
}

func (c *roleCluster) requireRefusedStart(name, expectedMessage string) {
	c.t.Helper()
	requireFailure(c.t, c.newNodeCommand("server", name), expectedMessage)
}

// deleteAllExceptShards leaves only the shard directory in the directory of the stopped node name.
func (c *roleCluster) deleteAllExceptShards(name string) {
	entries, err := os.ReadDir(c.getPath(name, ""))
	require.NoError(c.t, err)
	for _, entry := range entries {
		if entry.Name() != config.ShardSubdirectory {
			require.NoError(c.t, os.RemoveAll(filepath.Join(c.getPath(name, ""), entry.Name())))
		}
	}
}

func (c *roleCluster) listShardFiles(name string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getPath(name, ""), config.ShardSubdirectory, "*.v*"))
	require.NoError(c.t, err)
	return paths
}

// putObjectsOnGateway gives a gateway the storage role, and writes objects that have shards on it.
func (c *roleCluster) putObjectsOnGateway() (name string, objects []workload.Object) {
	name = c.gatewayNames[1]
	objects = workload.NewObjects("large/", []int64{12 * mebibyte, 12 * mebibyte, 12 * mebibyte})
	c.restartWithRoles(name, config.RoleGateway, config.RoleStorage)
	c.retryWhileUnavailable(func() error { return c.client.PutObjects(c.t.Context(), objects) })
	require.NotEmpty(c.t, c.listShardFiles(name))
	return name, objects
}

func TestOnlyADrainedNodeStartsWithoutItsStorageRole(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, objects := c.putObjectsOnGateway()
	objects = append(objects, c.putObjects("small/", 1)...)
	c.killNodes(name)
	c.setRoles(name, config.RoleGateway)
	c.requireRefusedStart(name, "has shard files but not the storage role")
	directory, unmountedDirectory := c.getPath(name, "/shards"), c.getPath(name, ".unmounted")
	require.NoError(t, os.Rename(directory, unmountedDirectory))
	c.requireRefusedStart(name, "the superblock is missing")
	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Rename(unmountedDirectory, directory))

	c.setRoles(name, config.RoleGateway, config.RoleStorage)
	c.startNodes(name)
	c.waitUntilUp(name)
	c.runAdminCommand("node", "drain", name, "--wait")
	c.runAdminCommand("gc", "--wait")
	c.restartWithRoles(name, config.RoleGateway)
	require.Empty(t, listFiles(t, directory))
	require.Empty(t, listFiles(t, c.getPath(name, "/journal")))
	c.runAdminCommand("node", "drain", "--cancel", name)
	c.runAdminCommand("wait", "healthy")
	c.runAdminCommand("gc", "--wait")
	c.killNodes(c.storageNames[:3]...)
	require.NoError(t, c.client.VerifyObjects(t.Context(), objects))
}

func TestNodeWithOnlyShardsOfThisClusterRejoinsUnderItsName(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, objects := c.putObjectsOnGateway()
	c.killNodes(name)
	c.deleteAllExceptShards(name)
	expectedFiles := c.listShardFiles(name)
	c.requireRefusedStart(name, "restripe format")
	requireSuccess(t, c.newNodeCommand("format", name))
	c.startNodes(name)
	c.waitUntilRegistered(name)
	c.runAdminCommand("wait", "healthy")
	require.Equal(t, expectedFiles, c.listShardFiles(name), "no shard needs a rebuild")
	c.runAdminCommand("gc", "--wait")
	require.NoError(t, c.client.VerifyObjects(t.Context(), objects))
}

func TestShardsOfAnEarlierClusterAreNeverAdmitted(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	lateName, _ := c.putObjectsOnGateway()
	holders := slices.DeleteFunc(slices.Clone(c.storageNames), func(name string) bool {
		return len(c.listShardFiles(name)) == 0
	})
	wholeName, shardsOnlyName, seed := holders[0], holders[1], c.metadataNames[0]
	c.killAllNodes()
	expectedFiles := map[string][]string{}
	for _, name := range []string{lateName, wholeName, shardsOnlyName} {
		expectedFiles[name] = c.listShardFiles(name)
	}
	c.deleteAllExceptShards(shardsOnlyName)
	requireSuccess(t, c.newNodeCommand("format", shardsOnlyName))
	// The first release wrote no such file, which makes a node refuse the sweeps of another root.
	require.NoError(t, os.RemoveAll(c.getPath(wholeName, "/root-lineage.json")))

	t.Log("a seed has them at init")
	c.deleteAllExceptShards(seed)
	require.NoError(t, os.Rename(c.getPath(lateName, "/shards"), c.getPath(seed, "/shards")))
	c.setRoles(seed, config.RoleMetadata, config.RoleStorage)
	c.requireRefusedStart(seed, "the superblock is missing")
	requireSuccess(t, c.newNodeCommand("format", seed))
	c.startNodes(seed)
	require.Error(t, c.newAdminCommand("init", "--tablets", "1", "--timeout", "3s").Run())
	require.NotContains(t, c.readLog(seed), "registered with the cluster")
	c.killNodes(seed)
	c.setRoles(seed, config.RoleMetadata)
	c.requireRefusedStart(seed, "has shard files but not the storage role")
	require.NoError(t, os.Rename(c.getPath(seed, "/shards"), c.getPath(lateName, ".unmounted")))

	t.Log("they are mounted under a node of the new cluster")
	c.setRoles(lateName, config.RoleGateway)
	c.initializeAgain("1h", wholeName, shardsOnlyName)
	c.killNodes(lateName)
	require.NoError(t, os.Rename(c.getPath(lateName, ".unmounted"), c.getPath(lateName, "/shards")))
	c.startNodes(lateName)
	c.waitUntilRegistered(lateName)
	c.runAdminCommand("gc", "--wait")
	c.killNodes(lateName)
	c.setRoles(lateName, config.RoleGateway, config.RoleStorage)
	c.requireRefusedStart(lateName, "the superblock is that of another node")
	requireFailure(t, c.newNodeCommand("format", lateName), "the superblock is that of another node")

	t.Log("their nodes register, before and after a restore that reaches them")
	requireRefusedRegistrations := func() {
		c.startNodes(wholeName, shardsOnlyName)
		for _, name := range []string{wholeName, shardsOnlyName} {
			waitUntil(t, "node "+name+" is refused", func() bool {
				log := c.readLog(name)
				require.NotContains(t, log, "registered with the cluster")
				return strings.Contains(log, "before the latest init")
			})
		}
	}
	requireRefusedRegistrations()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(seed)
	require.NoError(t, os.RemoveAll(c.getPath(seed, "/metadata")))
	c.startNodes(seed)
	c.runAdminCommand("metadata", "restore", backupDirectory)
	c.killNodes(wholeName, shardsOnlyName)
	requireRefusedRegistrations()
	c.runAdminCommand("metadata", "release-quarantine", "--delete-newer-data")
	c.runAdminCommand("gc", "--wait")
	for name, expected := range expectedFiles {
		require.Equal(t, expected, c.listShardFiles(name))
	}
}

func TestJournalOnFlashIsAdoptedAndReplaced(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	objects := c.putObjects("before/", 1)
	names := c.storageNames[:3]
	c.killNodes(names...)
	for _, name := range names {
		node := c.nodes[name]
		node.JournalDirectory = c.getPath(name, ".flash")
		c.nodes[name] = node
		c.setRoles(name, config.RoleStorage)
		c.requireRefusedStart(name, "the journal has not been moved")
		require.NoError(t, os.Rename(c.getPath(name, "/journal"), node.JournalDirectory))
	}
	c.startNodes(names...)
	c.runAdminCommand("wait", "healthy")
	objects = append(objects, c.putObjects("after/", 1)...)

	c.killNodes(names...)
	for _, name := range names {
		require.NoError(t, os.RemoveAll(c.nodes[name].JournalDirectory))
		c.requireRefusedStart(name, "the superblock is missing")
		output, err := c.newNodeCommand("format", name).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	c.startNodes(names...)
	c.runAdminCommand("wait", "healthy")
	c.killNodes(c.storageNames[3:6]...)
	require.NoError(t, c.client.VerifyObjects(t.Context(), objects))
}

// F802.
func TestReplacedDiskBesideAJournalOnFlashCountsAsAFailure(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name := c.storageNames[0]
	getFailureCount := func() int {
		return decodeJSON[waveadmin.AdviceReport](t, c.runAdminCommand("cohort", "list", "--json")).Cohorts[0].Own.FailureCount
	}
	c.killNodes(name)
	node := c.nodes[name]
	node.JournalDirectory = c.getPath(name, ".flash")
	c.nodes[name] = node
	c.setRoles(name, config.RoleStorage)
	require.NoError(t, os.Rename(c.getPath(name, "/journal"), node.JournalDirectory))
	c.startNodes(name)
	c.waitUntilUp(name)
	c.runAdminCommand("wait", "healthy")
	require.Zero(t, getFailureCount())

	// The root observes the disks once per second, and counts no replacement before its first observation of a node.
	for replacementCount := 0; getFailureCount() == 0; replacementCount++ {
		require.Less(t, replacementCount, 20, "the cohort has counted no replacement")
		c.killNodes(name)
		require.NoError(t, os.RemoveAll(node.Directory))
		require.NoError(t, os.Mkdir(node.Directory, 0o700))
		requireSuccess(t, c.newNodeCommand("format", name))
		c.startNodes(name)
		c.waitUntilRegistered(name)
		time.Sleep(time.Second)
	}
}

func TestCopiedDirectoryReplacesOnlyAStoppedNode(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	objects := c.putObjects("early/", 1)
	basePort := int(netip.MustParseAddrPort(c.nodes[c.metadataNames[0]].Address).Port())
	for index, name := range []string{c.storageNames[0], c.metadataNames[0]} {
		c.copyDisks(name)
		objects = append(objects, c.putObjects(name+"/", 1)...)
		copied, copyName := c.nodes[name], name+"-copy"
		copied.Seeds, copied.Directory = c.listAddresses(c.metadataNames), c.getPath(name, ".copy")
		copied.Address = fmt.Sprint("127.0.0.1:", basePort+reservedPortCount-1-index)
		require.NoError(t, config.WriteFile(c.getPath(copyName, ".yaml"), copied))
		waitForAddress := func(address string) {
			c.waitForStatus("a healthy cluster has a node at "+address, func(status statusadmin.Status) bool {
				return status.IsHealthy && slices.ContainsFunc(status.Nodes, func(node statusadmin.NodeStatus) bool {
					return node.Address == address
				})
			})
		}

		_, stderr, err := captureOutput(newCommand(t, nil, executable, "server",
			"--config", c.getPath(copyName, ".yaml")))
		var exit *exec.ExitError
		require.ErrorAs(t, err, &exit)
		require.Equal(t, 3, exit.ExitCode(), stderr)
		require.Contains(t, stderr, "runs at "+c.nodes[name].Address+" with this directory's node ID")
		waitForAddress(c.nodes[name].Address)

		c.killNodes(name)
		c.nodes[name] = copied
		require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), copied))
		c.startNodes(name)
		waitForAddress(copied.Address)
		c.verifyObjects(objects)
	}
}
