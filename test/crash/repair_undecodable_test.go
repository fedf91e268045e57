package crash

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/reporting"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// partitionByReadability requires that exactly the objects whose reads fail are listed as unreadable.
func (c *testCluster) partitionByReadability(objects []workload.Object) (readable, unreadable []workload.Object) {
	var expectedKeys, listedKeys []string
	for _, object := range objects {
		if c.s3.VerifyObjects(c.ctx, []workload.Object{object}) == nil {
			readable = append(readable, object)
		} else {
			unreadable, expectedKeys = append(unreadable, object), append(expectedKeys, object.Key)
		}
	}
	report, err := c.admin.ListDamagedObjects(c.ctx, dataadmin.DamageRequest{
		MinCondition: redundancy.Unverified, Limit: len(objects),
	})
	require.NoError(c.t, err)
	for _, object := range report.Objects {
		listedKeys = append(listedKeys, object.Key)
	}
	require.ElementsMatch(c.t, expectedKeys, listedKeys)
	return readable, unreadable
}

func TestUndecodableBlockIsSkippedAndDecodedAfterANodeReturns(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 20))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	volume, block := c.locateFirstRow(objects[0])
	lostNodes := c.loseBlock(volume, block+1)

	// The second repair skips the block too, so that its chunk of slot 3 exists only on a lost node.
	laterLostNode := c.listSlotNodes(volume, 3)[0]
	c.stopNodes(laterLostNode)
	c.waitUntilLost(laterLostNode)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	shardCount := c.getVolume(volume.ID).ShardCount
	_, unreadable := c.partitionByReadability(objects)
	require.Equal(t, objects[:1], unreadable)
	require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "1 block cannot be decoded")
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.Equal(t, shardCount, c.getVolume(volume.ID).ShardCount,
		"a read, a scrub or an audit has taken the skipped block for new damage")
	selector := cluster.NodeSelector{Names: []string{lostNodes[0].settings.Name}}
	require.ErrorContains(t, c.admin.RemoveNodes(c.ctx, selector, true, true), "undecodable blocks")
	preview, err := reporting.CollectPreviews(c.ctx, c.client, c.syncMap(),
		reporting.PreviewRequest{Nodes: volume.ListSlotNodes()[4:5]})
	require.NoError(t, err)
	require.Equal(t, 1, preview.Refusals.VolumeCount, "a stop of a node with a remaining chunk")

	c.startNodes(lostNodes[0], laterLostNode)
	require.Empty(t, c.waitUntilHealthy().Outages)
	require.Empty(t, c.getVolume(volume.ID).Retiring)
	c.verifyWithLossOfAnyNodes(objects)
}

func TestPackedRowWithUndecodableBlockIsFreedWithItsUnreadableMembers(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{6000}, 64))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	volume := c.findFullWidthVolume()
	require.True(t, volume.ID.IsPacked())
	c.loseBlock(volume, 0)
	readable, unreadable := c.partitionByReadability(objects)
	require.NotEmpty(t, unreadable)
	require.LessOrEqual(t, len(unreadable), 6, "3 data chunks of the block are lost, and each has at most 2 members")

	require.NoError(t, c.s3.DeleteObjects(c.ctx, unreadable))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	status := c.waitUntilHealthy()
	require.True(t, status.IsHealthy, "problems %q, outages %q", status.Problems, status.Outages)
	c.verifyWithLossOfAnyNodes(readable)
}

// A restore leaves this state if a row was freed after the backup, and a node that does not answer may still hold it.
func TestRowThatMostShardsLackCostsOnlyItsObject(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 20))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	volume, block := c.locateFirstRow(objects[0])
	c.stopNodes(c.storageNodes...)
	for _, entry := range volume.Shards[1:] {
		node := c.listSlotNodes(volume, volume.Code.GetSlot(entry.Role))[0]
		directory, err := node.shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(node, volume, entry)))
		require.NoError(t, err)
		file, err := directory.OpenFile(getFileName(volume, entry), shardstore.OpenExisting)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.PunchHole(shardstore.GetBlockOffset(block), chunkSize), file.Sync(),
			file.Close(), directory.Close()))
	}
	c.startNodes(c.storageNodes...)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	readable, unreadable := c.partitionByReadability(objects)
	require.Equal(t, objects[:1], unreadable)
	c.verifyWithLossOfAnyNodes(readable)
}

