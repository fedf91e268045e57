package crash

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/fencing"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet/vfstest"
)

// The tablet issues the number of the packed volume again, after which a sweep takes its files for orphans.
func TestObjectsSurviveRollbackOfTheirMoves(t *testing.T) {
	c := startSoleVoterCluster(t)
	c.waitForNewLineage("")
	c.requireRecoveryOfLostMoves(nil, c.moveObjects)
}

// The tablet lists the packed volume, whose audit takes the later rows for those of failed moves.
func TestObjectsSurviveRollbackOfMovesIntoListedVolume(t *testing.T) {
	c := startSoleVoterCluster(t)
	c.waitForNewLineage("")
	packInBackground := func() {
		c.setPackDelay(100 * time.Millisecond)
		c.waitUntil("all objects are packed", func() string {
			if byteCount := c.getStatus().Packing.UnpackedBytes; byteCount > 0 {
				return fmt.Sprintf("%d unpacked bytes", byteCount)
			}
			return ""
		})
		c.setPackDelay(time.Hour)
	}
	earlier := c.putObjects("earlier/", smallSizes)
	packInBackground()
	c.requireRecoveryOfLostMoves(earlier, func(objects []workload.Object) {
		listed := c.listVolumeNames(earlier)
		packInBackground()
		require.Equal(t, listed, c.listVolumeNames(objects))
		require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	})
}

// requireRecoveryOfLostMoves restarts the sole voter with a disk from before moveObjects. Writes and collections
// follow, and then a restore.
func (c *testCluster) requireRecoveryOfLostMoves(earlier []workload.Object, moveObjects func([]workload.Object)) {
	t, gateway, voter := c.t, c.metadataNodes[0], c.metadataNodes[1]
	objects := c.putObjects("moved/", smallSizes)
	oldDisk := vfstest.CrashClone(voter.metadataDisk, vfs.CrashCloneCfg{})
	moveObjects(objects)

	running := append([]*testNode{gateway, voter}, c.storageNodes...)
	c.stopNodes(running...)
	for _, node := range c.storageNodes {
		node.dropUnsyncedMetadata()
	}
	voter.metadataDisk = oldDisk
	c.replaceAdminClients()
	c.startNodes(running...)
	var later []workload.Object
	for round := range 3 {
		later = append(later, c.putObjects(fmt.Sprintf("later-%d/", round),
			slices.Concat(smallSizes[:5], largeSizes))...)
		require.NoError(t, c.admin.FreeGarbage(c.ctx, false))
		c.waitForSweeps()
	}
	status, releaseErr := c.getStatus(), c.admin.ReleaseQuarantine(c.ctx)

	directory := c.backUpMetadata()
	c.metadataNodes = c.metadataNodes[:2]
	c.wipeMetadata()
	report := c.restoreMetadata(directory)
	require.GreaterOrEqual(t, report.MovedExtentCount, int64(len(objects)))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, slices.Concat(earlier, objects, later)))
	require.Contains(t, fmt.Sprint(status.Problems), "lost committed moves")
	require.ErrorContains(t, releaseErr, "lost committed moves")
	c.releaseQuarantine(slices.Concat(earlier, objects, later))
}

// The root and the tablet share a disk, so a claim stands for a move that the tablet alone has lost.
func TestTabletThatLacksAConfirmedMoveIsQuarantinedOnce(t *testing.T) {
	c := startSoleVoterCluster(t)
	restartVoter := func() {
		c.stopNodes(c.metadataNodes[1])
		c.startNodes(c.metadataNodes[1])
	}
	confirmClaim := func(claim fencing.LineageClaim) fencing.LineageClaim {
		confirmation, err := fencing.ConfirmLineages.Call(c.ctx, c.client.Router, metadata.RootTablet,
			[]fencing.LineageClaim{claim})
		require.NoError(t, err)
		return fencing.LineageClaim{Tablet: claim.Tablet, Lineage: confirmation.Heads[claim.Tablet]}
	}
	objects := c.putObjects("moved/", smallSizes)
	c.moveObjects(objects)
	restartVoter()
	require.False(t, c.syncMap().Restore.HasQuarantine)

	claim := confirmClaim(fencing.LineageClaim{Tablet: 1})
	require.GreaterOrEqual(t, claim.Lineage.MovedBytes, sumSizes(objects))
	claim.Lineage.MovedBytes++
	confirmClaim(claim)
	restartVoter()
	require.True(t, c.syncMap().Restore.HasLostMoves)

	require.NoError(t, c.admin.ForceQuarantineRelease(c.ctx))
	restartVoter()
	require.Zero(t, c.syncMap().Restore)
}

