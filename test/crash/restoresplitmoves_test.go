package crash

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// undoSplitOfPackedObjects returns objects in packed volumes at 12+3 that hold the parity of 6+3, without a quarantine.
func (c *testCluster) undoSplitOfPackedObjects(sizes []int64) []workload.Object {
	objects := c.putObjects("small/", sizes)
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	directory := c.backUpMetadata()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)

	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	require.NoError(c.t, c.admin.ReleaseQuarantine(c.ctx))
	return objects
}

// requireTolerantCompaction deletes objects[0], and requires that the others survive the loss of domain afterwards.
func (c *testCluster) requireTolerantCompaction(objects []workload.Object, domain placement.Domain) {
	require.NoError(c.t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(c.t, c.admin.Scrub(c.ctx, true))
	require.Zero(c.t, c.waitUntilHealthy().Packing.DeadBytes)
	for _, object := range objects[1:] {
		if volume, _ := c.locateFirstRow(object); !c.syncMap().Restore.Epoch.IsLaterThan(volume.GetShardID(volume.Shards[0])) {
			require.GreaterOrEqual(c.t, c.syncMap().GetToleratedDomain(volume), domain, "volume %s at %s", volume.ID, volume.Profile)
			require.Nil(c.t, volume.Operation)
		} else {
			require.NotEmpty(c.t, volume.Retiring)
		}
	}
}

// The second compaction reads the destination of the first, whose host tolerance the policy does not require either.
func TestCompactionKeepsTheHostToleranceOfRestoredSplitParity(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 4, 4, 4, 4)
	objects := c.undoSplitOfPackedObjects(memberSizes)
	c.requireTolerantCompaction(objects, placement.HostDomain)
	c.requireTolerantCompaction(objects[1:], placement.HostDomain)
	for hostIndex, nodes := range hosts {
		c.stopNodes(nodes...)
		require.NoError(t, c.s3.VerifyObjects(c.ctx, objects[2:]), "without host %d", hostIndex)
		c.startNodes(nodes...)
		c.waitUntilHealthy()
	}
	require.NoError(t, c.admin.SetFailureDomain(c.ctx, placement.NodeDomain))
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
}

// A copy at 6+3 is no larger than a source that holds both parities, so it may use the reserve.
func TestCompactionOnFullClusterKeepsTheRackToleranceOfRestoredSplitParity(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.rackCount, options.storageNodeCount, options.reservedBytes = 4, 16, reservedBytes
	c := startCluster(t, options)
	objects := c.undoSplitOfPackedObjects(slices.Repeat([]int64{chunkSize}, 22))
	for _, node := range c.storageNodes {
		node.shardDisk.SetCapacity(node.sumAllocatedBytes() + reservedBytes)
	}
	for _, node := range c.storageNodes {
		require.Eventually(t, func() bool { return c.getNodeRecord(node).FreeBytes < reservedBytes }, testTimeout, pollInterval)
	}
	c.requireTolerantCompaction(objects, placement.RackDomain)
	require.Zero(t, c.getStatus().LogicalBytesRackVulnerable)
}
