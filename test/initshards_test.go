package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
)

// startSeedWithEarlierShards runs only the seed, whose directory has nothing but the shard files of an earlier cluster.
func startSeedWithEarlierShards(t *testing.T, roles ...config.Role) *roleCluster {
	c := startRoleCluster(t, 1, "1h")
	holder, _ := c.putObjectsOnGateway()
	c.killAllNodes()
	seed := c.nodes[c.metadataNames[0]]
	seed.Roles, seed.Seeds = roles, c.listAddresses(c.metadataNames)
	require.NoError(t, config.IssueCredentials(c.directory, []config.Server{seed}))
	require.NoError(t, config.WriteFile(c.getPath(seed.Name, ".yaml"), seed))
	directory := c.getPath(seed.Name, "")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.Rename(filepath.Join(c.getPath(holder, ""), config.ShardSubdirectory), filepath.Join(directory, config.ShardSubdirectory)))
	c.startNodes(seed.Name)
	return c
}

func (c *roleCluster) requireInitRefusesEarlierShards() {
	c.t.Helper()
	_, stderr, err := captureOutput(c.newAdminCommand("init", "--tablets", "1"))
	require.Error(c.t, err)
	require.Contains(c.t, stderr, "has the shard files of an earlier cluster")
}

// deleteAllExceptShards leaves only the shard files in the directory of the stopped node name.
func (c *roleCluster) deleteAllExceptShards(name string) {
	entries, err := os.ReadDir(c.getPath(name, ""))
	require.NoError(c.t, err)
	for _, entry := range entries {
		if entry.Name() != config.ShardSubdirectory {
			require.NoError(c.t, os.RemoveAll(filepath.Join(c.getPath(name, ""), entry.Name())))
		}
	}
}

func TestInitRefusesASeedWithUnservedShards(t *testing.T) {
	startSeedWithEarlierShards(t, config.RoleMetadata).requireInitRefusesEarlierShards()
}

func TestInitRefusesAStorageSeedWithEarlierShards(t *testing.T) {
	c := startSeedWithEarlierShards(t, config.RoleMetadata, config.RoleStorage)
	seed := c.metadataNames[0]
	c.requireInitRefusesEarlierShards()

	// The second start finds the identity file of the first.
	c.killNodes(seed)
	c.startNodes(seed)
	c.requireInitRefusesEarlierShards()

	c.killNodes(seed)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(seed, ""), config.ShardSubdirectory)))
	c.startNodes(seed)
	c.runAdminCommand("init", "--tablets", "1")
}

func TestNodeWithOnlyShardsOfAnEarlierClusterIsRefused(t *testing.T) {
	for description, roles := range map[string][]config.Role{
		"with the storage role": {config.RoleGateway, config.RoleStorage}, "without the storage role": {config.RoleGateway},
	} {
		t.Run(description, func(t *testing.T) {
			c := startRoleCluster(t, 1, "1h")
			name, _ := c.putObjectsOnGateway()
			c.initializeAgain("1h", name)
			c.deleteAllExceptShards(name)
			expectedFiles, node := c.listShardFiles(name), c.nodes[name]
			node.Roles, node.Seeds = roles, c.listAddresses(c.metadataNames)
			require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), node))
			require.NoError(t, config.IssueCredentials(c.directory, []config.Server{node}))
			c.startNodes(name)
			waitUntil(t, "the node is refused", func() bool {
				log := c.readLog(name)
				require.NotContains(t, log, "registered with the cluster")
				return strings.Contains(log, "may be from before the latest init")
			})
			c.runAdminCommand("gc", "--wait")
			require.Equal(t, expectedFiles, c.listShardFiles(name))
		})
	}
}

func TestNodeWithOnlyShardsOfThisClusterRejoinsUnderItsName(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, objects := c.putObjectsOnGateway()
	c.killNodes(name)
	c.deleteAllExceptShards(name)
	c.startNodes(name)
	c.waitUntilRegistered(name)
	c.runAdminCommand("wait", "healthy")
	c.runAdminCommand("gc", "--wait")
	require.NoError(t, c.client.VerifyObjects(t.Context(), objects))
}
