package allocator

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/controltest"
	"restripe/internal/control/volumeapi"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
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
	clusterMap := controltest.NewRackMap(12, slices.Repeat([]int{20}, 15)...)
	clusterMap.Settings.TabletCount = 256
	settings := clusterMap.Settings
	for rowsPerSecond, expectedCount := range map[int]int{1: 1, 8: 8, 500: 300 / 15} {
		synctest.Test(t, func(t *testing.T) {
			var load writeLoad
			var volumeCount int
			for range 60 * rowsPerSecond {
				time.Sleep(time.Second / time.Duration(rowsPerSecond))
				volumeCount = load.recordBlocks(clusterMap, volumemeta.GeneralVolume,
					settings.ChunkSize/shard.BlockSize)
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
	require.Zero(t, load.recordBlocks(clusterMap, volumemeta.StagingVolume, reservationBlocks),
		"one report of a slow gateway")
}

func TestBusyTabletWritesToEveryNode(t *testing.T) {
	const nodeCount, volumeCount = 300, 300 / 15
	leader := tablettest.StartLeader(t)
	a := newClientSelector(controltest.NewRackMap(12, slices.Repeat([]int{20}, 15)...))
	a.clusterMap.Settings.TabletCount, a.OpenTarget = 256, volumeCount
	for range volumeCount {
		index, err := new(RingIndexIssuer).ServeRingIndex(t.Context(), leader, tablet.RequestID{}, a.Kind)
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
	a.OpenTarget = volumeCount / 2
	require.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
		_, err := SealVolume(transaction, sealed)
		return err
	}))
	require.NotContains(t, listReserved(), sealed)
	a.clusterMap = a.clusterMap.PreviewNodes(reserved[failed][:1], controltest.NodeOutages["down"])
	require.NotContains(t, listReserved(), failed)
	a.Avoided = reserved[avoided][:1]
	require.NotContains(t, listReserved(), avoided)
	require.Len(t, listReserved(), volumeCount-3)
}

func TestRingIndexIsKeptUntilUsedAndNeedsNoRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := ringIndexSource{term: t.Context(), fetchIndex: func(ctx context.Context) (uint64, error) {
			<-ctx.Done()
			return 0, ctx.Err()
		}}
		takeIndex := func() *uint64 {
			require.True(t, source.waitForIndexes(t.Context(), 1))
			return source.takeIndex()
		}
		require.Nil(t, takeIndex())
		source.fetchIndex = func(context.Context) (uint64, error) { return 7, nil }
		require.Nil(t, takeIndex())
		time.Sleep(ringIndexRetryDelay)
		require.Equal(t, new(uint64(7)), takeIndex())
		synctest.Wait()
		source.fetchIndex = func(context.Context) (uint64, error) { return 0, io.EOF }
		source.returnIndex(6)
		require.Equal(t, new(uint64(6)), takeIndex())
		require.Equal(t, new(uint64(7)), takeIndex(), "the prefetched index")
	})
}

func TestNewVolumeIgnoresPolicyOfCohortThatIsTooSmall(t *testing.T) {
	clusterMap := controltest.NewMap(controltest.RackCount * controltest.CohortCount)
	members := clusterMap.GetCohortSize("0").Nodes
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(members[14:]), cluster.NewDrainChange(true))
	clusterMap.Policies = map[string]cluster.Policy{"0": {Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}}
	for volumeIndex := range uint64(200) {
		profile, _, err := (&volumeSelector{clusterMap: clusterMap,
			Request: Request{Use: shard.ClientUse}}).placeVolume(volumeIndex)
		require.NoError(t, err)
		require.Equal(t, "12+3", profile.String())
	}
}

func TestNewVolumeIsNotSharedWithACohortThatIsTooSmall(t *testing.T) {
	clusterMap := controltest.NewMap(controltest.RackCount * controltest.CohortCount)
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(clusterMap.GetCohortSize("0").Nodes[14:]),
		cluster.NewDrainChange(true))
	// As in a cluster of two cohorts, cohort 1 has no spare node, and all others are draining.
	drained := clusterMap.ListNodes(func(node cluster.Node) bool { return node.Cohort != "0" && node.Cohort != "1" })
	drained = append(drained, clusterMap.GetCohortSize("1").Nodes[15:]...)
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(drained), cluster.NewDrainChange(true))
	clusterMap.Policies = map[string]cluster.Policy{"1": {Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}}
	for volumeIndex := range uint64(200) {
		profile, nodes, err := (&volumeSelector{clusterMap: clusterMap,
			Request: Request{Use: shard.ClientUse}}).placeVolume(volumeIndex)
		require.NoError(t, err)
		require.Equal(t, "6+3", profile.String())
		for _, id := range nodes {
			require.Equal(t, "1", clusterMap.Nodes[id].Cohort)
		}
	}
}

