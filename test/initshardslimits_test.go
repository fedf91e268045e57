package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/config"
)

func TestEarlierShardsThatAreMountedAfterTheRegistrationAreNotSwept(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, objects := c.putObjectsOnGateway()
	c.restartWithRoles(name, config.RoleGateway)
	c.killAllNodes()
	earlierFiles := c.listShardFiles(name)
	directory, unmountedDirectory := filepath.Join(c.getPath(name, ""), config.ShardSubdirectory), c.getPath(name, ".unmounted")
	require.NoError(t, os.Rename(directory, unmountedDirectory))
	c.initializeAgain("1h")
	c.waitUntilUp(c.listNames()...)

	// The new cluster sweeps only the volume IDs that it has reused. Each object has at most one volume, and each restart opens another.
	gateway := c.gatewayNames[0]
	c.client = newBucketClient(t, []string{"http://" + c.nodes[gateway].S3Address}, roleAccessKey, roleSecretKey)
	for index := range objects {
		c.restartWithRoles(gateway, config.RoleGateway)
		c.retryWhileUnavailable(func() error { return c.client.PutObjects(t.Context(), objects[index:index+1]) })
	}

	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(unmountedDirectory, directory))
	c.restartWithRoles(name, config.RoleGateway, config.RoleStorage)
	c.runAdminCommand("gc", "--wait")
	remainingFiles := slices.DeleteFunc(c.listShardFiles(name), func(path string) bool { return !slices.Contains(earlierFiles, path) })
	knownbug.ExpectFailure(t, "F254", knownbug.CheckMinimum("remaining shard files", len(remainingFiles), len(earlierFiles)))
}
