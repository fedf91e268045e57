package crash

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// Each node has an address of its own, so only the declarations show which nodes fail together.
func TestWritesSurviveTheLossOfADeclaredHost(t *testing.T) {
	const nodesPerHost = 4
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.storageNodeCount, options.rackCount = 5*nodesPerHost, 1
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	for index, node := range c.storageNodes {
		c.setHost(node, index)
		node.settings.Host = fmt.Sprint("host", index/nodesPerHost)
	}
	c.initializeCluster(adminSettings, c.listNodes())
	c.requireFailureDomain(placement.HostDomain)

	t.Log("half of the first host's nodes get new addresses")
	renumbered := c.storageNodes[:2]
	c.stopNodes(renumbered...)
	for index, node := range renumbered {
		c.setHost(node, 100+index)
	}
	c.startNodes(renumbered...)
	c.waitUntil("the map has the new addresses", func() string {
		for _, node := range renumbered {
			if record := c.getNodeRecord(node); record.Address != node.settings.Address {
				return record.Address
			}
		}
		return ""
	})
	require.Equal(t, "host0", c.getNodeRecord(renumbered[0]).GetHost())

	// A write is narrower than the policy until the gateway and the tablet see the renumbered nodes as up.
	var objects []workload.Object
	var holders []*testNode
	c.waitUntil("a write has the wide profile", func() string {
		objects = append(objects, c.putObjects(fmt.Sprintf("objects/%d/", len(objects)), []int64{rowSize})...)
		var row admin.RowLocation
		if row, holders = c.locateRowHolders(objects[len(objects)-1]); row.Profile != wideProfile.String() {
			return row.Profile
		}
		return ""
	})
	chunkCounts := map[string]int{}
	for _, node := range holders {
		chunkCounts[node.settings.Host]++
	}
	require.Equal(t, map[string]int{"host0": 3, "host1": 3, "host2": 3, "host3": 3, "host4": 3}, chunkCounts)
	c.stopNodes(c.storageNodes[:nodesPerHost]...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