func TestReadableRowWithoutChecksumsRegainsItsRedundancy(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects, volume, block := c.putSealedRow()
	nodes := c.listSlotNodes(volume, 0, 1, 2, 12)
	const checksumEntrySize = 16
	require.NoError(t, nodes[0].shardDisk.CorruptByte(getShardFilePath(nodes[0], volume, volume.Shards[0]),
		block*checksumEntrySize))
	c.stopNodes(nodes[1:]...)
	for _, node := range nodes[1:] {
		c.waitUntilLost(node)
	}
	require.Empty(t, c.waitUntilHealthy().Outages)
	c.verifyWithLossOfAnyNodes(objects)
}

func TestListingOfDamagedObjectsCountsSilentNodesAsDown(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	filter := reporting.DamageFilter{SilentNodes: volume.ListSlotNodes()[:4], MinCondition: redundancy.Unreadable}
	bucket, err := bucketmeta.GetBucket.Call(c.ctx, c.client.Router, metadata.RootTablet, c.getTarget().Bucket)
	require.NoError(t, err)
	query := reporting.DamageQuery{
		DamageFilter: filter, ContentSpan: metadata.ContentSpan{Bucket: bucket.ID}, Limit: 10,
	}
	page, err := reporting.ListDamagedObjects.Call(c.ctx, c.client.Router, 1, query)
	require.NoError(t, err)
	require.Len(t, page.Objects, 1)
}

func TestVolumeWithOnlyLostRowsIsRepaired(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects, volume, _ := c.putSealedRow()
	directory := c.backUpMetadata()
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	// Not even a row of one data chunk is decodable without these slots.
	nodes := c.listSlotNodes(volume, 0, 12, 13, 14)
	c.stopNodes(nodes...)
	c.wipeMetadata()
	c.restoreWithMissingNodes(directory, len(nodes))
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	c.requireUnreadable(objects)
}

func TestNarrowRowsAreRepairedBesideRowsThatLackTooManyShards(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	wide := c.putObjects("wide/", slices.Repeat([]int64{rowSize}, 40))
	narrow := c.putObjects("narrow/", slices.Repeat([]int64{chunkSize + 1}, 40))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	wideVolumes := c.listVolumeNames(wide)
	index := slices.IndexFunc(narrow, func(object workload.Object) bool {
		return wideVolumes[c.listObjectVolumes(object)[0]]
	})
	require.NotEqual(t, -1, index)
	volume, _ := c.locateFirstRow(narrow[index])
	nodes := c.listSlotNodes(volume, 0, 9, 10, 11)
	c.setShardInjector(refuseReadsAndBackgroundWork)
	c.loseNodes(nodes...)
	c.setShardInjector(nil)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	c.verifyWithLossOfAnyNodes(narrow[index : index+1])

	c.startNodes(nodes[1])
	require.Empty(t, c.waitUntilHealthy().Outages)
	c.verifyWithLossOfAnyNodes(slices.Concat(wide, narrow))
}

func TestReadableMembersOfUndecodableRowAreMovedInAQuarantine(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{6000}, 64))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	volume, files := c.findFullWidthVolume(), c.listShardFileStates()
	nodes := c.listSlotNodes(volume, 0, 1, 2, 12)
	require.NoError(t, nodes[0].shardDisk.CorruptByte(getShardFilePath(nodes[0], volume, volume.Shards[0]), 0))
	c.loseNodes(nodes[1:]...)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	c.verifyWithLossOfAnyNodes(objects)
	remaining := c.listShardFileStates()
	for name, state := range files {
		require.GreaterOrEqual(t, remaining[name].AllocatedBytes, state.AllocatedBytes, "quarantined file %s", name)
	}

	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestAuditFindsAbsentChecksumPage(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	node, entry := c.listSlotNodes(volume, 12)[0], volume.Shards[12]
	c.stopNodes(node)
	directory, err := node.shardDisk.OpenDirectory(filepath.Dir(getShardFilePath(node, volume, entry)))
	require.NoError(t, err)
	file, err := directory.OpenFile(getFileName(volume, entry), shardstore.OpenExisting)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.PunchHole(0, shardstore.GetBlockOffset(0)), file.Sync(), file.Close(),
		directory.Close()))
	c.startNodes(node)
	c.waitUntilHealthy()
	require.NotEqual(t, entry.Number, c.getVolume(volume.ID).Shards[12].Number)
}

