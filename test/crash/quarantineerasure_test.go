package crash

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

func TestQuarantineKeepsNoBytesOfLaterObjects(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putObjects("earlier/", []int64{3000, rowSize})
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	for _, size := range []int{3000, rowSize} {
		c.putObjects("later/", []int64{3000, rowSize})
		c.putContent(markedKey, bytes.Repeat(marker, size/len(marker)))
		require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
		require.NotEmpty(t, c.findMarker())
		c.deleteKey(markedKey)
		require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
		require.Empty(t, c.findMarker(), "size %d", size)
	}
}

// F242: the release follows the passes of the collection, and precedes its check.
func TestCollectionFailsIfItsQuarantineIsReleasedMeanwhile(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putObjects("earlier/", []int64{3000, 3000})
	c.putContent(markedKey, bytes.Repeat(marker, 3000/len(marker)))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	directory := c.backUpMetadata()
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.waitUntilHealthy()
	c.deleteKey(markedKey)

	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	require.NotEmpty(t, c.findMarker())
	require.ErrorContains(t, c.admin.CheckErasure(c.ctx), "the quarantine was released during the collection")

	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NoError(t, c.admin.CheckErasure(c.ctx))
	require.Empty(t, c.findMarker())
}
