package crash

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
)

func TestSweepKeepsCopyOfAShardThatItsListedNodeLacks(t *testing.T) {
	for description, hasEmptyOriginal := range map[string]bool{"absent original": false, "empty original": true} {
		t.Run(description, func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
			_, volume, _ := c.putSealedRow()
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			c.waitUntilHealthy()
			nodes := c.listSlotNodes(volume, 0, 1)
			createFile := func(node *testNode, slot int) {
				directory, err := node.shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(node, volume, volume.Shards[slot])))
				require.NoError(t, err)
				file, err := directory.OpenFile(getFileName(volume, volume.Shards[slot]), shardstore.OpenOrCreate)
				require.NoError(t, err)
				require.NoError(t, errors.Join(file.Close(), directory.Close()))
			}
			// The nodes do not restart, so the map and the record still report both shards as healthy.
			for slot, node := range nodes {
				c.removeShardFile(volume, slot)
				if hasEmptyOriginal {
					createFile(node, slot)
				}
				createFile(nodes[1-slot], slot)
			}
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			for slot := range nodes {
				require.Contains(t, nodes[1-slot].shardDisk.ListFileStates(), getFileName(volume, volume.Shards[slot]))
			}
		})
	}
}
