package crash

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
)

func (c *testCluster) waitForRackConflict(expected cluster.NodeState, nodes ...*testNode) {
	for _, node := range nodes {
		c.waitUntil(node.settings.Name+" has a rack conflict", func() string {
			if record := c.getNodeRecord(node); record.State != expected || record.DownReason != cluster.RackConflict {
				return fmt.Sprintf("state %s, reason %v", record.State, record.DownReason)
			}
			return ""
		})
	}
}

// syncServerMaps gives the gateways and the tablets' leaders the latest map.
func (c *testCluster) syncServerMaps() {
	for _, node := range c.metadataNodes {
		_, err := liveness.ProbeNode.Call(c.ctx, c.client.RPC, c.getNodeRecord(node).GetPeer(),
			liveness.ProbeRequest{MustSyncMap: true})
		require.NoError(c.t, err)
	}
}

// restartInFirstRack does not wait for moved to be up.
func (c *testCluster) restartInFirstRack(moved *testNode) {
	c.stopNodes(moved)
	moved.settings.Rack = c.storageNodes[0].settings.Rack
	moved.startServer()
	c.waitUntil("the map has the unconfirmed rack", func() string {
		if c.getNodeRecord(moved).UnconfirmedLabels == nil {
			return "it has none"
		}
		return ""
	})
}

func TestWritesSurviveTheRackOfAnUnconfirmedNode(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.putObjects("earlier/", []int64{rowSize})
	moved := c.storageNodes[1]
	c.restartInFirstRack(moved)
	c.syncServerMaps()
	objects := c.putObjects("later/", []int64{rowSize})
	rackNodes := c.listRackNodes(moved.settings.Rack)
	require.Len(t, rackNodes, 4)
	_, holders := c.locateRowHolders(objects[0])
	require.NotContains(t, holders, moved)
	status := c.getStatus()
	require.False(t, status.IsHealthy)
	require.Contains(t, fmt.Sprint(status.Warnings), "meanwhile it counts as down")

	_, _, err := c.admin.ConfirmLabels(c.ctx, cluster.NodeSelector{Names: []string{moved.settings.Name}})
	require.NoError(t, err)
	c.waitUntilHealthy()
	c.stopNodes(rackNodes...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestShardsOfAnUnconfirmedNodeAreRebuilt(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.storageNodeCount = 20
	c := startCluster(t, options)
	objects := c.putObjects("earlier/", []int64{rowSize})
	_, holders := c.locateRowHolders(objects[0])
	moved := holders[0]
	for _, holder := range holders {
		if holder.settings.Rack != c.storageNodes[0].settings.Rack {
			moved = holder
		}
	}
	c.restartInFirstRack(moved)
	settings := c.settings
	settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
	c.waitForRackConflict(cluster.NodeLost, moved)
	c.waitUntilTolerance(3)
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.stopNodes(c.listRackNodes(moved.settings.Rack)...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// A node takes the host of another rack: first while that host's node runs, and then while it is stopped.
func TestHostInTwoRacksTakesNoWrites(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	first, second := c.storageNodes[0], c.storageNodes[1]
	c.stopNodes(first, second)
	first.settings.Host, second.settings.Host = "shared", "shared"
	c.startNodes(first)
	for range 2 {
		c.requireRefusedStart(membership.ErrHostInTwoRacks, second)
		// The status runs a round of probes, whose verdicts follow the answer to the registration's probe.
		c.getStatus()
		require.Empty(t, c.getNodeRecord(second).Host)
		require.Equal(t, cluster.NodeUp, c.getNodeRecord(first).State)
	}

	c.stopNodes(first)
	c.waitUntil("the first node is down", func() string {
		if c.getNodeRecord(first).State == cluster.NodeUp {
			return "it is up"
		}
		return ""
	})
	c.startNodes(second)
	first.startServer()
	c.waitForRackConflict(cluster.NodeDown, first, second)
	c.syncServerMaps()
	_, holders := c.locateRowHolders(c.putObjects("later/", []int64{rowSize})[0])
	require.NotContains(t, holders, first)
	require.NotContains(t, holders, second)

	c.stopNodes(second)
	second.settings.Host = ""
	c.startNodes(second)
	c.waitUntilHealthy()
}

// The files of a whole rack name another one, which leaves 4 racks for a policy that needs 5.
func TestRackWithTheNameOfAnotherConvertsNoData(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("earlier/", []int64{rowSize})
	recordedRack := c.storageNodes[1].settings.Rack
	renamed := c.listRackNodes(recordedRack)
	restartInRack := func(rack string) {
		c.stopNodes(renamed...)
		for _, node := range renamed {
			node.settings.Rack = rack
		}
		c.startNodes(renamed...)
		c.syncServerMaps()
	}
	restartInRack(c.storageNodes[0].settings.Rack)
	later := c.putObjects("later/", []int64{rowSize})
	require.False(t, c.getStatus().IsHealthy)
	require.Empty(t, c.syncMap().ListFittedProfiles())

	rackNodes := c.listRackNodes(c.storageNodes[0].settings.Rack)
	c.stopNodes(rackNodes...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, later))
	c.startNodes(rackNodes...)
	restartInRack(recordedRack)
	c.waitUntilHealthy()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, append(objects, later...)))
}

// F1220.
func TestOneNameForAllRacksRefusesNoWrite(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.stopNodes(c.storageNodes...)
	for _, node := range c.storageNodes {
		node.settings.Rack = "hall1"
	}
	c.startNodes(c.storageNodes...)
	c.syncServerMaps()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, c.putObjects("later/", []int64{rowSize})))
	require.Contains(t, fmt.Sprint(c.getStatus().Problems), "only the recorded racks count")
}