// The busiest source of a split sets its duration, and staging volumes are not split.
func TestStagingVolumesKeepTheSourcesOfASplitEven(t *testing.T) {
	const nodeCount = 18
	leader, clusterMap := tablettest.StartLeader(t), controltest.NewMap(nodeCount)
	clusterMap.Settings.TabletCount = 1
	sourceCounts := map[topology.NodeID]int{}
	for _, kind := range slices.Repeat([]volumemeta.VolumeKind{volumemeta.GeneralVolume, volumemeta.StagingVolume},
		nodeCount) {
		volume, err := tablet.Update(t.Context(), leader, tablet.RequestID{}, "",
			func(transaction *tablet.Transaction) (volumemeta.Volume, error) {
				request := Request{ReservationRequest: volumeapi.ReservationRequest{Kind: kind}, Use: shard.ClientUse}
				volume, _, err := (&volumeSelector{tabletID: 1, transaction: transaction, clusterMap: clusterMap,
					Request: request}).createVolume()
				return volume, err
			})
		require.NoError(t, err)
		if kind == volumemeta.GeneralVolume {
			for _, node := range volume.ListSlotNodes()[6:12] {
				sourceCounts[node]++
			}
		}
	}
	require.Equal(t, slices.Repeat([]int{6}, nodeCount), slices.Collect(maps.Values(sourceCounts)))
}

func TestBatchOfReservationsTakesConsecutiveBlocksUntilAVolumeIsExhausted(t *testing.T) {
	const capacityBlocks, blockCount = 95, 10
	leader, client := tablettest.StartLeader(t), mapclient.New(nil, nil)
	clusterMap := client.GetMap()
	*clusterMap = *controltest.NewMap(18)
	for id, node := range clusterMap.Nodes {
		node.CapacityBytes = 1 << 40
		clusterMap.Nodes[id] = node
	}
	clusterMap.Settings.VolumeSize = capacityBlocks * shard.BlockSize * int64(clusterMap.Settings.Code.DataSlots)
	allocator := New(t.Context(), leader, client, nil)
	request := Request{ReservationRequest: volumeapi.ReservationRequest{BlockCount: blockCount}, OpenTarget: 1}
	_, err := allocator.reserveBatch(t.Context(), []Request{request})
	require.ErrorIs(t, err, errNeedsNewVolume)
	require.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
		_, err := allocator.newSelector(transaction, request, nil).reserveBlocks(true)
		return err
	}))
	nextBlock := int64(blockCount)
	for _, batch := range []struct{ requestCount, expectedCount int }{{3, 3}, {20, 6}} {
		results, err := allocator.reserveBatch(t.Context(), slices.Repeat([]Request{request}, batch.requestCount))
		require.NoError(t, err)
		require.Len(t, results, batch.expectedCount)
		for _, result := range results {
			require.NoError(t, result.err)
			require.Equal(t, shard.Range{Start: nextBlock, Count: blockCount}, result.reservation.Blocks)
			nextBlock += blockCount
		}
	}
	_, err = allocator.reserveBatch(t.Context(), []Request{request})
	require.ErrorIs(t, err, errNeedsNewVolume)
}

func TestReservationsThatArriveDuringACommitShareTheNext(t *testing.T) {
	for name, test := range map[string]struct {
		isFirstCancelled bool
		maxResultCount   int
		expectedSizes    []int
	}{
		"whole batches":    {false, maxBatchedReservations, []int{1, maxBatchedReservations, 7}},
		"cancelled runner": {true, maxBatchedReservations, []int{1, maxBatchedReservations, 7}},
		"partial batches":  {false, 20, []int{1, maxBatchedReservations, 19}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var queue reservationQueue
			var batchSizes []int
			committed := make(chan struct{})
			runBatch := func(ctx context.Context, requests []Request) (results []reservationResult, _ error) {
				batchSizes = append(batchSizes, len(requests))
				<-committed
				for _, request := range requests[:min(len(requests), test.maxResultCount)] {
					reservation := volumeapi.Reservation{Blocks: shard.Range{Count: request.BlockCount}}
					results = append(results, reservationResult{reservation: reservation})
				}
				return results, ctx.Err()
			}
			firstCtx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var calls sync.WaitGroup
			calls.Go(func() {
				_, err := queue.reserveBlocks(firstCtx, Request{}, runBatch)
				assert.Equal(t, test.isFirstCancelled, err != nil, name)
			})
			synctest.Wait()
			for blockCount := range int64(maxBatchedReservations + 7) {
				calls.Go(func() {
					request := Request{ReservationRequest: volumeapi.ReservationRequest{BlockCount: blockCount}}
					reservation, err := queue.reserveBlocks(t.Context(), request, runBatch)
					assert.NoError(t, err, name)
					assert.Equal(t, blockCount, reservation.Blocks.Count, name)
				})
			}
			synctest.Wait()
			if test.isFirstCancelled {
				cancel()
			}
			close(committed)
			calls.Wait()
			require.Equal(t, test.expectedSizes, batchSizes, name)
		})
	}
}
