package crash

import (
	"testing"

	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// 6+3 needs 3 nodes on each of 3 hosts, which neither the backup lists nor the restore reaches.
func TestRestoreRepeatsASplitWhileANodeOfAnAddedHostIsDown(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.rackCount, options.storageNodeCount = 1, 19
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	allNodes := c.storageNodes
	hosts := [][]*testNode{allNodes[:8], allNodes[8:16], allNodes[16:]}
	for hostIndex, nodes := range hosts {
		for _, node := range nodes {
			c.setHost(node, hostIndex)
		}
	}
	c.storageNodes = allNodes[:16]
	c.initializeCluster(adminSettings, c.listNodes())
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()

	c.storageNodes = allNodes
	c.startNodes(hosts[2]...)
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	c.waitUntilHealthy()

	c.wipeMetadata()
	c.stopNodes(hosts[2][0])
	c.restoreMetadata(directory)
	c.startNodes(hosts[2][0])
	c.requireFailureDomain(placement.HostDomain)
	c.requireHostToleranceAfterRelease(hosts, objects)
}
