package crash

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

func TestFourNodesThatAreLostDuringAConversionAreRepaired(t *testing.T) {
	source, target := erasure.Profile{DataCount: 12, ParityCount: 4}, erasure.Profile{DataCount: 6, ParityCount: 4}
	options := newClusterOptions(erasure.Nested, source)
	// With a rack for each node, any spare can replace any holder.
	options.storageNodeCount, options.rackCount, options.settings.Code.ParitySlots = 20, 20, source.ParityCount
	c := startCluster(t, options)
	objects := c.putObjects("early/", []int64{rowSize, 5 * rowSize})
	volume := c.findFullWidthVolume()
	firstLosses, laterLosses := c.listSlotNodes(volume, 0, 1, 2, 3), c.listSlotNodes(volume, 4, 5, 6, 7)
	b := c.setBreakpoint(volume, target, stagePending, isNewShardSync)
	started := c.startConversion(target)
	c.waitUntilStep(b, conversionStep{name: "parity unsynced", stage: stagePending, hasFiles: hasOnlyUnsyncedFiles})
	c.simulatePowerLoss(b, false)

	c.stopNodes(firstLosses...)
	c.resumeBackgroundWork()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	objects = append(objects, c.putObjects("late/", mixedSizes)...)

	c.settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.finishConversion(started, target)
	c.stopNodes(laterLosses...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
