package crash

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func (c *testCluster) setHost(node *testNode, hostIndex int) {
	_, port, err := net.SplitHostPort(node.settings.Address)
	require.NoError(c.t, err)
	node.settings.Address = fmt.Sprintf("127.0.1.%d:%s", 1+hostIndex, port)
}

// startHostCluster has one rack with 5 hosts of 3 storage nodes.
func startHostCluster(t *testing.T, profile erasure.Profile) *testCluster {
	options := newClusterOptions(erasure.Nested, profile)
	options.rackCount = 1
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	for index, node := range c.storageNodes {
		c.setHost(node, index/3)
	}
	c.initializeCluster(adminSettings, c.listNodes())
	return c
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
		_, err := coordinator.SetWaveState.Call(c.ctx, c.client.Router, metadata.RootTablet, coordinator.WaveStateRequest{State: state})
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
