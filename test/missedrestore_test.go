package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/config"
)

// Seven servers miss a restore onto the eighth: first in a pause, and then they start again with their replicas.
func TestServersThatMissedARestoreStop(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	objects, backupDirectory := c.putObjects("objects/", 1), filepath.Join(t.TempDir(), "backup")
	c.runAdminCommand("metadata", "backup", backupDirectory)
	restored, former := slices.Concat(c.metadataNames[:1], c.gatewayNames), c.metadataNames[1:]
	c.killNodes(restored...)
	c.waitForStatus("the other servers lead", func(status admin.Status) bool {
		return !slices.ContainsFunc(status.Tablets, func(entry admin.TabletStatus) bool { return !slices.Contains(former, entry.Leader) })
	})
	c.sendSignal(syscall.SIGSTOP, former...)
	for _, name := range restored {
		node := c.nodes[name]
		node.Seeds = c.listAddresses(restored[:1])
		require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), node))
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, "metadata")))
	}
	c.setAdminSeeds(restored[0])
	c.startNodes(restored...)
	c.runAdminCommand("metadata", "restore", backupDirectory)

	c.sendSignal(syscall.SIGCONT, former...)
	for _, name := range former {
		waitUntil(t, name+" exits", func() bool {
			return strings.Contains(c.readLog(name), "restripe: the cluster's metadata has been restored")
		})
	}
	c.killNodes(former...)

	// Only the storage nodes can now tell them.
	c.killNodes(restored...)
	for _, name := range former {
		requireFailure(t, newCommand(t, nil, executable, "server", "--config", c.getPath(name, ".yaml")), "are of restore epoch 0, and the cluster is in epoch 1")
	}
	c.startNodes(restored...)
	waitUntil(t, "the restored cluster serves", func() bool { return c.client.VerifyObjects(t.Context(), objects) == nil })
}
