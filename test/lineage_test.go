package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/devcluster"
)

// replaceRootMembers replaces count members of the root tablet, one after another.
func (cluster *testCluster) replaceRootMembers(count int) {
	for range count {
		name := cluster.getStatus().Tablets[0].Leader
		cluster.runAdminCommand("node", "drain", name)
		waitUntil(cluster.t, name+" has left the root", func() bool { return !slices.Contains(cluster.getStatus().Tablets[0].Members, name) })
		cluster.runAdminCommand("node", "drain", "--cancel", name)
	}
}

// Every node must accept the deletions of the real cluster, whichever part of the lineage it has missed or forgotten.
func TestLineageRefusesNoLegitimateLeader(t *testing.T) {
	cluster := startCluster(t, "--tablets", "2", "--repair-delay", "1h")
	control, objects := cluster.openProcessControl(), cluster.putObjects("objects/", slices.Repeat([]int64{mebibyte}, 16))
	cluster.runAdminCommand("gc", "--wait")
	backupDirectory, oldDisk := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "disk")
	cluster.runAdminCommand("metadata", "backup", backupDirectory)
	nodes, rootMembers := cluster.readManifest().Nodes, cluster.getStatus().Tablets[0].Members
	absent := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return !slices.Contains(rootMembers, node.Name) })]
	stale := cluster.getManifestNode(rootMembers[0])

	require.NoError(t, control.KillNodes(absent.Name, stale.Name))
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(stale.Directory)))
	require.NoError(t, control.StartNodes(t.Context(), stale.Name))
	cluster.replaceRootMembers(4)
	require.NoError(t, control.KillNodes(stale.Name))
	require.NoError(t, os.RemoveAll(stale.Directory))
	require.NoError(t, os.Rename(oldDisk, stale.Directory))
	cluster.restartNodes([]string{absent.Name, stale.Name})
	cluster.convertAndWait("12+3")
	cluster.runAdminCommand("gc", "--wait")
	require.Empty(t, cluster.getStatus().Warnings)

	// The nodes know tokens that the backup lacks.
	cluster.wipeMetadata()
	cluster.restoreMetadata(backupDirectory)
	cluster.runAdminCommand("metadata", "release-quarantine", "--delete-newer-data")
	cluster.replaceRootMembers(1)
	cluster.verifyObjects(objects)
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects))
	cluster.runAdminCommand("gc", "--wait")
	require.Empty(t, listShardFiles(t, nodes...))
	require.Empty(t, cluster.getStatus().Warnings)
}
