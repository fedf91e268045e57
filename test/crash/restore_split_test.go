package crash

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

func TestRestoreRebuildsSplitParityOfMissingNode(t *testing.T) {
	checkRestoreRepeatsSplit(t, false, nil)
}

func TestRestoreRepeatsSplitOfVolumeWithoutAnySplitParity(t *testing.T) {
	checkRestoreRepeatsSplit(t, true, []string{"second/", "third/", "fourth/"})
}

func TestRestoreRepeatsSplitOfClusterWithoutAnySplitParity(t *testing.T) {
	checkRestoreRepeatsSplit(t, true, nil)
}

// Four racks have 3 nodes and one has 6. After the loss of a small one, 12+3 has 6 chunks in the large rack, which it
// survives only with every parity of the split. With hidesAllParity, the restore finds that parity only for the volumes
// of otherPrefixes.
func checkRestoreRepeatsSplit(t *testing.T, hidesAllParity bool, otherPrefixes []string) {
	options := newSpareNodeOptions()
	options.storageNodeCount = 18
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	racks := []string{"0", "1", "2", "3", "4"}
	for index, node := range c.storageNodes {
		node.settings.Rack = racks[min(index/3, 4)]
	}
	c.initializeCluster(adminSettings, c.listNodes())
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	for _, prefix := range otherPrefixes {
		objects = append(objects, c.putObjects(prefix, []int64{rowSize})...)
		require.NoError(t, c.admin.Scrub(c.ctx, true))
	}
	directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	row, holders := c.locateRowHolders(objects[0])
	parityNodes := holders[wideProfile.DataCount:]
	removedIndex := slices.IndexFunc(racks, func(rack string) bool {
		return !slices.ContainsFunc(parityNodes, func(node *testNode) bool { return node.settings.Rack == rack })
	})
	removed := c.listRackNodes(racks[removedIndex])
	c.stopNodes(removed...)

	c.wipeMetadata()
	if hidesAllParity {
		c.removeShardFiles(parityNodes, func(name string) bool {
			_, isEarlier := earlierFiles[name]
			return !isEarlier && strings.HasPrefix(name, row.Volume+"-")
		})
	}
	c.stopNodes(parityNodes[0])
	c.restoreWithMissingNodes(directory, len(removed)+1)
	c.startNodes(parityNodes[0])
	c.settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	for _, node := range removed {
		c.waitUntilLost(node)
	}
	c.waitUntilHealthy()
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.waitForSweeps()
	require.Zero(t, c.waitUntilHealthy().LogicalBytesRackVulnerable)
	require.NoError(t, c.admin.UpdateSettings(c.ctx, options.settings))
	for _, rack := range slices.Delete(racks, removedIndex, removedIndex+1) {
		c.stopNodes(c.listRackNodes(rack)...)
		require.NoError(t, c.s3.VerifyObjects(c.ctx, objects), "without rack %s", rack)
		c.startNodes(c.listRackNodes(rack)...)
		c.waitUntilHealthy()
	}
}

func (c *testCluster) removeShardFiles(nodes []*testNode, isSelected func(name string) bool) {
	for _, node := range nodes {
		shardDirectory, err := node.shardDisk.OpenDirectory(filepath.Join(node.settings.Directory,
			config.ShardSubdirectory))
		require.NoError(c.t, err)
		for name := range node.shardDisk.ListFileStates() {
			if isSelected(name) {
				require.NoError(c.t, shardDirectory.RemoveFile(name))
			}
		}
		require.NoError(c.t, shardDirectory.Sync())
		require.NoError(c.t, shardDirectory.Close())
	}
}

// startClusterWithHostSizes has one rack at 12+3, and returns the storage nodes of each host.
func startClusterWithHostSizes(t *testing.T, nodeCounts ...int) (c *testCluster, hosts [][]*testNode) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.rackCount, options.storageNodeCount = 1, 0
	for _, nodeCount := range nodeCounts {
		options.storageNodeCount += nodeCount
	}
	c = newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	remaining := slices.Clone(c.storageNodes)
	for hostIndex, nodeCount := range nodeCounts {
		hosts, remaining = append(hosts, remaining[:nodeCount]), remaining[nodeCount:]
		for _, node := range hosts[hostIndex] {
			c.setHost(node, hostIndex)
		}
	}
	c.initializeCluster(adminSettings, c.listNodes())
	return c, hosts
}

