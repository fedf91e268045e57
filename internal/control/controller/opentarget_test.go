package controller

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestManyTabletsOpenFewerVolumesEach(t *testing.T) {
	for tabletCount, expectedTarget := range map[int]int{1: 4, 4: 4, 64: 4, 132: 2, 256: 1, 4096: 1} {
		require.Equal(t, expectedTarget, getOpenVolumeTarget(tabletCount), "%d tablets", tabletCount)
	}
}

func TestOpenVolumesFollowTheWriteRate(t *testing.T) {
	clusterMap := newRackMap(12, slices.Repeat([]int{20}, 15)...)
	clusterMap.Settings.TabletCount = 256
	settings := clusterMap.Settings
	for rowsPerSecond, expectedCount := range map[int]int{1: 1, 8: 8, 500: 300 / 15} {
		synctest.Test(t, func(t *testing.T) {
			var load writeLoad
			var volumeCount int
			for range 60 * rowsPerSecond {
				time.Sleep(time.Second / time.Duration(rowsPerSecond))
				volumeCount = load.recordBlocks(clusterMap, metadata.GeneralVolume, settings.ChunkSize/shard.BlockSize)
			}
			require.Equal(t, expectedCount, volumeCount)
			time.Sleep(settings.PackDelay / 2)
			require.GreaterOrEqual(t, load.getKeptCount(settings), expectedCount, "a pause seals no volume")
			time.Sleep(3 * settings.PackDelay)
			require.Equal(t, 1, load.getKeptCount(settings))
		})
	}
	var load writeLoad
	reservationBlocks := 4 * settings.GetRowSize() / shard.BlockSize
	require.Zero(t, load.recordBlocks(clusterMap, metadata.StagingVolume, reservationBlocks), "one report of a slow gateway")
}

func TestBusyTabletWritesToEveryNode(t *testing.T) {
	const nodeCount, volumeCount = 300, 300 / 15
	leader, a := tablettest.StartLeader(t), newClientSelector(newRackMap(12, slices.Repeat([]int{20}, 15)...))
	a.clusterMap.Settings.TabletCount, a.openTarget = 256, volumeCount
	for range volumeCount {
		index, err := serveRingIndex(t.Context(), leader, tablet.RequestID{}, a.Kind)
		require.NoError(t, err)
		a.ringIndex = &index
		reserveVolume(t, leader, a)
	}
	listReserved := func() map[shard.VolumeID][]topology.NodeID {
		reserved := map[shard.VolumeID][]topology.NodeID{}
		for range 2 * volumeCount {
			volume := reserveVolume(t, leader, a)
			reserved[volume.ID] = volume.ListSlotNodes()
		}
		return reserved
	}
	nodes, reserved := map[topology.NodeID]bool{}, listReserved()
	for _, slotNodes := range reserved {
		for _, node := range slotNodes {
			nodes[node] = true
		}
	}
	require.Len(t, nodes, nodeCount)
	require.Len(t, a.rotation.usable, volumeCount)

	// The rotation is stale after each of these changes.
	sealed, failed, avoided := a.rotation.usable[0].ID, a.rotation.usable[1].ID, a.rotation.usable[2].ID
	a.openTarget = volumeCount / 2
	require.NoError(t, metadata.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
		_, err := sealVolume(transaction, sealed)
		return err
	}))
	require.NotContains(t, listReserved(), sealed)
	a.clusterMap = a.clusterMap.PreviewNodes(reserved[failed][:1], nodeOutages["down"])
	require.NotContains(t, listReserved(), failed)
	a.Avoided = reserved[avoided][:1]
	require.NotContains(t, listReserved(), avoided)
	require.Len(t, listReserved(), volumeCount-3)
}

func TestRingIndexIsKeptUntilUsedAndNeedsNoRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var source ringIndexSource
		waitForTimeout := func(ctx context.Context) (uint64, error) {
			<-ctx.Done()
			return 0, ctx.Err()
		}
		takeIndex := func(context.Context) (uint64, error) { return 7, nil }
		require.Nil(t, source.getIndexLocked(t.Context(), waitForTimeout))
		require.Nil(t, source.getIndexLocked(t.Context(), takeIndex))
		time.Sleep(ringIndexRetryDelay)
		require.Equal(t, new(uint64(7)), source.getIndexLocked(t.Context(), takeIndex))
		fail := func(context.Context) (uint64, error) { return 0, io.EOF }
		require.Equal(t, new(uint64(7)), source.getIndexLocked(t.Context(), fail))
	})
}
