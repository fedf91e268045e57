package crash

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/control/controller"
	"restripe/internal/control/coordinator"
	"restripe/internal/devtools/workload"
	"restripe/internal/metadata"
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

// requireRecoveryOfLostMoves restarts the sole voter with a disk from before moveObjects. Writes and collections follow, and then a restore.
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
		later = append(later, c.putObjects(fmt.Sprintf("later-%d/", round), slices.Concat(smallSizes[:5], largeSizes))...)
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

func (c *testCluster) waitForSweeps() {
	c.t.Helper()
	c.waitUntil("all nodes are swept", func() string {
		if nodeCount, err := coordinator.CountPendingSweeps.Call(c.ctx, c.client.Router, metadata.RootTablet, 0); err != nil || nodeCount > 0 {
			return fmt.Sprintf("%d nodes, error %v", nodeCount, err)
		}
		return ""
	})
}

// The root and the tablet share a disk, so a claim stands for a move that the tablet alone has lost.
func TestTabletThatLacksAConfirmedMoveIsQuarantinedOnce(t *testing.T) {
	c := startSoleVoterCluster(t)
	restartVoter := func() {
		c.stopNodes(c.metadataNodes[1])
		c.startNodes(c.metadataNodes[1])
	}
	confirmClaim := func(claim controller.LineageClaim) controller.LineageClaim {
		confirmation, err := controller.ConfirmLineages.Call(c.ctx, c.client.Router, metadata.RootTablet, []controller.LineageClaim{claim})
		require.NoError(t, err)
		return controller.LineageClaim{Tablet: claim.Tablet, Lineage: confirmation.Heads[claim.Tablet]}
	}
	objects := c.putObjects("moved/", smallSizes)
	c.moveObjects(objects)
	restartVoter()
	require.False(t, c.syncMap().Restore.HasQuarantine)

	claim := confirmClaim(controller.LineageClaim{Tablet: 1})
	require.GreaterOrEqual(t, claim.Lineage.MovedBytes, sumSizes(objects))
	claim.Lineage.MovedBytes++
	confirmClaim(claim)
	restartVoter()
	require.True(t, c.syncMap().Restore.HasLostMoves)

	require.NoError(t, c.admin.ForceQuarantineRelease(c.ctx))
	restartVoter()
	require.Zero(t, c.syncMap().Restore)
}
