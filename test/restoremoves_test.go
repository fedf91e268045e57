package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/server"
)

// The extents in a backup of the first release have no digests, and its tablets have no members table.
func TestRestoreOfFirstReleaseBackupAfterMoves(t *testing.T) {
	acquireClusterSlot(t)
	stored, cluster := readArchive[fixture](t, "testdata/cluster-v1.gob.gz"), newFixtureCluster(t)
	cluster.extractFixture(stored)
	cluster.startNodes()
	cluster.waitForNodes()
	cluster.runAdminCommand("convert", "--to", "6+3", "--all", "--wait")
	cluster.runAdminCommand("gc", "--wait")
	packing := cluster.waitForNodes().Packing
	require.Positive(t, min(packing.PackedBytes, packing.CompactedBytes))
	cluster.stopNodes()

	require.NoError(t, os.RemoveAll(filepath.Join(cluster.nodes[0].Directory, server.MetadataSubdirectory)))
	cluster.startNodes()
	report := decodeJSON[backup.RestoreReport](t, cluster.runAdminCommand("metadata", "restore", filepath.Join(cluster.directory, "backup"), "--json"))
	require.Zero(t, report.LostRowCount)
	require.Positive(t, report.MovedExtentCount)
	cluster.waitForNodes()
	require.Equal(t, stored.Versions, cluster.readVersions())

	cluster.runAdminCommand("metadata", "release-quarantine", "--delete-newer-data")
	cluster.runAdminCommand("gc", "--wait")
	cluster.runAdminCommand("scrub", "--wait")
	require.Zero(t, cluster.waitForNodes().Packing.UnpackedBytes)
	require.Equal(t, stored.Versions, cluster.readVersions())
}
