package crash

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// startClusterWithHostSizes has one rack at 12+3, and returns the storage nodes of each host.
func startClusterWithHostSizes(t *testing.T, nodeCounts ...int) (c *testCluster, hosts [][]*testNode) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.rackCount, options.storageNodeCount = 1, 0
	for _, nodeCount := range nodeCounts {
		options.storageNodeCount += nodeCount
	}
	c = newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	remaining := slices.Clone(c.storageNodes)
	for hostIndex, nodeCount := range nodeCounts {
		hosts, remaining = append(hosts, remaining[:nodeCount]), remaining[nodeCount:]
		for _, node := range hosts[hostIndex] {
			c.setHost(node, hostIndex)
		}
	}
	c.initializeCluster(adminSettings, c.listNodes())
	return c, hosts
}

func (c *testCluster) requireHostToleranceAfterRelease(hosts [][]*testNode, objects []workload.Object) {
	c.waitUntilHealthy()
	require.NoError(c.t, c.admin.Scrub(c.ctx, true))
	require.NoError(c.t, c.admin.ReleaseQuarantine(c.ctx))
	c.waitForSweeps()
	for hostIndex, nodes := range hosts {
		c.waitUntilHealthy()
		c.stopNodes(nodes...)
		require.NoError(c.t, c.s3.VerifyObjects(c.ctx, objects), "without host %d", hostIndex)
		c.startNodes(nodes...)
	}
}

// Without one of the small hosts, 12+3 has 6 chunks on the large one, which it survives only with every parity of the split.
func TestRestoreKeepsTheHostToleranceOfALaterSplit(t *testing.T) {
	for name, hiddenSlotCount := range map[string]int{"all parity": 0, "partial parity": 1, "no parity": 3} {
		t.Run(name, func(t *testing.T) {
			c, hosts := startClusterWithHostSizes(t, 3, 3, 3, 3, 6)
			objects := c.putObjects("large/", []int64{rowSize})
			c.finishConversion(c.startConversion(wideProfile), wideProfile)
			directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
			c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
			row, holders := c.locateRowHolders(objects[0])
			parityNodes := holders[wideProfile.DataCount:]
			removedIndex := slices.IndexFunc(hosts, func(nodes []*testNode) bool {
				return !slices.ContainsFunc(parityNodes, func(node *testNode) bool { return slices.Contains(nodes, node) })
			})
			removed := hosts[removedIndex]
			c.stopNodes(removed...)

			c.wipeMetadata()
			c.removeShardFiles(parityNodes[:hiddenSlotCount], func(name string) bool {
				_, isEarlier := earlierFiles[name]
				return !isEarlier && strings.HasPrefix(name, row.Volume+"-")
			})
			c.restoreWithMissingNodes(directory, len(removed))
			settings := c.settings
			settings.RepairDelay = 0
			require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
			for _, node := range removed {
				c.waitUntilLost(node)
			}
			require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
			c.requireHostToleranceAfterRelease(slices.Delete(hosts, removedIndex, removedIndex+1), objects)
		})
	}
}

func TestRestoreKeepsSplitParityThatFirstGaveHostTolerance(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 4, 4, 4, 4)
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	c.waitUntilHealthy()

	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.requireHostToleranceAfterRelease(hosts, objects)
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
}

// On three hosts, only 6+3 can survive the loss of one.
func TestRestoreRepeatsASplitThatFirstGaveHostTolerance(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 6, 6, 6)
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	row, holders := c.locateRowHolders(objects[0])

	c.wipeMetadata()
	c.removeShardFiles(holders[len(holders)-1:], func(name string) bool {
		_, isEarlier := earlierFiles[name]
		return !isEarlier && strings.HasPrefix(name, row.Volume+"-")
	})
	c.restoreMetadata(directory)
	c.requireFailureDomain(placement.HostDomain)
	c.requireHostToleranceAfterRelease(hosts, objects)
}
