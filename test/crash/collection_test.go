package crash

import (
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/cli/display"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore/memfs"
)

// EPERM is not a device error, so the nodes stay up.
func TestCollectionReportsFilesThatNodesCannotDelete(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putContent(markedKey, bytes.Repeat(marker, rowSize/len(marker)))
	// A row of an open volume is punched when it is freed, whereas a sealed volume is deleted with its last row.
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	var refusesPunches atomic.Bool
	refusesPunches.Store(true)
	c.setShardInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRemove || operation == memfs.OperationPunch && refusesPunches.Load() {
			return syscall.EPERM
		}
		return nil
	})
	c.deleteKey(markedKey)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NotEmpty(t, c.findMarker())
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), syscall.EPERM.Error())

	// F34: only the directory is immutable.
	refusesPunches.Store(false)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), syscall.EPERM.Error())
	require.Empty(t, c.findMarker())

	c.setShardInjector(nil)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(t, c.admin.CheckErasure(c.ctx))
	require.Empty(t, c.findMarker())
}

// startClusterWithFailedCollection returns once a collection has given up the rewrite of the row of the deleted marked
// object.
func startClusterWithFailedCollection(t *testing.T) *testCluster {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.settings.GarbageDelay = time.Hour
	c := startCluster(t, options)
	c.putContent(markedKey, bytes.Repeat(marker, 300))
	c.moveObjects(c.putObjects("kept/", []int64{1000}))
	c.deleteKey(markedKey)
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && isPackedFile(path) {
			return syscall.EAGAIN
		}
		return nil
	})
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	return c
}

// The old copy of the other member keeps the row, which no longer counts as having dead bytes.
func TestCollectionFailsIfALaterMoveHasOnlyCopiedItsRow(t *testing.T) {
	c := startClusterWithFailedCollection(t)
	c.setShardInjector(nil)
	// A sparse row moves together with an overdue small object.
	c.putObjects("later/", []int64{1000})
	c.setPackDelay(0)
	c.waitUntil("a background move has copied the row", func() string {
		if c.getStatus().Packing.DeadBytes > 0 {
			return "dead bytes"
		}
		return ""
	})
	require.NotEmpty(t, c.findMarker())
	// The new client has only the present summary, as has one whose wait ends now.
	c.replaceAdminClients()
	_, err := c.admin.CheckPacking(c.ctx)
	require.ErrorContains(t, err, "packed rows")
}

func TestLaterCollectionDoesNotHideTheFailureOfAnEarlierOne(t *testing.T) {
	c := startClusterWithFailedCollection(t)
	earlier, blocker := c.admin, c.newCallBlocker()
	c.replaceAdminClients()
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		blocker.blockCall(isPackedFile(path) &&
			(operation == memfs.OperationRemove || operation == memfs.OperationPunch))
		return nil
	})
	require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	c.waitUntil("the later collection has finished its moves", func() string {
		failure, _ := c.admin.CheckPacking(c.ctx)
		return failure
	})
	require.NotEmpty(t, c.findMarker())
	_, err := earlier.CheckPacking(c.ctx)
	require.ErrorContains(t, err, "bytes of deleted objects remain")
}

