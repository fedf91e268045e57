package crash

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

// newSparelessOptions returns as many storage nodes as a write needs, so the root can exclude no end of a broken link.
func newSparelessOptions() clusterOptions {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.rackCount = narrowProfile.GetWidth(), narrowProfile.GetWidth()
	return options
}

func TestBlockIsDecodedAlthoughItsFirstTargetHasABrokenLink(t *testing.T) {
	const checksumEntrySize = 16
	for name, scenario := range map[string]struct {
		unreachableSlot int
		lacksChecksum   bool
	}{
		"to a target":                {2, false},
		"to a source":                {4, false},
		"in a row without checksums": {2, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, newSparelessOptions())
			objects, volume, block := c.putSealedRow()
			if node := c.listSlotNodes(volume, 1)[0]; scenario.lacksChecksum {
				require.NoError(t, node.shardDisk.CorruptByte(getShardFilePath(node, volume, volume.Shards[1]), block*checksumEntrySize))
			}
			for slot := range 4 {
				c.corruptDataBlock(volume, slot, block)
			}
			require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "1 block cannot be decoded")
			if scenario.lacksChecksum {
				// A read by the digest would also use the other corrupt chunks.
				for _, slot := range []int{0, 2, 3} {
					c.removeShardFile(volume, slot)
				}
			}

			nodes := c.listSlotNodes(c.getVolume(volume.ID), 0, scenario.unreachableSlot)
			c.stopNodes(nodes[0])
			nodes[0].refusedAddresses = []string{nodes[1].settings.Address}
			c.startNodes(nodes[0])
			// A second inversion restores the byte in the retiring shard.
			c.corruptDataBlock(volume, 1, block)
			require.NoError(t, c.admin.Scrub(c.ctx, false))
			c.waitUntil("the block is decoded", func() string {
				if blocks := c.getVolume(volume.ID).UndecodableBlocks; len(blocks) > 0 {
					return fmt.Sprint("undecodable blocks ", blocks)
				}
				return ""
			})
			c.waitUntilHealthy()
			c.stopNodes(c.listSlotNodes(volume, 4, 5, 12)...)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
		})
	}
}
