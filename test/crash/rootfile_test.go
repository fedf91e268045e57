package crash

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

func TestNodesReplaceTheirCorruptRootRecords(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects, nodes := c.putObjects("large/", []int64{rowSize}), []*testNode{c.metadataNodes[1], c.storageNodes[0]}
	c.stopNodes(nodes...)
	for _, node := range nodes {
		path := filepath.Join(node.settings.Directory, "root-record")
		file, err := node.metadataDisk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		node.startServer()
		c.waitUntil("the node rewrites its truncated file", func() string {
			require.False(t, node.hasExited())
			if info, err := node.metadataDisk.Stat(path); err != nil || info.Size() == 0 {
				return "no record"
			}
			return ""
		})
	}
	c.waitUntilReady(nodes)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