// The move has read the marked object, and is blocked in the read of another member until its destination has been
// dropped.
func TestBackgroundMoveLeavesNoDeletedByteInADestinationThatARequestHasSealed(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.putContent(markedKey, bytes.Repeat(marker, 300))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	markedVolume, _ := c.locateFirstRow(workload.Object{Key: markedKey})
	_, markedHolders := c.locateRowHolders(workload.Object{Key: markedKey})
	holdsMarked := func(node *testNode) bool { return slices.Contains(markedHolders, node) }
	// A move reads any copy of a small object, and a blocked read holds up its disk, so one object must share no disk
	// with the marked one.
	var kept []workload.Object
	for sharesDisk := true; sharesDisk; {
		kept = append(kept, c.putObjects(fmt.Sprintf("kept/%d/", len(kept)), []int64{1000, 2000, 3000})...)
		_, holders := c.locateRowHolders(kept[len(kept)-1])
		sharesDisk = slices.ContainsFunc(holders, holdsMarked)
		require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	}
	require.NotContains(t, c.listObjectVolumes(kept...), markedVolume.ID.String())
	blocker, readStarted := c.newCallBlocker(), make(chan struct{})
	signalRead := sync.OnceFunc(func() { close(readStarted) })
	var hasReadMarked atomic.Bool
	for _, node := range c.storageNodes {
		node.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
			name := filepath.Base(path)
			if operation == memfs.OperationRead && strings.HasPrefix(name, markedVolume.ID.String()+"-") {
				hasReadMarked.Store(true)
				signalRead()
			} else if !holdsMarked(node) || hasReadMarked.Load() {
				blocker.blockCall(operation == memfs.OperationRead && strings.HasPrefix(name, "1-"))
			}
			return nil
		})
	}
	c.setPackDelay(0)
	select {
	case <-readStarted:
	case <-c.ctx.Done():
		t.Fatal("no move has read the marked object")
	}
	destinations := slices.DeleteFunc(c.listVolumeIDs(1), func(id shard.VolumeID) bool { return !id.IsPacked() })
	require.Len(t, destinations, 1)

	c.deleteKey(markedKey)
	result := make(chan error, 1)
	go func() { result <- c.admin.CollectGarbage(c.ctx, true) }()
	c.waitUntil("the destination and the marked object's volume have been dropped", func() string {
		for _, id := range c.listVolumeIDs(1) {
			if id == destinations[0] || id == markedVolume.ID {
				return "volume " + id.String()
			}
		}
		return ""
	})
	blocker.releaseCalls()
	require.NoError(t, <-result)
	require.Empty(t, c.findMarker())
	require.NoError(t, c.s3.VerifyObjects(c.ctx, kept))
}

// deletePinnedObject leaves garbage that contains marker, with a pin that only renewPin renews.
func deletePinnedObject(t *testing.T, c *testCluster) (renewPin func()) {
	c.putContent(markedKey, bytes.Repeat(marker, rowSize/len(marker)))
	bucket, err := bucketmeta.GetBucket.Call(c.ctx, c.client.Router, metadata.RootTablet, c.getTarget().Bucket)
	require.NoError(t, err)
	id, address := bucket.SelectTablet(markedKey), metadata.ObjectAddress{Bucket: bucket.ID, Key: markedKey}
	response, err := metadata.GetObject.Call(c.ctx, c.client.Router, id, metadata.GetRequest{ObjectAddress: address})
	require.NoError(t, err)
	pin := metadata.PinRequest{
		ContentAddress: metadata.ContentAddress{ObjectAddress: address, Content: response.Object.Content}, Pin: 1,
	}
	renewPin = func() {
		_, err := metadata.UpdatePin.Call(c.ctx, c.client.Router, id, pin)
		require.NoError(t, err)
	}
	renewPin()

	c.deleteKey(markedKey)
	require.NotEmpty(t, c.findMarker())
	return renewPin
}

func TestCollectionOutlastsThePinOfADeadGateway(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	deletePinnedObject(t, c)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.Empty(t, c.findMarker())
}

func TestLaterRequestsDoNotPostponeACollection(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	renewPin := deletePinnedObject(t, c)
	result := make(chan error, 1)
	go func() { result <- c.admin.CollectGarbage(c.ctx, true) }()
	for range 30 {
		select {
		case err := <-result:
			require.NoError(t, err)
			return
		case <-time.After(2 * time.Second):
		}
		// The latest request always follows the latest renewal.
		renewPin()
		require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	}
	t.Fatal("the first collection has not finished after 30 later requests")
}

func TestFreedRowsArePunchedWhileARepairKeepsFailing(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 40))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	volume, _ := c.locateFirstRow(objects[0])
	nodes := c.listSlotNodes(volume, 0, 1, 2, 3)
	for _, node := range nodes {
		node.shardDisk.SetInjector(newRefusingInjector(memfs.OperationRead))
	}
	c.stopNodes(nodes[0])
	c.waitUntilLost(nodes[0])
	name := getFileName(volume, volume.Shards[4])
	allocatedBytes := c.listFileStates()[name].AllocatedBytes
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.LessOrEqual(t, c.listFileStates()[name].AllocatedBytes, allocatedBytes-chunkSize)
}