// The storage nodes have the later count of moved bytes, but their probes fail. The test takes the steps of a deletion
// itself, because a real sweep or audit would race with the failure detector.
func TestRegressedRootAuthorizesNoDeletionBeforeItsFirstProbeReply(t *testing.T) {
	c := startSoleVoterCluster(t)
	voter, object := c.metadataNodes[1], workload.Object{Key: markedKey}
	c.waitForNewLineage("")
	c.putContent(markedKey, bytes.Repeat(marker, 300))
	oldDisk := vfstest.CrashClone(voter.metadataDisk, vfs.CrashCloneCfg{})
	c.moveObjects([]workload.Object{object})
	packed, _ := c.locateFirstRow(object)
	require.NotEmpty(t, c.findMarker())

	c.stopNodes(c.metadataNodes[0], voter)
	c.deleteVolumeUnderRegressedRoot(packed, oldDisk)
	require.NotEmpty(t, c.findMarker(), "the only copy of the moved object")
}

// The destination shares few nodes with the source, and loses power when the first old copy is punched.
func TestDestinationOfAMoveDefendsItsRowsAfterAPowerLoss(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.settings.GarbageDelay = 30, 0
	c := startSoleVoterClusterWithOptions(t, options)
	voter, object := c.metadataNodes[1], workload.Object{Key: markedKey}
	c.waitForNewLineage("")
	// Staging volumes have their own ring sequence, which starts on the same nodes as that of general and packed
	// volumes. This general volume takes the first index, so that the packed volume gets the other 15 nodes.
	c.putObjects("large/", []int64{rowSize})
	c.putContent(markedKey, bytes.Repeat(marker, 300))
	staged, _ := c.locateFirstRow(object)
	oldDisk := vfstest.CrashClone(voter.metadataDisk, vfs.CrashCloneCfg{})

	durableDisks, punchStarted := map[*testNode]*vfs.MemFS{}, make(chan struct{})
	cloneDisks := sync.OnceFunc(func() {
		defer close(punchStarted)
		for _, node := range c.storageNodes {
			durableDisks[node] = vfstest.CrashClone(node.metadataDisk, vfs.CrashCloneCfg{})
		}
	})
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationPunch && strings.HasPrefix(filepath.Base(path), staged.ID.String()+"-") {
			cloneDisks()
		}
		return nil
	})
	c.setPackDelay(100 * time.Millisecond)
	select {
	case <-punchStarted:
	case <-c.ctx.Done():
		t.Fatal("no old copy has been punched")
	}
	packed, _ := c.locateFirstRow(object)
	require.Equal(t, volumemeta.PackedVolume, packed.Kind)
	require.NotContains(t, staged.ListSlotNodes(), packed.Shards[0].Node)

	clusterMap := c.syncMap()
	c.stopNodes(c.listNodes()...)
	for node, disk := range durableDisks {
		node.metadataDisk = disk
		node.startServer()
	}
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		c.waitUntil("node "+node.Name+" serves its shards", func() string {
			if _, err := shardclient.New(c.client.RPC).ListShards(c.ctx, node.GetPeer(), 1); err != nil {
				return err.Error()
			}
			return ""
		})
	}
	c.deleteVolumeUnderRegressedRoot(packed, oldDisk)
	require.Contains(t, c.findMarker(), getFileName(packed, packed.Shards[0]), "the only copy of the moved object")
}

