package crash

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

// On three hosts, 12+3 has at least 5 chunks on one of them, whichever slots the volume has.
func TestRestoreWithoutSplitParityRepeatsASplitThatFirstGaveTolerance(t *testing.T) {
	const hostCount = 3
	for domain, rackCount := range map[string]int{"host": 1, "rack": hostCount} {
		t.Run(domain, func(t *testing.T) {
			options := newClusterOptions(erasure.Nested, wideProfile)
			options.rackCount, options.storageNodeCount = rackCount, 18
			c := newTestCluster(t, options)
			adminSettings := c.createNodes(options)
			t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
			for index, node := range c.storageNodes {
				node.settings.Rack = fmt.Sprint(index % rackCount)
				c.setHost(node, index%hostCount)
			}
			c.initializeCluster(adminSettings, c.listNodes())
			objects := c.putObjects("large/", []int64{rowSize})
			c.finishConversion(c.startConversion(wideProfile), wideProfile)
			directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
			c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
			row, holders := c.locateRowHolders(objects[0])

			c.wipeMetadata()
			c.removeShardFiles(holders[wideProfile.DataCount:], func(name string) bool {
				_, isEarlier := earlierFiles[name]
				return !isEarlier && strings.HasPrefix(name, row.Volume+"-")
			})
			c.restoreMetadata(directory)
			require.NoError(t, c.admin.Scrub(c.ctx, true))
			status := c.waitUntilHealthy()
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			require.Zero(t, status.LogicalBytesByProfile[wideProfile.String()])
		})
	}
}
