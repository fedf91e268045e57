package crash

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/server"
)

// selectFollower returns a metadata server that is not the gateway and leads no tablet.
func (c *testCluster) selectFollower() *testNode {
	require.NoError(c.t, c.admin.WaitUntilHealthy(c.ctx))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	candidates := c.metadataNodes[1:]
	return candidates[slices.IndexFunc(candidates, func(node *testNode) bool {
		return !slices.ContainsFunc(status.Tablets, func(entry statusadmin.TabletStatus) bool {
			return entry.Leader == node.settings.Name
		})
	})]
}

// blockMetadataCalls blocks the selected calls of node until the returned function is called or the test ends.
func (c *testCluster) blockMetadataCalls(node *testNode, isSelected func(errorfs.Op) bool) (release func()) {
	released := make(chan struct{})
	node.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		if isSelected(operation) {
			<-released
		}
		return nil
	})
	release = sync.OnceFunc(func() { close(released) })
	c.t.Cleanup(release)
	return release
}

func TestIdleMetadataServerWithHungDiskIsDown(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	node := c.selectFollower()
	release := c.blockMetadataCalls(node, func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
	})
	c.waitUntil("the server has a failed disk", func() string {
		if record := c.getNodeRecord(node); record.DownReason != cluster.DiskFailed {
			return record.State.String()
		}
		return ""
	})
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	require.False(t, status.IsHealthy)

	release()
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
}

func TestVoterWithoutReplicaIsNotCurrent(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	node := c.selectFollower()
	// The leaders of idle tablets send few heartbeats, so they notice the restart late.
	time.Sleep(4 * time.Second)
	c.stopNodes(node)
	require.NoError(t, node.metadataDisk.RemoveAll(filepath.Join(node.settings.Directory, server.MetadataSubdirectory)))
	// Pebble ingests a snapshot by linking its table file.
	release := c.blockMetadataCalls(node, func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpLink })
	c.startNodes(node)
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	for _, entry := range status.Tablets {
		require.Less(t, entry.CurrentVoterCount, len(entry.Members), "tablet %d", entry.ID)
	}

	release()
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
}

func (c *testCluster) removeFreeSpace(nodes []*testNode) {
	for _, node := range nodes {
		node.shardDisk.SetCapacity(node.sumAllocatedBytes() + chunkSize)
	}
	c.waitUntil("the nodes are full", func() string {
		for _, node := range nodes {
			if freeBytes := c.getNodeRecord(node).FreeBytes; freeBytes > chunkSize {
				return fmt.Sprintf("%d free bytes on node %s", freeBytes, node.settings.Name)
			}
		}
		return ""
	})
}

func TestStopAndDrainKeepWritableNodesAndGateway(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.rackCount = options.storageNodeCount
	c := startCluster(t, options)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	checkStop := func(nodes ...*testNode) error {
		report, err := c.admin.CheckStop(c.ctx, selectNodes(nodes...))
		require.NoError(t, err)
		return report.GetError()
	}
	require.ErrorContains(t, c.admin.StartDrain(c.ctx, selectNodes(c.metadataNodes[0]), false),
		"no gateway would be left (first start other hosts with that role")

	c.removeFreeSpace(c.storageNodes[10:])
	require.NoError(t, checkStop(c.storageNodes[0], c.storageNodes[14]))
	require.ErrorContains(t, checkStop(c.storageNodes[:2]...), "writes would be refused")
	require.ErrorContains(t, c.admin.StartDrain(c.ctx, selectNodes(c.storageNodes[:2]...), false),
		"writes would be refused")

	c.removeFreeSpace(c.storageNodes[2:10])
	require.NoError(t, checkStop(c.storageNodes[:2]...), "a full cluster can be maintained")
}

func TestRemovalOfDeadNodeKeepsRackToleranceOfWrites(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.storageNodeCount = 16
	c := startCluster(t, options)
	// Only the rack of the first node has a fourth.
	spare, required := c.storageNodes[0], c.storageNodes[1]
	c.stopNodes(spare, required)
	c.waitUntil("both nodes are down", func() string {
		if c.getNodeRecord(spare).State == cluster.NodeUp || c.getNodeRecord(required).State == cluster.NodeUp {
			return "a node that is up"
		}
		return ""
	})
	require.ErrorContains(t, c.admin.RemoveNodes(c.ctx, selectNodes(required), true, false),
		"would not survive the loss of a rack")
	require.NoError(t, c.admin.RemoveNodes(c.ctx, selectNodes(spare), true, false))
}