func (c *testCluster) waitUntilOnlyBlockedRepairsRemain() {
	c.t.Helper()
	c.waitUntil("only blocked repairs remain", func() string {
		status, err := c.admin.GetStatus(c.ctx)
		require.NoError(c.t, err)
		if status.RepairVolumeCount == status.BlockedRepairCount {
			return ""
		}
		return fmt.Sprint(status.Problems)
	})
}

// loseSlots returns the nodes of slots once they are lost and every possible repair has finished.
func (c *testCluster) loseSlots(id shard.VolumeID, slots ...int) []*testNode {
	nodes := c.listSlotNodes(c.getVolume(id), slots...)
	c.setShardInjector(refuseReadsAndBackgroundWork)
	c.loseNodes(nodes...)
	c.setShardInjector(nil)
	c.waitUntilOnlyBlockedRepairsRemain()
	return nodes
}

// putWideRowBesideNarrowRows returns an object of one full row whose volume also holds narrow rows. It repeats the
// writes if the open volumes have changed between them.
func (c *testCluster) putWideRowBesideNarrowRows() workload.Object {
	for attempt := 0; ; attempt++ {
		wide := c.putObjects(fmt.Sprintf("wide/%d/", attempt), slices.Repeat([]int64{rowSize}, 20))
		narrow := c.putObjects(fmt.Sprintf("narrow/%d/", attempt), slices.Repeat([]int64{chunkSize + 1}, 40))
		require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
		narrowVolumes := c.listVolumeNames(narrow)
		for _, object := range wide {
			if narrowVolumes[c.listObjectVolumes(object)[0]] {
				return object
			}
		}
	}
}

func TestStripeIsRepairedInBlocksThatAnotherStripeCannotDecode(t *testing.T) {
	for name, scenario := range map[string]struct {
		corruptSlots []int
		// lostSlotGroups are the slots of one stripe whose nodes are lost together, and later return.
		lostSlotGroups [][]int
		// otherSlots are lost afterwards, one at a time, and do not return.
		otherSlots []int
	}{
		"repair of narrow rows":            {nil, [][]int{{0, 3, 4, 5}}, []int{6, 7, 8, 9}},
		"narrow rows and lost parity":      {nil, [][]int{{6, 7, 8, 9}, {12}}, []int{12, 13, 14, 0, 1}},
		"corrupt block":                    {[]int{0}, [][]int{{3, 4, 5}}, []int{6, 7, 8, 9}},
		"corrupt block and lost parity":    {[]int{6}, [][]int{{7, 8, 12}}, []int{0, 1, 2, 3}},
		"corrupt block and blocked repair": {[]int{6}, [][]int{{9, 10, 11}, {8, 9, 10, 11}}, []int{0, 1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newRepairOptions(erasure.Nested, narrowProfile)
			options.storageNodeCount, options.rackCount, options.settings.TabletCount = 26, 13, 1
			c := startCluster(t, options)
			wide := c.putWideRowBesideNarrowRows()
			volume, block := c.locateFirstRow(wide)
			for _, slot := range scenario.corruptSlots {
				c.corruptDataBlock(volume, slot, block)
			}
			var returningNodes []*testNode
			for _, slots := range scenario.lostSlotGroups {
				returningNodes = append(returningNodes, c.loseSlots(volume.ID, slots...)...)
			}
			require.NotEmpty(t, c.getVolume(volume.ID).UndecodableBlocks)
			for _, slot := range scenario.otherSlots {
				c.loseSlots(volume.ID, slot)
			}
			c.startNodes(returningNodes...)
			require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
			c.verifyWithLossOfAnyNodes([]workload.Object{wide})
		})
	}
}

func TestLostParityIsRebuiltBesideABlockedStripe(t *testing.T) {
	for name, scenario := range map[string]struct {
		basis        erasure.Basis
		blockedSlots []int
		otherSlot    int
	}{
		"nested, first stripe blocked":    {erasure.Nested, []int{0, 1, 2, 3}, 6},
		"nested, second stripe blocked":   {erasure.Nested, []int{6, 7, 8, 9}, 0},
		"separate, second stripe blocked": {erasure.Separate, []int{6, 7, 8, 9}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			options := newRepairOptions(scenario.basis, narrowProfile)
			options.storageNodeCount, options.rackCount, options.settings.TabletCount = 26, 13, 1
			c := startCluster(t, options)
			objects := c.putObjects("wide/", []int64{rowSize})
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			volume, _ := c.locateFirstRow(objects[0])
			returningNodes := c.loseSlots(volume.ID, scenario.blockedSlots...)
			for _, slot := range []int{12, 13, 14, scenario.otherSlot} {
				c.loseSlots(volume.ID, slot)
			}
			c.startNodes(returningNodes...)
			require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
			c.verifyWithLossOfAnyNodes(objects)
		})
	}
}