// deleteVolumeUnderRegressedRoot starts the sole voter with oldDisk, and sends the deletions of a sweep while all
// probes fail.
func (c *testCluster) deleteVolumeUnderRegressedRoot(packed *volumemeta.Volume, oldDisk *vfs.MemFS) {
	t, voter := c.t, c.metadataNodes[1]
	c.setShardInjector(newRefusingInjector(memfs.OperationGetDiskSpace))
	voter.metadataDisk = oldDisk
	c.replaceAdminClients()
	voter.startServer()
	var confirmation fencing.LineageConfirmation
	c.waitUntil("the regressed root confirms lineages", func() string {
		var err error
		if confirmation, err = fencing.ConfirmLineages.Call(c.ctx, c.client.Router, metadata.RootTablet,
			nil); err != nil {
			return err.Error()
		}
		return ""
	})
	credentials, err := rpc.LoadCredentials(voter.settings.CredentialsFile)
	require.NoError(t, err)
	voterClient := rpc.NewClient(credentials, &rpc.Meter{})
	defer voterClient.Close()
	clusterMap, ctx := c.syncMap(), storage.WithRootLineage(c.ctx, confirmation.RootLineage)
	for _, entry := range packed.Shards {
		location := storage.Location{Shard: packed.GetShardID(entry), Peer: clusterMap.Nodes[entry.Node].GetPeer()}
		if clusterMap.Restore.IsQuarantined(location.Shard) {
			continue
		}
		if err := shardclient.New(voterClient).DeleteShard(ctx, location); err != nil {
			require.ErrorIs(t, err, storage.ErrObsoleteLeader)
		}
	}
}

// The repair of the listed shards issues the numbers of their drained copies again, after which a sweep takes those for
// orphans.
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
			reply, err := liveness.ProbeNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: node.settings.Address},
				liveness.ProbeRequest{})
			if err != nil || reply.LineageHead.MovedBytes != chunkSize {
				return fmt.Sprintf("%+v, error %v", reply.LineageHead, err)
			}
			return ""
		})
	}
}

func TestLostMovesAreAnOutage(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, voter := c.metadataNodes[0], c.metadataNodes[1]
	c.waitForNewLineage("")
	objects := c.putObjects("moved/", smallSizes)
	oldDisk := vfstest.CrashClone(voter.metadataDisk, vfs.CrashCloneCfg{})
	c.moveObjects(objects)
	require.Empty(t, c.getStatus().Outages)

	c.stopNodes(gateway, voter)
	voter.metadataDisk = oldDisk
	c.replaceAdminClients()
	c.startNodes(gateway, voter)
	status := c.getStatus()
	require.Contains(t, fmt.Sprint(status.Outages), "moved objects may be unreadable")
	require.Negative(t, status.MinFaultTolerance)
}

func TestRootThatHasLostAChangeOfMembersIsNotHealthy(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	objects, oldLineage := c.putObjects("moved/", smallSizes), c.waitForNewLineage("")
	oldDisk := first.cloneMetadataDisk()
	c.startNodes(second)
	c.waitForVoterCount(2)
	c.waitForNewLineage(oldLineage)
	c.moveObjects(objects)
	require.Empty(t, c.getStatus().Outages)

	c.stopNodes(gateway, first, second)
	first.metadataDisk = oldDisk
	c.startSecondRoot(first)
	gateway.startServer()
	c.waitUntilReady(append([]*testNode{gateway, first}, c.storageNodes...))
	status := c.getStatus()
	require.Contains(t, fmt.Sprint(status.Problems), "lacks a change of its members")
	require.Contains(t, fmt.Sprint(status.Outages), "moved objects may be unreadable")
	require.Negative(t, status.MinFaultTolerance)
	waitCtx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	require.Error(t, c.admin.WaitUntilHealthy(waitCtx))

	directory := c.backUpMetadata()
	c.metadataNodes = c.metadataNodes[:2]
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.releaseQuarantine(objects)
	require.Empty(t, c.getStatus().Outages)
}

func TestStatusNamesTheRemedyForANodeThatHasFollowedASecondRoot(t *testing.T) {
	c := startSoleVoterCluster(t)
	c.putObjects("objects/", smallSizes)
	c.waitForNewLineage("")
	node := c.storageNodes[0]
	path := filepath.Join(node.settings.Directory, "root-lineage.json")
	c.stopNodes(node)
	file, err := node.metadataDisk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte(`{"format_version":1,"tokens":[1]}`))
	require.NoError(t, errors.Join(err, file.Close()))
	c.startNodes(node)
	require.Regexp(t, "refused by 1 storage node, such as "+node.settings.Name+": .* without root-lineage.json",
		fmt.Sprint(c.getStatus().Problems))

	c.stopNodes(node)
	require.NoError(t, node.metadataDisk.Remove(path))
	c.startNodes(node)
	require.Empty(t, c.waitUntilHealthy().Outages)
}
