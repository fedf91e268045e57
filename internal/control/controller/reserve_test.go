package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestNewVolumeIgnoresPolicyOfCohortThatIsTooSmall(t *testing.T) {
	clusterMap := newTestMap(rackCount * cohortCount)
	members := clusterMap.GetCohortSize("0").Nodes
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(members[14:]), cluster.NewDrainChange(true))
	clusterMap.Policies = map[string]cluster.Policy{"0": {Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}}
	for volumeIndex := range uint64(200) {
		profile, _, err := (&volumeSelector{clusterMap: clusterMap, allocationRequest: allocationRequest{use: shard.ClientUse}}).placeVolume(volumeIndex)
		require.NoError(t, err)
		require.Equal(t, "12+3", profile.String())
	}
}

func TestNewVolumeIsNotSharedWithACohortThatIsTooSmall(t *testing.T) {
	clusterMap := newTestMap(rackCount * cohortCount)
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(clusterMap.GetCohortSize("0").Nodes[14:]), cluster.NewDrainChange(true))
	// As in a cluster of two cohorts, cohort 1 has no spare node, and all others are draining.
	drained := clusterMap.ListNodes(func(node cluster.Node) bool { return node.Cohort != "0" && node.Cohort != "1" })
	drained = append(drained, clusterMap.GetCohortSize("1").Nodes[15:]...)
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(drained), cluster.NewDrainChange(true))
	clusterMap.Policies = map[string]cluster.Policy{"1": {Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}}
	for volumeIndex := range uint64(200) {
		profile, nodes, err := (&volumeSelector{clusterMap: clusterMap, allocationRequest: allocationRequest{use: shard.ClientUse}}).placeVolume(volumeIndex)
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
	leader, clusterMap := tablettest.StartLeader(t), newTestMap(nodeCount)
	clusterMap.Settings.TabletCount = 1
	sourceCounts := map[topology.NodeID]int{}
	for _, kind := range slices.Repeat([]metadata.VolumeKind{metadata.GeneralVolume, metadata.StagingVolume}, nodeCount) {
		volume, err := tablet.Update(t.Context(), leader, tablet.RequestID{}, "", func(transaction *tablet.Transaction) (metadata.Volume, error) {
			request := allocationRequest{ReservationRequest: ReservationRequest{Kind: kind}, use: shard.ClientUse}
			volume, _, err := (&volumeSelector{tabletID: 1, transaction: transaction, clusterMap: clusterMap, allocationRequest: request}).createVolume()
			return volume, err
		})
		require.NoError(t, err)
		if kind == metadata.GeneralVolume {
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
	*clusterMap = *newTestMap(18)
	for id, node := range clusterMap.Nodes {
		node.CapacityBytes = 1 << 40
		clusterMap.Nodes[id] = node
	}
	clusterMap.Settings.VolumeSize = capacityBlocks * shard.BlockSize * int64(clusterMap.Settings.Code.DataSlots)
	allocator := newBlockAllocator(leader, client, nil)
	request := allocationRequest{ReservationRequest: ReservationRequest{BlockCount: blockCount}, openTarget: 1}
	_, err := allocator.reserveBatch(t.Context(), []allocationRequest{request})
	require.ErrorIs(t, err, errNeedsNewVolume)
	require.NoError(t, metadata.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
		_, err := allocator.newSelector(transaction, request, nil).reserveBlocks(true)
		return err
	}))
	nextBlock := int64(blockCount)
	for _, batch := range []struct{ requestCount, expectedCount int }{{3, 3}, {20, 6}} {
		results, err := allocator.reserveBatch(t.Context(), slices.Repeat([]allocationRequest{request}, batch.requestCount))
		require.NoError(t, err)
		require.Len(t, results, batch.expectedCount)
		for _, result := range results {
			require.NoError(t, result.err)
			require.Equal(t, shard.Range{Start: nextBlock, Count: blockCount}, result.reservation.Blocks)
			nextBlock += blockCount
		}
	}
	_, err = allocator.reserveBatch(t.Context(), []allocationRequest{request})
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
			runBatch := func(ctx context.Context, requests []allocationRequest) (results []reservationResult, _ error) {
				batchSizes = append(batchSizes, len(requests))
				<-committed
				for _, request := range requests[:min(len(requests), test.maxResultCount)] {
					reservation := Reservation{Blocks: shard.Range{Count: request.BlockCount}}
					results = append(results, reservationResult{reservation: reservation})
				}
				return results, ctx.Err()
			}
			firstCtx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var calls sync.WaitGroup
			calls.Go(func() {
				_, err := queue.reserveBlocks(firstCtx, allocationRequest{}, runBatch)
				assert.Equal(t, test.isFirstCancelled, err != nil, name)
			})
			synctest.Wait()
			for blockCount := range int64(maxBatchedReservations + 7) {
				calls.Go(func() {
					request := allocationRequest{ReservationRequest: ReservationRequest{BlockCount: blockCount}}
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
