package crash

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

func TestWritesAfterARestoreSurviveTheHostToWhichANodeHasMoved(t *testing.T) {
	for name, profile := range map[string]erasure.Profile{"no wave": wideProfile, "paused merge": narrowProfile} {
		t.Run(name, func(t *testing.T) {
			c := startHostCluster(t, profile)
			objects, moved := c.putObjects("earlier/", []int64{rowSize}), c.storageNodes[3]
			c.stopNodes(moved)
			if profile != wideProfile {
				c.startConversion(wideProfile)
				_, err := coordinator.SetWaveState.Call(c.ctx, c.client.Router, metadata.RootTablet, coordinator.WaveStateRequest{State: cluster.WavePaused})
				require.NoError(t, err)
			}
			directory := c.backUpMetadata()
			c.wipeMetadata()
			c.setHost(moved, 0)
			moved.startServer()
			require.Empty(t, c.restoreMetadata(directory).MissingNodes)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			c.requireFailureDomain(placement.HostDomain)
			objects = c.putObjects("later/", []int64{rowSize})
			c.stopNodes(c.storageNodes[:4]...)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
		})
	}
}

// moveToFirstRack restarts moved in the rack of the first storage node, and confirms that.
func (c *testCluster) moveToFirstRack(moved *testNode) {
	c.stopNodes(moved)
	moved.settings.Rack = c.storageNodes[0].settings.Rack
	c.startNodes(moved)
	c.waitUntil("the rack is confirmed", func() string {
		if _, _, err := c.admin.ConfirmLabels(c.ctx, cluster.NodeSelector{Names: []string{moved.settings.Name}}); err != nil {
			return err.Error()
		}
		return ""
	})
}

func TestWritesAfterARestoreSurviveARackThatWasConfirmedSinceTheBackup(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	directory, moved := c.backUpMetadata(), c.storageNodes[1]
	c.moveToFirstRack(moved)
	c.wipeMetadata()
	c.restoreMetadata(directory)
	exposedObjects := c.putObjects("exposed/", []int64{rowSize})
	require.Equal(t, moved.settings.Rack, c.getNodeRecord(moved).Rack)
	volume, _ := c.locateFirstRow(exposedObjects[0])
	require.Equal(t, placement.RackDomain, c.syncMap().GetToleratedDomain(volume), "a write at %s", volume.Profile)
	require.Equal(t, narrowProfile, c.syncMap().FitProfile(wideProfile))
}

func TestRestoreKeepsSplitParityThatAConfirmedRackNeeds(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("earlier/", []int64{rowSize})
	directory := c.backUpMetadata()
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	c.moveToFirstRack(c.storageNodes[1])
	c.wipeMetadata()
	c.restoreMetadata(directory)
	// A retirement that is possible after the first scrub precedes the second.
	for range 2 {
		require.NoError(t, c.admin.Scrub(c.ctx, true))
	}
	c.waitUntilHealthy()
	volume, _ := c.locateFirstRow(objects[0])
	require.Equal(t, narrowProfile, volume.Profile)
	c.stopNodes(c.listRackNodes(c.storageNodes[0].settings.Rack)...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
