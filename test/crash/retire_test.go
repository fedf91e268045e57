package crash

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/control/controller"
	"restripe/internal/metadata"
)

// narrowOnlySlotLosses are readable as 6+3 and fatal as 12+3.
var narrowOnlySlotLosses = []int{0, 1, 6, 7}

func (c *testCluster) removeShardFile(volume *metadata.Volume, slot int) {
	node := c.listSlotNodes(volume, slot)[0]
	directory, err := node.shardDisk.OpenDirectory(filepath.Join(node.settings.Directory, config.ShardSubdirectory))
	require.NoError(c.t, err)
	defer directory.Close()
	require.NoError(c.t, directory.RemoveFile(getFileName(volume, volume.Shards[slot])))
	require.NoError(c.t, directory.Sync())
}

// Neither merge reads a data shard, so only the audit of the retire step can find that some are gone.
func TestMergeRepairsUndetectedLossesBeforeRetiringParity(t *testing.T) {
	markParallel(t)
	for _, basis := range bases {
		t.Run(string(basis), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(basis, narrowProfile))
			objects := c.putObjects("objects/", mixedSizes)
			// This seals and audits the volumes.
			require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			volume := c.findFullWidthVolume()
			for _, slot := range narrowOnlySlotLosses {
				c.removeShardFile(volume, slot)
			}
			c.finishConversion(c.startConversion(wideProfile), wideProfile)
			c.verifyWithNodeLosses("after the wave", volume.ID, objects)
		})
	}
}

func TestCommittedMergeKeepsOldParityWhileNodesAreDown(t *testing.T) {
	markParallel(t)
	for _, basis := range bases {
		t.Run(string(basis), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(basis, narrowProfile))
			objects := c.putObjects("objects/", []int64{rowSize})
			volume, step := c.findFullWidthVolume(), conversionStep{name: "committed", stage: stageCommitted, hasFiles: hasDeletedNothing}
			b := c.setBreakpoint(volume, wideProfile, step.stage, nil)
			started := c.startConversion(wideProfile)
			c.waitUntilStep(b, step)
			c.simulatePowerLoss(b, false)

			lostNodes := c.listSlotNodes(volume, narrowOnlySlotLosses...)
			c.stopNodes(lostNodes...)
			c.resumeBackgroundWork()
			c.waitUntil("the retire step waits for the nodes", func() string {
				summary, err := controller.CollectSummaries(c.ctx, c.client, c.syncMap(), nil)
				require.NoError(t, err)
				require.NotEmpty(t, c.getVolume(volume.ID).Retiring, "the old parity was retired while 4 data shards were unreachable")
				if strings.Contains(summary.Conversion.WaitReason, "is not healthy") {
					return ""
				}
				return fmt.Sprintf("%+v", summary.Conversion)
			})
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			c.startNodes(lostNodes...)
			c.finishConversion(started, wideProfile)
			c.requireOnlyListedFiles(volume.ID)
		})
	}
}
