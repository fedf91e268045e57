package crash

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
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
		var row dataadmin.RowLocation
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
	for hostNodes := range slices.Chunk(c.storageNodes, nodesPerHost) {
		c.stopNodes(hostNodes...)
		require.NoError(t, c.s3.VerifyObjects(c.ctx, objects), "without %s", hostNodes[0].settings.Host)
		c.startNodes(hostNodes...)
	}
}

func TestWritesSurviveTheHostToWhichANodeHasMoved(t *testing.T) {
	c := startHostCluster(t, wideProfile)
	moved := c.storageNodes[3]
	c.stopNodes(moved)
	c.setHost(moved, 0)
	c.startNodes(moved)
	objects := c.putObjects("objects/", []int64{rowSize})
	c.stopNodes(c.storageNodes[:4]...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestMergeKeepsTheHostToleranceAfterANodeHasMovedToAFullHost(t *testing.T) {
	c := startHostCluster(t, narrowProfile)
	objects := c.putObjects("earlier/", []int64{rowSize})
	moved := c.storageNodes[3]
	c.stopNodes(moved)
	c.startConversion(wideProfile)
	setWaveState := func(state cluster.WaveState) {
		_, err := wave.SetState.Call(c.ctx, c.client.Router, metadata.RootTablet, wave.StateRequest{State: state})
		require.NoError(t, err)
	}
	setWaveState(cluster.WavePaused)
	c.setHost(moved, 0)
	c.startNodes(moved)
	require.Equal(t, moved.settings.Address, c.getNodeRecord(moved).Address)
	setWaveState(cluster.WaveRunning)
	objects = append(objects, c.putObjects("later/", []int64{rowSize})...)
	// A volume converts before it is scrubbed.
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	c.waitUntilHealthy()
	c.stopNodes(c.storageNodes[:4]...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestWritesSurviveTheHostToWhichAStoppedHostHasMoved(t *testing.T) {
	c := startHostCluster(t, wideProfile)
	moved := c.storageNodes[3:6]
	c.stopNodes(moved...)
	for _, node := range moved {
		c.setHost(node, 0)
	}
	c.startNodes(moved...)
	objects := c.putObjects("objects/", []int64{rowSize})
	c.stopNodes(c.storageNodes[:6]...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestWritesSurviveAHostWithANewAddressToWhichANodeHasMoved(t *testing.T) {
	c := startHostCluster(t, wideProfile)
	c.stopNodes(c.storageNodes[3:6]...)
	c.stopNodes(c.storageNodes[:3]...)
	for _, node := range c.storageNodes[:4] {
		c.setHost(node, 10)
	}
	c.startNodes(c.storageNodes[:3]...)
	c.startNodes(c.storageNodes[3])
	c.startNodes(c.storageNodes[4:6]...)
	objects := c.putObjects("objects/", []int64{rowSize})
	c.stopNodes(c.storageNodes[:4]...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// One rack has 5 hosts of 4 nodes. The merge is cancelled after its commits, and before the wave has finished.
func TestDrainAfterACancelledMergeKeepsHostTolerance(t *testing.T) {
	const nodesPerHost = 4
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.rackCount, options.storageNodeCount = 1, 5*nodesPerHost
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	for index, node := range c.storageNodes {
		c.setHost(node, index/nodesPerHost)
	}
	c.initializeCluster(adminSettings, c.listNodes())
	objects := c.putObjects("large/", []int64{rowSize})
	c.startConversion(wideProfile)
	for isMerged := false; !isMerged; {
		row, _ := c.locateRowHolders(objects[0])
		isMerged = row.Profile == wideProfile.String()
	}
	require.NoError(t, c.admin.CancelConversion(c.ctx))
	c.waitUntilHealthy()

	c.drainNodes(c.storageNodes[:nodesPerHost]...)
	status := c.waitUntilHealthy()
	t.Logf("profiles %v, warnings %q", status.LogicalBytesByProfile, status.Warnings)
	for hostIndex := 1; hostIndex < 5; hostIndex++ {
		nodes := c.storageNodes[hostIndex*nodesPerHost:][:nodesPerHost]
		c.stopNodes(nodes...)
		require.NoError(t, c.s3.VerifyObjects(c.ctx, objects), "without host %d", hostIndex)
		c.startNodes(nodes...)
		c.waitUntilHealthy()
	}
}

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
