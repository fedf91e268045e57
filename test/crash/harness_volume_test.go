package crash

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
)

// worstSlotLosses leave a stripe with no spare chunk: data of each half, all parity, and data with parity.
var worstSlotLosses = [][]int{{6, 7, 11}, {0, 1, 2}, {12, 13, 14}, {0, 6, 12}}

// worstFourSlotLosses is worstSlotLosses for 12+4.
var worstFourSlotLosses = [][]int{{0, 1, 8, 11}, {2, 3, 4, 5}, {0, 12, 13, 14}, {6, 7, 12, 15}}

func (c *testCluster) getVolume(id shard.VolumeID) *volumemeta.Volume {
	c.t.Helper()
	volume, err := volumemeta.GetVolume.Call(c.ctx, c.client.Router, tablet.ID(id.GetTablet()), id)
	require.NoError(c.t, err)
	c.syncMap()
	return &volume.Volume
}

// listVolumeIDs returns the existing volumes of a tablet that has created at most 256.
func (c *testCluster) listVolumeIDs(tabletID tablet.ID) (ids []shard.VolumeID) {
	c.t.Helper()
	for sequence := range uint32(256) {
		unpacked := shard.NewVolumeID(uint32(tabletID), sequence+1)
		for _, id := range []shard.VolumeID{unpacked, unpacked.SetPackedFlag()} {
			if _, err := volumemeta.GetVolume.Call(c.ctx, c.client.Router, tabletID, id); !errors.Is(err,
				errkind.NotFound) {
				require.NoError(c.t, err)
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// findFullWidthVolume returns the volume with the most data in its last data slot.
func (c *testCluster) findFullWidthVolume() *volumemeta.Volume {
	c.t.Helper()
	var largestName string
	files := c.listFileStates()
	for name, state := range files {
		if strings.Contains(name, "-d11.") && state.AllocatedBytes > files[largestName].AllocatedBytes {
			largestName = name
		}
	}
	return c.getVolume(c.parseVolumeName(largestName))
}

// parseVolumeName takes the name of a volume or of one of its shard files.
func (c *testCluster) parseVolumeName(name string) shard.VolumeID {
	c.t.Helper()
	var tabletID, sequence uint32
	_, err := fmt.Sscanf(name, "%d-%d", &tabletID, &sequence)
	require.NoError(c.t, err)
	id := shard.NewVolumeID(tabletID, sequence)
	if strings.HasPrefix(name, id.SetPackedFlag().String()) {
		return id.SetPackedFlag()
	}
	return id
}

func getFileName(volume *volumemeta.Volume, entry volumemeta.Shard) string {
	return shardstore.GetFileName(volume.GetShardID(entry))
}

func (c *testCluster) listSlotNodes(volume *volumemeta.Volume, slots ...int) (nodes []*testNode) {
	for _, slot := range slots {
		name := c.client.GetMap().Nodes[volume.ListSlotNodes()[slot]].Name
		nodes = append(nodes, c.storageNodes[slices.IndexFunc(c.storageNodes, func(node *testNode) bool {
			return node.settings.Name == name
		})])
	}
	return nodes
}

func (c *testCluster) setShardInjector(injector memfs.Injector) {
	for _, node := range c.storageNodes {
		node.shardDisk.SetInjector(injector)
	}
}

// refuseBackgroundWork fails every audit, write, punch and deletion, so that reads see the files as they are now.
func refuseBackgroundWork(operation memfs.Operation, _ string) error {
	if slices.Contains([]memfs.Operation{
		memfs.OperationSeek, memfs.OperationWrite, memfs.OperationPunch, memfs.OperationRemove,
	}, operation) {
		return syscall.EAGAIN
	}
	return nil
}

// resumeBackgroundWork removes the shard injectors, and publishes a new map, which ends the backoff of failed steps.
func (c *testCluster) resumeBackgroundWork() {
	c.setShardInjector(nil)
	assert.NoError(c.t, c.admin.UpdateSettings(c.ctx, c.settings))
}

func refuseReadsAndBackgroundWork(operation memfs.Operation, path string) error {
	if operation == memfs.OperationRead {
		return syscall.EAGAIN
	}
	return refuseBackgroundWork(operation, path)
}

// verifyWithNodeLosses reads every byte of objects without each set of worstSlotLosses of a volume. No repair runs
// meanwhile. The nodes of the first set are stopped. The others refuse all reads, which saves their restarts.
func (c *testCluster) verifyWithNodeLosses(description string, id shard.VolumeID, objects []workload.Object) {
	c.t.Helper()
	c.verifyWithSlotLosses(description, id, objects, worstSlotLosses)
}

func (c *testCluster) verifyWithSlotLosses(
	description string, id shard.VolumeID, objects []workload.Object, losses [][]int,
) {
	c.t.Helper()
	defer c.resumeBackgroundWork()
	volume := c.getVolume(id)
	for index, slots := range losses {
		c.setShardInjector(refuseBackgroundWork)
		nodes := c.listSlotNodes(volume, slots...)
		for _, node := range nodes {
			node.shardDisk.SetInjector(refuseReadsAndBackgroundWork)
		}
		if index == 0 {
			c.stopNodes(nodes...)
		}
		require.NoError(c.t, c.s3.VerifyObjects(c.ctx, objects), "%s, without the nodes of slots %v",
			description, slots)
		if index == 0 {
			c.startNodes(nodes...)
		}
	}
}

// requireOnlyListedFiles checks that the nodes that are up hold exactly the current shards of a volume.
func (c *testCluster) requireOnlyListedFiles(id shard.VolumeID) {
	c.t.Helper()
	volume := c.getVolume(id)
	var expected, actual []string
	for _, entry := range volume.Shards {
		expected = append(expected, getFileName(volume, entry))
	}
	for _, node := range c.storageNodes {
		isUp := c.getNodeRecord(node).IsUpStorage()
		for name := range node.shardDisk.ListFileStates() {
			if isUp && strings.HasPrefix(name, id.String()+"-") {
				actual = append(actual, name)
			}
		}
	}
	require.ElementsMatch(c.t, expected, actual)
}

// verifyWithLossOfAnyNodes reads objects without each group of 3 consecutive running nodes.
func (c *testCluster) verifyWithLossOfAnyNodes(objects []workload.Object) {
	c.t.Helper()
	runningNodes := slices.DeleteFunc(slices.Clone(c.storageNodes), func(node *testNode) bool {
		return node.cancel == nil
	})
	for nodes := range slices.Chunk(runningNodes, 3) {
		c.setShardInjector(refuseBackgroundWork)
		for _, node := range nodes {
			node.shardDisk.SetInjector(refuseReadsAndBackgroundWork)
		}
		require.NoError(c.t, c.s3.VerifyObjects(c.ctx, objects), "without %d nodes from %s on", len(nodes),
			nodes[0].settings.Name)
	}
	c.resumeBackgroundWork()
}

// narrowOnlySlotLosses are readable as 6+3 and fatal as 12+3.
var narrowOnlySlotLosses = []int{0, 1, 6, 7}

// listVolumeNames returns the volumes that hold the rows of objects.
func (c *testCluster) listVolumeNames(objects []workload.Object) map[string]bool {
	c.t.Helper()
	names := map[string]bool{}
	for _, object := range objects {
		location, err := c.admin.LocateObject(c.ctx, c.getTarget().Bucket, object.Key, "")
		require.NoError(c.t, err)
		for _, row := range location.Rows {
			names[row.Volume] = true
		}
	}
	return names
}

func (c *testCluster) listShardFileStates() map[string]memfs.FileState {
	states := c.listFileStates()
	maps.DeleteFunc(states, func(name string, _ memfs.FileState) bool { return strings.HasPrefix(name, "journal-") })
	return states
}

func isPackedFile(path string) bool {
	return strings.Contains(filepath.Base(path), shard.PackedSuffix+"-")
}

func getShardFilePath(node *testNode, volume *volumemeta.Volume, entry volumemeta.Shard) string {
	return filepath.Join(node.settings.Directory, config.ShardSubdirectory, getFileName(volume, entry))
}

func (c *testCluster) removeShardFile(volume *volumemeta.Volume, slot int) {
	node := c.listSlotNodes(volume, slot)[0]
	directory, err := node.shardDisk.OpenDirectory(filepath.Join(node.settings.Directory, config.ShardSubdirectory))
	require.NoError(c.t, err)
	defer directory.Close()
	require.NoError(c.t, directory.RemoveFile(getFileName(volume, volume.Shards[slot])))
	require.NoError(c.t, directory.Sync())
}

// corruptShardBlock takes any shard of volume, also one outside its current layout.
func (c *testCluster) corruptShardBlock(volume *volumemeta.Volume, entry volumemeta.Shard, block int64) {
	name := c.syncMap().Nodes[entry.Node].Name
	node := c.storageNodes[slices.IndexFunc(c.storageNodes, func(node *testNode) bool {
		return node.settings.Name == name
	})]
	require.NoError(c.t, node.shardDisk.CorruptByte(getShardFilePath(node, volume, entry),
		shardstore.GetBlockOffset(block)))
}

// corruptDataBlock changes one byte of a block of the data shard of slot.
func (c *testCluster) corruptDataBlock(volume *volumemeta.Volume, slot int, block int64) {
	node := c.listSlotNodes(volume, slot)[0]
	require.NoError(c.t, node.shardDisk.CorruptByte(getShardFilePath(node, volume, volume.Shards[slot]),
		shardstore.GetBlockOffset(block)))
}

// loseBlock corrupts one chunk of a block, stops the nodes of three others, and waits until the repair has committed.
func (c *testCluster) loseBlock(volume *volumemeta.Volume, block int64) (lostNodes []*testNode) {
	c.corruptDataBlock(volume, 0, block)
	lostNodes = c.listSlotNodes(volume, 1, 2, 12)
	c.stopNodes(lostNodes...)
	for _, node := range lostNodes {
		c.waitUntilLost(node)
	}
	require.NoError(c.t, c.admin.WaitUntilHealthy(c.ctx))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	require.False(c.t, status.IsHealthy)
	require.ElementsMatch(c.t, []int{-1, 3}, slices.Collect(maps.Keys(status.LogicalBytesByFaultTolerance)))
	require.Contains(c.t, fmt.Sprint(status.Outages), "1 block cannot be decoded")
	return lostNodes
}
