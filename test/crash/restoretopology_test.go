package crash

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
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
			if profile != wideProfile {
				progress, err := coordinator.GetWaveProgress.Call(c.ctx, c.client.Router, metadata.RootTablet, metadata.Empty{})
				require.NoError(t, err)
				require.Equal(t, cluster.WaveCancelled, progress.Wave.State)
				require.False(t, progress.EndedAt.Before(progress.Wave.StartedAt), "the wave has ended at %s", progress.EndedAt)
			}
			objects = c.putObjects("later/", []int64{rowSize})
			c.stopNodes(c.storageNodes[:4]...)
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
		})
	}
}

func TestWritesAfterARestoreSurviveARackThatWasConfirmedSinceTheBackup(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	directory, moved := c.backUpMetadata(), c.storageNodes[1]
	c.stopNodes(moved)
	moved.settings.Rack = c.storageNodes[0].settings.Rack
	c.startNodes(moved)
	c.waitUntil("the rack is confirmed", func() string {
		if _, _, err := c.admin.ConfirmLabels(c.ctx, cluster.NodeSelector{Names: []string{moved.settings.Name}}); err != nil {
			return err.Error()
		}
		return ""
	})
	c.wipeMetadata()
	c.restoreMetadata(directory)
	exposedObjects := c.putObjects("exposed/", []int64{rowSize})
	_, _, err := c.admin.ConfirmLabels(c.ctx, cluster.NodeSelector{Names: []string{moved.settings.Name}})
	require.NoError(t, err)
	_, err = c.client.SyncMap(c.ctx)
	require.NoError(t, err)
	volume, _ := c.locateFirstRow(exposedObjects[0])
	var violation error
	if domain := c.client.GetMap().GetToleratedDomain(volume); domain != placement.RackDomain {
		violation = fmt.Errorf("a write at %s survives only the loss of a %s", volume.Profile, domain)
	}
	knownbug.ExpectFailure(t, "F229", violation)
	require.Equal(t, narrowProfile, c.client.GetMap().GetPolicy(moved.settings.Cohort).Profile)
}
