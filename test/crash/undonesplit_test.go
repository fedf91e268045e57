package crash

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// backUpAndSplit returns a backup of one row at 12+3, which it has split afterwards.
func (c *testCluster) backUpAndSplit() (directory string, objects []workload.Object) {
	objects = c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory = c.backUpMetadata()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	return directory, objects
}

func (c *testCluster) requireFailureDomain(expected placement.Domain) {
	c.t.Helper()
	require.Equal(c.t, expected, c.syncMap().FailureDomain)
}

func TestRepeatedSplitForHostsOutlastsASecondRestore(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 6, 6, 6)
	directory, objects := c.backUpAndSplit()
	_, holders := c.locateRowHolders(objects[0])
	parityNode := holders[len(holders)-1]

	c.wipeMetadata()
	c.stopNodes(parityNode)
	c.restoreMetadata(directory)
	c.startNodes(parityNode)
	c.waitUntilHealthy()

	directory = c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.requireFailureDomain(placement.HostDomain)
	c.requireHostToleranceAfterRelease(hosts, objects)
}

func TestDrainFinishesAfterARestoreThatUndoesASplit(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 6, 6, 6)
	directory, objects := c.backUpAndSplit()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()

	_, holders := c.locateRowHolders(objects[0])
	c.drainNodes(holders[0])
	c.requireHostToleranceAfterRelease(hosts, objects)
}

// The 14 nodes that answer cannot hold 12+3, so the restore cannot rule out a split and the removal of a host.
func TestRestoreWithAMissingNodeDoesNotSplitAHostTolerantVolume(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.rackCount, options.storageNodeCount = 3, wideProfile.GetWidth()
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	for index, node := range c.storageNodes {
		node.settings.Rack = fmt.Sprint(index % options.rackCount)
		c.setHost(node, index)
	}
	c.initializeCluster(adminSettings, c.listNodes())
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()
	_, holders := c.locateRowHolders(objects[0])
	parityNode := holders[len(holders)-1]

	c.wipeMetadata()
	c.stopNodes(parityNode)
	c.restoreMetadata(directory)
	c.startNodes(parityNode)
	c.requireFailureDomain(placement.HostDomain)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	status := c.waitUntilHealthy()
	require.Equal(t, map[string]int64{wideProfile.String(): status.LogicalBytes}, status.LogicalBytesByProfile)
}
