package test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
)

// collectAbandonedRows runs a collection if the shard files have blocks that no volume records. A gateway leaves such blocks when
// a node lags by 500 ms and it writes the row to another volume, and the next seal punches them. Otherwise the volumes stay open.
func (cluster *testCluster) collectAbandonedRows() {
	cluster.t.Helper()
	fileBytes := countStoredBlocks(cluster.t, listShardFiles(cluster.t, cluster.readManifest().Nodes...)) * shard.BlockSize
	if excessBytes := fileBytes - cluster.getStatus().StoredBytes; excessBytes > 0 {
		cluster.t.Logf("collecting %d bytes of abandoned rows", excessBytes)
		cluster.runAdminCommand("gc", "--wait", "--no-pack")
	}
}

func TestCountStoredBlocksAcceptsDeletedAndPartlyWrittenFiles(t *testing.T) {
	directory := t.TempDir()
	partialPath := filepath.Join(directory, "partial")
	// The file holds two entries of 16 bytes, and no block yet.
	require.NoError(t, os.WriteFile(partialPath, bytes.Repeat([]byte{1}, 32), 0o600))
	require.EqualValues(t, 2, countStoredBlocks(t, []regularFile{{path: filepath.Join(directory, "deleted")}, {path: partialPath}}))
}
