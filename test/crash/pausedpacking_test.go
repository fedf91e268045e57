package crash

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

// startStalledConversion first stops a node on which every volume has a shard, so that none converts to a weaker profile.
func (c *testCluster) startStalledConversion(target erasure.Profile) {
	c.stopNodes(c.storageNodes[0])
	require.Eventually(c.t, func() bool { return !c.getNodeRecord(c.storageNodes[0]).IsUpStorage() }, testTimeout/2, pollInterval)
	c.startConversion(target)
}

func TestPackingKeepsTheProfileDuringAPause(t *testing.T) {
	for _, target := range []erasure.Profile{{DataCount: 6, ParityCount: 2}, wideProfile} {
		t.Run(target.String(), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
			objects := c.putObjects("small/", slices.Repeat([]int64{chunkSize / 2}, 24))
			c.startStalledConversion(target)
			require.NoError(t, c.admin.PauseConversion(c.ctx))
			c.startNodes(c.storageNodes[0])
			c.waitUntilHealthy()
			// Each collection moves all objects to a new volume.
			for range 5 {
				c.deleteKey(objects[0].Key)
				objects = objects[1:]
				c.collectGarbage()
				require.Equal(t, map[string]int64{"6+3": int64(len(objects)) * chunkSize / 2}, c.getStatus().LogicalBytesByProfile)
				require.Equal(t, cluster.WavePaused, c.syncMap().Wave.State)
			}
		})
	}
}

func TestRunningMoveDoesNotApplyAStoppedWave(t *testing.T) {
	for name, stopWave := range map[string]func(*admin.Client, context.Context, ...string) error{
		"pause": (*admin.Client).PauseConversion, "cancel": (*admin.Client).CancelConversion,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
			c.putObjects("small/", slices.Repeat([]int64{chunkSize / 2}, 12))
			c.startStalledConversion(erasure.Profile{DataCount: 6, ParityCount: 2})
			b := c.setMoveBreakpoint(moveStep{blocksDestination: func(memfs.Operation, string) bool { return true }})
			require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
			require.Eventually(t, func() bool {
				b.mutex.Lock()
				defer b.mutex.Unlock()
				return b.blockedCallCount > 0
			}, testTimeout/2, pollInterval)
			require.NoError(t, stopWave(c.admin, c.ctx))
			b.releaseCalls()
			c.startNodes(c.storageNodes[0])
			c.waitUntilHealthy()
			require.Eventually(t, func() bool { return c.getStatus().Packing.PackedBytes > 0 }, testTimeout/2, pollInterval)
			require.Zero(t, c.getStatus().LogicalBytesByProfile["6+2"])
		})
	}
}
