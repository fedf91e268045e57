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

func TestServerThatMissedARestoreStopsAfterLateAnswersOfItsWitnesses(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	backupDirectory, restored, former := filepath.Join(t.TempDir(), "backup"), c.metadataNames[0], c.metadataNames[1]
	c.waitUntilRootFilesList([]string{former}, c.storageNames)
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(slices.Concat(c.metadataNames, c.gatewayNames)...)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(restored, ""), "metadata")))
	node := c.nodes[restored]
	node.Seeds = []string{node.Address}
	require.NoError(t, config.WriteFile(c.getPath(restored, ".yaml"), node))
	c.setAdminSeeds(restored)
	c.startNodes(restored)
	c.runAdminCommand("metadata", "restore", backupDirectory, "--risk-losing-writes")
	c.waitForStatus("the restored root has probed the storage nodes", func(status admin.Status) bool { return len(status.Problems) == 0 })
	c.killNodes(restored)

	c.sendSignal(syscall.SIGSTOP, c.storageNames...)
	c.startNodes(former)
	waitUntil(t, "the server runs without its witnesses", func() bool { return strings.Contains(c.readLog(former), "witnesses answer") })
	c.sendSignal(syscall.SIGCONT, c.storageNames...)
	waitUntil(t, "the server exits", func() bool {
		return strings.Contains(c.readLog(former), "are of restore epoch 0, and the cluster is in epoch 1")
	})
}

// The nodes that do not answer could be running behind a partition.
func TestRestoreRefusesToLeaveAFormerClusterThatCouldServe(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	backupDirectory, restored := filepath.Join(t.TempDir(), "backup"), c.metadataNames[0]
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(slices.Concat(c.metadataNames, c.gatewayNames, c.storageNames[:4])...)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(restored, ""), "metadata")))
	c.setAdminSeeds(restored)
	c.startNodes(restored)

	arguments := []string{"metadata", "restore", backupDirectory, "--max-missing-nodes", "4"}
	requireFailure(t, c.newAdminCommand(arguments...), "--risk-losing-writes")
	c.runAdminCommand(append(arguments, "--risk-losing-writes")...)
}
