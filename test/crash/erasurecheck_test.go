package crash

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

// EPERM is not a device error, so the nodes stay up.
func TestCollectionReportsFilesThatNodesCannotDelete(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putContent(markedKey, bytes.Repeat(marker, rowSize/len(marker)))
	// A row of an open volume is punched when it is freed, whereas a sealed volume is deleted with its last row.
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.setShardInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRemove {
			return syscall.EPERM
		}
		return nil
	})
	c.deleteKey(markedKey)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NotEmpty(t, c.findMarker())
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), syscall.EPERM.Error())

	c.setShardInjector(nil)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(t, c.admin.CheckErasure(c.ctx))
	require.Empty(t, c.findMarker())
}
