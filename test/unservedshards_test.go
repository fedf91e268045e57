package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestRebuiltShardsLeaveANodeWithoutItsStorageRole(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name := c.gatewayNames[1]
	listFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(c.getPath(name, ""), config.ShardSubdirectory, "*.v*"))
		require.NoError(t, err)
		return paths
	}
	c.restartWithRoles(name, config.RoleGateway, config.RoleStorage)
	objects := workload.NewObjects("large/", []int64{12 * mebibyte, 12 * mebibyte, 12 * mebibyte})
	c.retryWhileUnavailable(func() error { return c.client.PutObjects(t.Context(), objects) })
	require.NotEmpty(t, listFiles())

	c.restartWithRoles(name, config.RoleGateway)
	c.runAdminCommand("wait", "healthy")
	waitUntil(t, "a collection succeeds", func() bool { return c.newAdminCommand("gc", "--wait").Run() == nil })
	require.Empty(t, listFiles())
	c.killNodes(c.storageNames[:3]...)
	require.NoError(t, c.client.VerifyObjects(t.Context(), objects))
}
