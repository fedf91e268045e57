package crash

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

// The split has more volumes than workers, and needs about a minute at its cap of 100 KB/s.
func TestRequestedScrubDoesNotWaitForAWave(t *testing.T) {
	const rowCount = 256
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.linkBandwidth, options.settings.ConversionCap, options.settings.VolumeSize = 1e9, 1e-4, 4*rowSize
	c := startCluster(t, options)
	objects := c.putObjects("objects/", slices.Repeat([]int64{4 * rowSize}, rowCount/4))
	c.startConversion(narrowProfile)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.Greater(t, c.getStatus().LogicalBytesByProfile["12+3"], int64(rowCount*rowSize/4))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
