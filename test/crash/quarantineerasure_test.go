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