func (c *testCluster) requireHostToleranceAfterRelease(hosts [][]*testNode, objects []workload.Object) {
	c.waitUntilHealthy()
	require.NoError(c.t, c.admin.Scrub(c.ctx, true))
	require.NoError(c.t, c.admin.ReleaseQuarantine(c.ctx))
	c.waitForSweeps()
	for hostIndex, nodes := range hosts {
		c.waitUntilHealthy()
		c.stopNodes(nodes...)
		require.NoError(c.t, c.s3.VerifyObjects(c.ctx, objects), "without host %d", hostIndex)
		c.startNodes(nodes...)
	}
}

// Without one of the small hosts, 12+3 has 6 chunks on the large one, which it survives only with every parity of the
// split.
func TestRestoreKeepsTheHostToleranceOfALaterSplit(t *testing.T) {
	for name, hiddenSlotCount := range map[string]int{"all parity": 0, "partial parity": 1, "no parity": 3} {
		t.Run(name, func(t *testing.T) {
			c, hosts := startClusterWithHostSizes(t, 3, 3, 3, 3, 6)
			objects := c.putObjects("large/", []int64{rowSize})
			c.finishConversion(c.startConversion(wideProfile), wideProfile)
			directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
			c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
			row, holders := c.locateRowHolders(objects[0])
			parityNodes := holders[wideProfile.DataCount:]
			removedIndex := slices.IndexFunc(hosts, func(nodes []*testNode) bool {
				return !slices.ContainsFunc(parityNodes, func(node *testNode) bool {
					return slices.Contains(nodes, node)
				})
			})
			removed := hosts[removedIndex]
			c.stopNodes(removed...)

			c.wipeMetadata()
			c.removeShardFiles(parityNodes[:hiddenSlotCount], func(name string) bool {
				_, isEarlier := earlierFiles[name]
				return !isEarlier && strings.HasPrefix(name, row.Volume+"-")
			})
			c.restoreWithMissingNodes(directory, len(removed))
			settings := c.settings
			settings.RepairDelay = 0
			require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
			for _, node := range removed {
				c.waitUntilLost(node)
			}
			require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
			c.requireHostToleranceAfterRelease(slices.Delete(hosts, removedIndex, removedIndex+1), objects)
		})
	}
}

func TestRestoreKeepsSplitParityThatFirstGaveHostTolerance(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 4, 4, 4, 4)
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	c.waitUntilHealthy()

	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.requireHostToleranceAfterRelease(hosts, objects)
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
}

// On three hosts, only 6+3 can survive the loss of one.
func TestRestoreRepeatsASplitThatFirstGaveHostTolerance(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 6, 6, 6)
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	row, holders := c.locateRowHolders(objects[0])

	c.wipeMetadata()
	c.removeShardFiles(holders[len(holders)-1:], func(name string) bool {
		_, isEarlier := earlierFiles[name]
		return !isEarlier && strings.HasPrefix(name, row.Volume+"-")
	})
	c.restoreMetadata(directory)
	c.requireFailureDomain(placement.HostDomain)
	c.requireHostToleranceAfterRelease(hosts, objects)
}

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
		require.Eventually(t, func() bool {
			return c.getNodeRecord(node).FreeBytes < reservedBytes
		}, testTimeout, pollInterval)
	}
	c.requireTolerantCompaction(objects, placement.RackDomain)
	require.Zero(t, c.getStatus().LogicalBytesRackVulnerable)
}

// 6+3 needs 3 nodes on each of 3 hosts, which neither the backup lists nor the restore reaches.
func TestRestoreRepeatsASplitWhileANodeOfAnAddedHostIsDown(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.rackCount, options.storageNodeCount = 1, 19
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	allNodes := c.storageNodes
	hosts := [][]*testNode{allNodes[:8], allNodes[8:16], allNodes[16:]}
	for hostIndex, nodes := range hosts {
		for _, node := range nodes {
			c.setHost(node, hostIndex)
		}
	}
	c.storageNodes = allNodes[:16]
	c.initializeCluster(adminSettings, c.listNodes())
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()

	c.storageNodes = allNodes
	c.startNodes(hosts[2]...)
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	c.waitUntilHealthy()

	c.wipeMetadata()
	c.stopNodes(hosts[2][0])
	c.restoreMetadata(directory)
	c.startNodes(hosts[2][0])
	c.requireFailureDomain(placement.HostDomain)
	c.requireHostToleranceAfterRelease(hosts, objects)
}

