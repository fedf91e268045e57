package crash

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

// startLargeRackCluster puts 9 of the 15 storage nodes into rack 2.
func startLargeRackCluster(t *testing.T) *testCluster {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	for index, node := range c.storageNodes {
		node.settings.Rack = []string{"0", "1", "2"}[min(index/3, 2)]
	}
	c.initializeCluster(adminSettings, c.listNodes())
	return c
}

func TestRestartedGatewayServesWithoutLinksToMostNodes(t *testing.T) {
	c := startLargeRackCluster(t)
	objects := c.putObjects("objects/", []int64{rowSize})
	gateway := c.metadataNodes[0]
	restartGateway := func(unreachableNodes []*testNode) {
		c.stopNodes(gateway)
		gateway.refusedAddresses = nil
		for _, node := range unreachableNodes {
			gateway.refusedAddresses = append(gateway.refusedAddresses, node.settings.Address)
		}
		c.startNodes(gateway)
	}
	restartGateway(c.listRackNodes("2"))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))

	restartGateway(c.storageNodes[4:])
	require.ErrorContains(t, c.s3.VerifyObjects(c.ctx, objects), "which cannot decode all volumes")
}

func TestGatewayServesWithoutARackThatHasMostNodes(t *testing.T) {
	c := startLargeRackCluster(t)
	objects := c.putObjects("objects/", []int64{rowSize})
	gateway := c.metadataNodes[0]
	// The gateway's first request may find a map that still lists the rack as up.
	c.stopNodes(gateway)
	c.startNodes(gateway)
	c.stopNodes(c.listRackNodes("2")...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	c.waitUntil("the map lists the rack as down", func() string {
		if nodes := c.syncMap().ListNodes(cluster.Node.IsUpStorage); len(nodes) > 6 {
			return fmt.Sprint(len(nodes), " storage nodes are up")
		}
		return ""
	})
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
