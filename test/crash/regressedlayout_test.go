package crash

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/control/coordinator"
	"restripe/internal/tablet/vfstest"
)

// The repair of the listed shards issues the numbers of their drained copies again, after which a sweep takes those for orphans.
func TestObjectsSurviveRollbackOfADrain(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, voter := c.metadataNodes[0], c.metadataNodes[1]
	c.waitForNewLineage("")
	objects := c.putObjects("large/", []int64{rowSize})
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	_, holders := c.locateRowHolders(objects[0])
	oldDisk := vfstest.CrashClone(voter.metadataDisk, vfs.CrashCloneCfg{})
	for _, slot := range []int{3, 2, 1, 0} {
		require.NoError(t, c.admin.StartDrain(c.ctx, selectNodes(holders[slot]), true))
		require.NoError(t, c.admin.WaitForDrain(c.ctx, selectNodes(holders[slot]), func(string) {}))
	}
	c.waitUntilEmpty(holders[:4])

	running := append([]*testNode{gateway, voter}, c.storageNodes...)
	c.stopNodes(running...)
	voter.metadataDisk = oldDisk
	c.replaceAdminClients()
	c.startNodes(running...)
	c.waitUntil("a repair has found the row undecodable", func() string {
		if volume, _ := c.locateFirstRow(objects[0]); len(volume.UndecodableBlocks) == 0 || volume.Operation != nil {
			return fmt.Sprintf("%+v", volume)
		}
		return ""
	})
	require.NoError(t, c.admin.FreeGarbage(c.ctx, false))
	c.waitForSweeps()
	status := c.getStatus()

	directory := c.backUpMetadata()
	c.metadataNodes = c.metadataNodes[:2]
	c.wipeMetadata()
	require.Zero(t, c.restoreMetadata(directory).LostRowCount)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Contains(t, fmt.Sprint(status.Problems), "lost committed moves")
	c.waitUntilHealthy()
	c.releaseQuarantine(objects)
}

func TestProbesBringTheCountOfMovedBytesToIdleNodes(t *testing.T) {
	c := startCluster(t, newSpareNodeOptions())
	_, holders := c.locateRowHolders(c.putObjects("large/", []int64{rowSize})[0])
	c.waitForSweeps()
	c.drainNodes(holders[0])
	for _, node := range c.storageNodes {
		c.waitUntil("node "+node.settings.Name+" has the count", func() string {
			reply, err := coordinator.ProbeNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: node.settings.Address}, coordinator.ProbeRequest{})
			if err != nil || reply.LineageHead.MovedBytes != chunkSize {
				return fmt.Sprintf("%+v, error %v", reply.LineageHead, err)
			}
			return ""
		})
	}
}
