package crash

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/erasure"
)

func (c *testCluster) restartMetadataNodes() {
	c.stopNodes(c.metadataNodes...)
	c.startNodes(c.metadataNodes...)
}

func TestNewLeaderKeepsGarbageDelayAfterCollection(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.GarbageDelay = 48 * time.Hour
	c := startCluster(t, options)
	c.collectGarbage()
	c.putContent("deleted", bytes.Repeat(marker, rowSize/len(marker)))
	c.deleteKey("deleted")
	storedBytes := c.getStatus().StoredBytes
	c.restartMetadataNodes()
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
		require.Equal(t, storedBytes, c.getStatus().StoredBytes)
	}
	require.NotEmpty(t, c.findMarker())
	c.collectGarbage()
	require.Empty(t, c.findMarker())
}

func TestNewLeaderReportsFailureOfCollection(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.reservedBytes = reservedBytes
	c := startCluster(t, options)
	objects := c.putObjects("small/", slices.Repeat([]int64{chunkSize}, 24))
	c.collectGarbage()
	c.deleteMostObjects(objects, 2)
	for _, node := range c.storageNodes {
		node.shardDisk.SetCapacity(node.sumAllocatedBytes() + reservedBytes/2)
	}
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	c.restartMetadataNodes()
	_, err := c.admin.CheckPacking(c.ctx)
	require.ErrorContains(t, err, "bytes of deleted objects remain")
}

func TestWritesAfterCancellationGetTheEarlierProfile(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	sizes := slices.Repeat([]int64{rowSize, 1000}, 4)
	c.putObjects("before/", sizes)
	// The wave cannot finish, because each volume has a shard on this node.
	c.stopNodes(c.storageNodes[0])
	c.startConversion(erasure.Profile{DataCount: 6, ParityCount: 2})
	c.putObjects("during/", sizes)
	require.NoError(t, c.admin.CancelConversion(c.ctx))
	weakBytes := c.getStatus().LogicalBytesByProfile["6+2"]
	require.Positive(t, weakBytes)
	c.putObjects("after/", slices.Repeat(sizes, 4))
	require.Equal(t, weakBytes, c.getStatus().LogicalBytesByProfile["6+2"])
}

func TestBlockedCohortNeitherFailsNorRevertsAnother(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.storageNodeCount, options.reservedBytes, options.settings.VolumeSize = 30, reservedBytes, rowSize
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	for index, node := range c.storageNodes {
		node.settings.Cohort = []string{"full", "free"}[index/15]
	}
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.initializeCluster(adminSettings, c.listNodes())
	for index := 0; !c.storageNodes[0].hasShardBytes() || !c.storageNodes[15].hasShardBytes(); index++ {
		c.putObjects(fmt.Sprint(index, "/"), []int64{rowSize})
	}
	c.limitFreeSpace(0, c.storageNodes[:15]...)
	convertCohort := func(cohort string) error {
		started, err := c.admin.StartConversion(c.ctx, admin.ConversionRequest{Profile: narrowProfile, Cohorts: []string{cohort}})
		require.NoError(t, err)
		_, err = c.admin.WaitForConversion(c.ctx, started, nil)
		return err
	}
	require.ErrorContains(t, convertCohort("full"), "no space")
	require.NoError(t, convertCohort("free"))
	require.NoError(t, c.admin.CancelConversion(c.ctx))
	require.Equal(t, wideProfile, c.syncMap().GetPolicy("full").Profile)
	require.Equal(t, narrowProfile, c.syncMap().GetPolicy("free").Profile)
}

func TestNarrowedWritesAreMergedAfterCancellation(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.putObjects("before/", []int64{rowSize})
	c.stopNodes(c.storageNodes[0])
	c.putObjects("during/", []int64{rowSize})
	c.startConversion(wideProfile)
	require.NoError(t, c.admin.CancelConversion(c.ctx))
	c.putObjects("after/", []int64{rowSize})
	require.EqualValues(t, 2*rowSize, c.getStatus().LogicalBytesByProfile["6+3"])
	c.startNodes(c.storageNodes[0])
	require.Eventually(t, func() bool { return c.getStatus().LogicalBytesByProfile["12+3"] == 3*rowSize }, testTimeout/2, pollInterval)
}