// backUpAndSplit returns a backup of one row at 12+3, which it has split afterwards.
func (c *testCluster) backUpAndSplit() (directory string, objects []workload.Object) {
	objects = c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory = c.backUpMetadata()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	return directory, objects
}

func TestRepeatedSplitForHostsOutlastsASecondRestore(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 6, 6, 6)
	directory, objects := c.backUpAndSplit()
	_, holders := c.locateRowHolders(objects[0])
	parityNode := holders[len(holders)-1]

	c.wipeMetadata()
	c.stopNodes(parityNode)
	c.restoreMetadata(directory)
	c.startNodes(parityNode)
	c.waitUntilHealthy()

	directory = c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.requireFailureDomain(placement.HostDomain)
	c.requireHostToleranceAfterRelease(hosts, objects)
}

func TestDrainFinishesAfterARestoreThatUndoesASplit(t *testing.T) {
	c, hosts := startClusterWithHostSizes(t, 6, 6, 6)
	directory, objects := c.backUpAndSplit()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()

	_, holders := c.locateRowHolders(objects[0])
	c.drainNodes(holders[0])
	c.requireHostToleranceAfterRelease(hosts, objects)
}

// The 14 nodes that answer cannot hold 12+3, so the restore cannot rule out a split and the removal of a host.
func TestRestoreWithAMissingNodeDoesNotSplitAHostTolerantVolume(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.rackCount, options.storageNodeCount = 3, wideProfile.GetWidth()
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	for index, node := range c.storageNodes {
		node.settings.Rack = fmt.Sprint(index % options.rackCount)
		c.setHost(node, index)
	}
	c.initializeCluster(adminSettings, c.listNodes())
	objects := c.putObjects("large/", []int64{rowSize})
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	directory := c.backUpMetadata()
	_, holders := c.locateRowHolders(objects[0])
	parityNode := holders[len(holders)-1]

	c.wipeMetadata()
	c.stopNodes(parityNode)
	c.restoreMetadata(directory)
	c.startNodes(parityNode)
	c.requireFailureDomain(placement.HostDomain)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	status := c.waitUntilHealthy()
	require.Equal(t, map[string]int64{wideProfile.String(): status.LogicalBytes}, status.LogicalBytesByProfile)
}

// On three hosts, 12+3 has at least 5 chunks on one of them, whichever slots the volume has.
func TestRestoreWithoutSplitParityRepeatsASplitThatFirstGaveTolerance(t *testing.T) {
	const hostCount = 3
	for domain, rackCount := range map[string]int{"host": 1, "rack": hostCount} {
		t.Run(domain, func(t *testing.T) {
			options := newClusterOptions(erasure.Nested, wideProfile)
			options.rackCount, options.storageNodeCount = rackCount, 18
			c := newTestCluster(t, options)
			adminSettings := c.createNodes(options)
			t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
			for index, node := range c.storageNodes {
				node.settings.Rack = fmt.Sprint(index % rackCount)
				c.setHost(node, index%hostCount)
			}
			c.initializeCluster(adminSettings, c.listNodes())
			objects := c.putObjects("large/", []int64{rowSize})
			c.finishConversion(c.startConversion(wideProfile), wideProfile)
			directory, earlierFiles := c.backUpMetadata(), c.listShardFileStates()
			c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
			row, holders := c.locateRowHolders(objects[0])

			c.wipeMetadata()
			c.removeShardFiles(holders[wideProfile.DataCount:], func(name string) bool {
				_, isEarlier := earlierFiles[name]
				return !isEarlier && strings.HasPrefix(name, row.Volume+"-")
			})
			c.restoreMetadata(directory)
			require.NoError(t, c.admin.Scrub(c.ctx, true))
			status := c.waitUntilHealthy()
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			require.Zero(t, status.LogicalBytesByProfile[wideProfile.String()])
		})
	}
}
