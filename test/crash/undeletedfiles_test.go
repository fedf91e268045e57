package crash

import (
	"bytes"
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cli/display"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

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
