package crash

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
)

// startClusterWithFailedCollection returns once a collection has given up the rewrite of the row of the deleted marked object.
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
		blocker.blockCall(isPackedFile(path) && (operation == memfs.OperationRemove || operation == memfs.OperationPunch))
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

// The move has read the marked object, and is blocked in the read of another member until its destination has been dropped.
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
