package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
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

func TestInitRefusesASeedWithUnservedShards(t *testing.T) {
	c := startSeedWithEarlierShards(t, config.RoleMetadata)
	_, stderr, err := captureOutput(c.newAdminCommand("init", "--tablets", "1"))
	require.Error(t, err)
	require.Contains(t, stderr, "has the shard files of an earlier cluster")
}

func TestInitRefusesAStorageSeedWithEarlierShards(t *testing.T) {
	c := startSeedWithEarlierShards(t, config.RoleMetadata, config.RoleStorage)
	var violation error
	if c.newAdminCommand("init", "--tablets", "1").Run() == nil {
		violation = errors.New("init has accepted a seed whose volume IDs the new cluster reuses")
	}
	knownbug.ExpectFailure(t, "F254", violation)
}