func TestParityBesideABlockedStripeIsScrubbed(t *testing.T) {
	options := newRepairOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.rackCount, options.settings.TabletCount = 26, 13, 1
	c := startCluster(t, options)
	objects, volume, block := c.putSealedRow()
	returningNodes := c.loseSlots(volume.ID, 6, 7, 8, 9)
	c.loseSlots(volume.ID, 12)
	findStripeParity := func() (parity volumemeta.Shard, isFound bool) {
		for _, entry := range c.getVolume(volume.ID).Retiring {
			if entry.Number >= volume.ShardCount && entry.Role == erasure.NewParityRole(0, 0, 6) &&
				entry.Damage == volumemeta.Intact {
				return entry, true
			}
		}
		return parity, false
	}
	corrupted, isFound := findStripeParity()
	require.True(t, isFound)
	c.corruptShardBlock(volume, corrupted, block)
	require.NoError(t, c.admin.Scrub(c.ctx, false))
	c.waitUntil("the corrupt parity has been built again", func() string {
		if parity, isFound := findStripeParity(); !isFound || parity.Number == corrupted.Number {
			return fmt.Sprintf("%+v", parity)
		}
		return ""
	})
	c.startNodes(returningNodes...)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	c.verifyWithLossOfAnyNodes(objects)
}

func TestOnlyUnreadablePartsOfADamagedPackedRowAreLost(t *testing.T) {
	const uploadCount, partSize = 20, 6000
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	client, bucket, uploadIDs := c.newS3Client(), c.getTarget().Bucket, map[string]string{}
	content := bytes.Repeat([]byte("part"), partSize/len("part"))
	var parts []minio.CompletePart
	for index := range uploadCount {
		key := fmt.Sprint("upload/", index)
		uploadID, err := client.NewMultipartUpload(c.ctx, bucket, key, minio.PutObjectOptions{})
		require.NoError(t, err)
		part, err := client.PutObjectPart(c.ctx, bucket, key, uploadID, 1, bytes.NewReader(content), partSize,
			minio.PutObjectPartOptions{})
		require.NoError(t, err)
		uploadIDs[key], parts = uploadID, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}
	}
	objects := c.putObjects("objects/", []int64{partSize})
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	volume, block := c.locateFirstRow(objects[0])
	require.True(t, volume.ID.IsPacked())
	// No move takes the readable members out of the row.
	c.setShardInjector(func(_ memfs.Operation, path string) error {
		if isPackedFile(path) && !strings.HasPrefix(filepath.Base(path), volume.ID.String()) {
			return syscall.ENOSPC
		}
		return nil
	})
	for slot := range 4 {
		c.corruptDataBlock(volume, slot, block+1)
	}
	require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "1 block cannot be decoded")

	lostCount := 0
	for key, uploadID := range uploadIDs {
		listing, err := client.ListObjectParts(c.ctx, bucket, key, uploadID, 0, 1)
		require.NoError(t, err)
		_, err = client.CompleteMultipartUpload(c.ctx, bucket, key, uploadID, parts, minio.PutObjectOptions{})
		if err != nil {
			require.Equal(t, "InvalidPart", minio.ToErrorResponse(err).Code)
			require.Empty(t, listing.ObjectParts)
			lostCount++
			continue
		}
		require.Len(t, listing.ObjectParts, 1)
		body, _, _, err := client.GetObject(c.ctx, bucket, key, minio.GetObjectOptions{})
		require.NoError(t, err)
		stored, err := io.ReadAll(body)
		require.NoError(t, errors.Join(err, body.Close()))
		require.Equal(t, content, stored)
	}
	require.True(t, lostCount >= 3 && lostCount <= 8,
		"%d parts are lost, and each of the 4 corrupt blocks has 1 or 2 members, of which one may be the object",
		lostCount)
}
