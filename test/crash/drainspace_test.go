package crash

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

// Every 12+3 volume has a slot on 15 nodes, so only the spare can take the drained shards, however much space the others have.
func TestDrainIsRefusedUnlessAllVolumesTogetherFitOnTheirTargets(t *testing.T) {
	markParallel(t)
	for _, tabletCount := range []int{1, 4} {
		t.Run(fmt.Sprint(tabletCount, " tablets"), func(t *testing.T) {
			options := newClusterOptions(erasure.Nested, wideProfile)
			options.storageNodeCount, options.rackCount, options.reservedBytes, options.settings.TabletCount = 16, 16, reservedBytes, tabletCount
			c := startCluster(t, options)
			drained, spare := c.storageNodes[0], c.storageNodes[15]
			c.drainNodes(spare)
			for round := range 4 {
				c.putObjects(fmt.Sprintf("round-%d/", round), slices.Repeat([]int64{rowSize}, 32))
				require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			}
			c.finishConversion(c.startConversion(wideProfile), wideProfile)
			_, err := c.admin.CancelDrain(c.ctx, selectNodes(spare))
			require.NoError(t, err)
			storedBytes := drained.sumAllocatedBytes()

			c.limitFreeSpace(storedBytes*6/10, spare)
			require.ErrorContains(t, c.admin.StartDrain(c.ctx, selectNodes(drained), false), "too few other nodes with free space")

			c.limitFreeSpace(storedBytes*3/2, spare)
			c.drainNodes(drained)
		})
	}
}
