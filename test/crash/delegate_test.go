package crash

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

// newDelegatedOptions returns more than 64 nodes, so the coordinator reaches the storage nodes only through delegates.
func newDelegatedOptions(profile erasure.Profile) clusterOptions {
	options := newClusterOptions(erasure.Nested, profile)
	options.storageNodeCount, options.rackCount, options.settings.RepairDelay, options.settings.TabletCount = 66, 11, 0, 2
	return options
}

func TestDelegatesDetectRackLossAndSweepItsNodes(t *testing.T) {
	options := newDelegatedOptions(narrowProfile)
	c := startCluster(t, options)
	objects := c.putObjects("objects/", mixedSizes)
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	report, err := c.admin.GetConversion(c.ctx)
	require.NoError(t, err)
	require.GreaterOrEqual(t, report.Measured.NetworkBytes, report.Minimum.NetworkBytes)
	require.Equal(t, options.storageNodeCount, report.PerNode.NodeCount)
	require.InDelta(t, report.Measured.DiskWriteBytes, report.PerNode.Mean.DiskWriteBytes*int64(options.storageNodeCount), float64(options.storageNodeCount))
	require.Greater(t, report.PerNode.Busiest.NetworkBytes, report.PerNode.Mean.NetworkBytes)

	holder := c.storageNodes[slices.IndexFunc(c.storageNodes, (*testNode).hasShardBytes)]
	rack := slices.DeleteFunc(slices.Clone(c.storageNodes), func(node *testNode) bool { return node.settings.Rack != holder.settings.Rack })
	c.stopNodes(append(rack, c.metadataNodes[1])...)
	for _, node := range rack {
		c.waitUntilLost(node)
		require.Equal(t, cluster.NoAnswer, c.getNodeRecord(node).DownReason)
	}
	c.waitUntil("the rack's shards are rebuilt", func() string {
		if status, err := c.admin.GetStatus(c.ctx); err != nil || status.LogicalBytesByFaultTolerance[3] != status.LogicalBytes {
			return "a degraded volume"
		}
		return ""
	})
	require.Len(t, c.syncMap().ListNodes(cluster.Node.IsUpStorage), options.storageNodeCount-len(rack))

	c.startNodes(append(rack, c.metadataNodes[1])...)
	c.waitUntil("the rack's orphans are deleted", func() string {
		if index := slices.IndexFunc(rack, (*testNode).hasShardBytes); index >= 0 {
			return "files on node " + rack[index].settings.Name
		}
		return ""
	})
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestDelegatesDetectFailedDiskAndBrokenLink(t *testing.T) {
	c := startCluster(t, newDelegatedOptions(wideProfile))
	objects := c.putObjects("objects/", mixedSizes)
	nodes := c.listSlotNodes(c.findFullWidthVolume(), 0, 1, 2)
	isolated, callee, failed := nodes[0], nodes[1], nodes[2]

	c.breakOutgoingLinks(isolated, callee, cluster.NodeLost)

	failed.shardDisk.SetInjector(newFailingInjector())
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	c.waitUntilLost(failed)
	require.Equal(t, cluster.DiskFailed, c.getNodeRecord(failed).DownReason)
	c.waitUntilHealthy()
	require.Len(t, c.syncMap().ListNodes(cluster.Node.IsUpStorage), len(c.storageNodes)-2)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