func TestCollectionFailsIfANodeKeepsRefusingPunches(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 40))
	node := c.storageNodes[0]
	node.shardDisk.SetInjector(newRefusingInjector(memfs.OperationPunch))
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	require.ErrorContains(t, c.admin.FreeGarbage(c.ctx, true), "node "+node.settings.Name)
	require.NoError(t, c.ctx.Err())
	node.shardDisk.SetInjector(nil)
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
}

func TestWaitForAMergeFailsWhileOldParityCannotBeDeleted(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	_, volume, _ := c.putSealedRow()
	node := c.listSlotNodes(volume, 12)[0]
	node.shardDisk.SetInjector(newRefusingInjector(memfs.OperationRemove))
	started := c.startConversion(wideProfile)
	_, err := display.WaitWithProgress(c.ctx, io.Discard, c.admin, started)
	require.ErrorContains(t, err, "node "+node.settings.Name)
	require.ErrorContains(t, err, syscall.EAGAIN.Error())

	node.shardDisk.SetInjector(nil)
	_, err = display.WaitWithProgress(c.ctx, io.Discard, c.admin, started)
	require.NoError(t, err)
	c.requireOnlyListedFiles(volume.ID)
}

func TestDeletedBytesLeaveQuarantinedFilesAtTheRelease(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putContent(markedKey, bytes.Repeat(marker, rowSize/len(marker)))
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	c.deleteKey(markedKey)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NotEmpty(t, c.findMarker())
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), "quarantine")

	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.Empty(t, c.findMarker())
}

// prepareLateWrite locates a data shard now. The result sends the marker to one of its blocks, as a paused process or a
// delayed TCP segment would.
func (c *testCluster) prepareLateWrite(
	class qos.Class, volume *volumemeta.Volume, slot int, block int64,
) (sendWrite func() error) {
	location, ranges := c.syncMap().LocateShard(volume, volume.Shards[slot]), shard.NewRanges(block, 1)
	chunks := make([]shard.Buffer, slot+1)
	for index := range chunks {
		chunks[index] = make(shard.Buffer, shard.GetBufferSize(1))
		copy(chunks[index].GetPayload(), bytes.Repeat(marker, 2))
	}
	writes, _ := storage.EncodeRow([]storage.Location{location}, ranges, chunks)
	credentials, err := rpc.LoadCredentials(c.storageNodes[0].settings.CredentialsFile)
	require.NoError(c.t, err)
	return func() error {
		client := rpc.NewClient(credentials, &rpc.Meter{})
		defer client.Close()
		return shardclient.New(client).WriteClientShards(qos.WithClass(c.ctx, class), location.Peer,
			writes[location.Peer], ranges[0], testTimeout)
	}
}

func (c *testCluster) restartAndCollect(node *testNode) {
	c.stopNodes(node)
	c.startNodes(node)
	require.NoError(c.t, c.admin.WaitUntilHealthy(c.ctx))
	require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
}

func TestLateWriteCannotRecreateADeletedShard(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects, volume, block := c.putSealedRow()
	sendWrite := c.prepareLateWrite(qos.ClassPacking, volume, 0, block)
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.restartAndCollect(c.listSlotNodes(volume, 0)[0])
	require.ErrorContains(t, sendWrite(), "cannot create a shard file")
	require.Empty(t, c.findMarker())
}

func TestLateDecodeCannotRewriteAFreedRow(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 20))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	volume, block := c.locateFirstRow(objects[0])
	c.loseBlock(volume, block)
	sendWrite := c.prepareLateWrite(qos.ClassRepair, volume, 5, block)
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.ErrorContains(t, sendWrite(), "have been freed")
	c.waitUntilHealthy()
	// Without a repair delay, the restart could replace the shard whose fence is under test.
	c.settings.RepairDelay = time.Hour
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.restartAndCollect(c.listSlotNodes(volume, 5)[0])
	require.ErrorContains(t, sendWrite(), "have been freed", "after a restart")
	require.Empty(t, c.findMarker())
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
