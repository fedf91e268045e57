package crash

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/wave"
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
				_, err := wave.SetState.Call(c.ctx, c.client.Router, metadata.RootTablet,
					wave.StateRequest{State: cluster.WavePaused})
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
	c.restartInFirstRack(moved)
	c.waitUntil("the rack is confirmed", func() string {
		if _, _, err := c.admin.ConfirmLabels(c.ctx,
			cluster.NodeSelector{Names: []string{moved.settings.Name}}); err != nil {
			return err.Error()
		}
		return ""
	})
	c.waitUntilReady([]*testNode{moved})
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

// The backup has 12+3 in one rack. Three racks and the split follow, and the restore misses a node with split parity.
func TestRacksThatWereConfirmedSinceTheBackupOutlastAMissingNodeAndAnOutage(t *testing.T) {
	const rackCount = 3
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.rackCount, options.storageNodeCount = 1, 24
	c := startCluster(t, options)
	objects := c.putObjects("small/", memberSizes)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	directory := c.backUpMetadata()
	c.stopNodes(c.storageNodes...)
	for index, node := range c.storageNodes {
		node.settings.Rack = fmt.Sprint("new", index%rackCount)
	}
	c.startNodes(c.storageNodes...)
	c.waitUntil("the racks are confirmed", func() string {
		_, _, err := c.admin.ConfirmLabels(c.ctx, cluster.NodeSelector{Racks: []string{"0"}})
		if len(c.syncMap().ListNodes(isInFirstRack)) == 0 {
			return ""
		}
		return fmt.Sprint(err)
	})
	c.finishConversion(c.startConversion(narrowProfile), narrowProfile)
	_, holders := c.locateRowHolders(objects[0])
	missing := holders[len(holders)-1]
	c.stopNodes(missing)

	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.startNodes(missing)
	c.requireFailureDomain(placement.RackDomain)
	require.Equal(t, missing.settings.Rack, c.getNodeRecord(missing).Rack)
	c.waitUntilHealthy()
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.requireTolerantCompaction(objects, placement.RackDomain)

	settings := c.settings
	settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, settings))
	c.loseNodes(c.listRackNodes("new0")...)
	c.waitUntil("the lost rack's shards are rebuilt", func() string {
		if status := c.getStatus(); status.MinFaultTolerance < narrowProfile.ParityCount {
			return fmt.Sprint(status.Problems)
		}
		return ""
	})
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.startNodes(c.listRackNodes("new0")...)
	c.waitUntilHealthy()
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	for rackIndex := range rackCount {
		nodes := c.listRackNodes(fmt.Sprint("new", rackIndex))
		c.waitUntilHealthy()
		c.stopNodes(nodes...)
		require.NoError(t, c.s3.VerifyObjects(c.ctx, objects[1:]), "without rack %d", rackIndex)
		c.startNodes(nodes...)
	}
}

func isInFirstRack(node cluster.Node) bool { return node.IsUpStorage() && node.Rack == "0" }
