package allocator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/controltest"
	"restripe/internal/control/volumeapi"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

const (
	ringNodeCount  = 18
	halfBlockCount = 1 << 10
)

// ringRoot serves the root's methods that an allocator calls.
type ringRoot struct {
	nextIndexes [volumemeta.PackedVolume + 1]atomic.Uint64
	// isFailing and isSilent apply to TakeRingIndex.
	isFailing, isSilent atomic.Bool
	syncCount           atomic.Int32
}

func (root *ringRoot) takeRingIndex(
	ctx context.Context, _ *tablet.Leader, _ tablet.RequestID, kind volumemeta.VolumeKind,
) (uint64, error) {
	if root.isSilent.Load() {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	if root.isFailing.Load() {
		return 0, errkind.Invalid.Errorf("the root issues no index")
	}
	return root.nextIndexes[kind].Add(1) - 1, nil
}

func (root *ringRoot) getDelta(context.Context, *tablet.Leader, tablet.RequestID, uint64) (cluster.Delta, error) {
	root.syncCount.Add(1)
	return cluster.Delta{}, errkind.Invalid.Errorf("the root has no map")
}

// startAllocator returns the allocator of the only tablet of ringNodeCount nodes.
func startAllocator(t *testing.T, root *ringRoot) *Allocator {
	t.Helper()
	term, _ := controltest.StartConfirmedTerm(t, &controltest.StubRoot{}, func(host *tablet.Host) {
		TakeRingIndex.Handle(host, root.takeRingIndex)
		mapclient.GetDelta.Handle(host, root.getDelta)
	})
	clusterMap := term.Cluster.GetMap()
	*clusterMap = *controltest.NewMap(ringNodeCount)
	for id, node := range clusterMap.Nodes {
		node.CapacityBytes = 1 << 40
		clusterMap.Nodes[id] = node
	}
	clusterMap.Settings.TabletCount = 1
	clusterMap.Settings.VolumeSize = 2 * halfBlockCount * shard.BlockSize * int64(clusterMap.Settings.Code.DataSlots)
	return New(t.Context(), term.Leader, term.Cluster, nil)
}

func waitForPrefetch(t *testing.T, allocator *Allocator) {
	t.Helper()
	require.True(t, allocator.openVolumes[volumemeta.GeneralVolume].ringIndexes.waitForIndexes(t.Context(), 1))
}

func newRequest(kind volumemeta.VolumeKind, openTarget int) Request {
	return Request{
		ReservationRequest: volumeapi.ReservationRequest{Kind: kind, BlockCount: 1}, OpenTarget: openTarget,
		Use: shard.ClientUse,
	}
}

// A pass of the ring has 6 volumes, and gives each of the 18 nodes 2 of the slots that a split reads.
func TestGeneralAndPackedVolumesShareOnePassOfTheRing(t *testing.T) {
	for name, isFailing := range map[string]bool{"root's sequence": false, "tablet's sequence": true} {
		t.Run(name, func(t *testing.T) {
			var root ringRoot
			root.isFailing.Store(isFailing)
			allocator, sources := startAllocator(t, &root), map[shard.VolumeID][]topology.NodeID{}
			for len(sources) < 6 {
				kind := []volumemeta.VolumeKind{volumemeta.GeneralVolume, volumemeta.PackedVolume}[len(sources)/3]
				waitForPrefetch(t, allocator)
				reservation, err := allocator.AllocateBlocks(t.Context(), newRequest(kind, 3))
				require.NoError(t, err)
				sources[reservation.Volume.ID] = reservation.Volume.ListSlotNodes()[6:12]
			}
			sourceCounts := map[topology.NodeID]int{}
			for _, node := range slices.Concat(slices.Collect(maps.Values(sources))...) {
				sourceCounts[node]++
			}
			require.Equal(t, slices.Repeat([]int{2}, ringNodeCount), slices.Collect(maps.Values(sourceCounts)))
		})
	}
}

func TestGatewayGetsANewVolumeAfterACollectionWithoutTheRoot(t *testing.T) {
	var root ringRoot
	allocator := startAllocator(t, &root)
	reserveVolume := func() volumemeta.Volume {
		reservation, err := allocator.ReserveBlocks(t.Context(), volumeapi.ReservationRequest{BlockCount: halfBlockCount})
		require.NoError(t, err)
		return reservation.Volume
	}
	waitForPrefetch(t, allocator)
	first := reserveVolume()
	waitForPrefetch(t, allocator)
	// A move leaves the gateways an index, which is number 2.
	_, err := allocator.AllocateBlocks(t.Context(), newRequest(volumemeta.PackedVolume, 1))
	require.NoError(t, err)
	root.isSilent.Store(true)
	syncCount, clusterMap := root.syncCount.Load(), allocator.cluster.GetMap()
	clusterMap.CollectionEpoch++

	successor := reserveVolume()
	require.NotEqual(t, first.ID, successor.ID)
	_, expectedNodes, err := newClientSelector(clusterMap).placeVolume(2)
	require.NoError(t, err)
	require.Equal(t, expectedNodes, successor.ListSlotNodes())
	require.Equal(t, successor.ID, reserveVolume().ID, "a further volume would need the root")
	require.Equal(t, syncCount, root.syncCount.Load())
}

func TestVolumeThatACollectionLeavesSparsePassesOnItsRingPosition(t *testing.T) {
	allocator := startAllocator(t, &ringRoot{})
	var volumes []volumemeta.Volume
	for _, blockCount := range []int64{halfBlockCount, halfBlockCount - 1} {
		waitForPrefetch(t, allocator)
		reservation, err := allocator.ReserveBlocks(t.Context(), volumeapi.ReservationRequest{BlockCount: blockCount})
		require.NoError(t, err)
		volumes = append(volumes, reservation.Volume)
	}
	require.NotEqual(t, volumes[0].ListSlotNodes(), volumes[1].ListSlotNodes())
	allocator.cluster.GetMap().CollectionEpoch++
	allocator.cluster.GetMap().PackingEpoch++
	packed, err := allocator.AllocateBlocks(t.Context(), newRequest(volumemeta.PackedVolume, 1))
	require.NoError(t, err)
	require.Equal(t, volumes[1].ListSlotNodes(), packed.Volume.ListSlotNodes())
	general, err := allocator.ReserveBlocks(t.Context(), volumeapi.ReservationRequest{BlockCount: 1})
	require.NoError(t, err)
	require.NotEqual(t, volumes[1].ListSlotNodes(), general.Volume.ListSlotNodes())
}

// F1200.
func TestCollectionsWithoutCompactionAdvanceTheRingPosition(t *testing.T) {
	allocator := startAllocator(t, &ringRoot{})
	var layouts [][]topology.NodeID
	for range 4 {
		waitForPrefetch(t, allocator)
		reservation, err := allocator.ReserveBlocks(t.Context(), volumeapi.ReservationRequest{BlockCount: 1})
		require.NoError(t, err)
		require.NotContains(t, layouts, reservation.Volume.ListSlotNodes())
		layouts = append(layouts, reservation.Volume.ListSlotNodes())
		allocator.cluster.GetMap().CollectionEpoch++
	}
}

func TestNarrowVolumeIsOpenedOnlyAfterASyncOfTheMap(t *testing.T) {
	var root ringRoot
	allocator := startAllocator(t, &root)
	_, err := allocator.ReserveBlocks(t.Context(), volumeapi.ReservationRequest{BlockCount: 1})
	require.NoError(t, err)
	syncCount, avoided := root.syncCount.Load(), []topology.NodeID{1, 2, 3, 4}
	reservation, err := allocator.ReserveBlocks(t.Context(), volumeapi.ReservationRequest{BlockCount: 1, Avoided: avoided})
	require.NoError(t, err)
	require.Equal(t, "6+3", reservation.Volume.Profile.String())
	require.Eventually(t, func() bool { return root.syncCount.Load() > syncCount }, 10*time.Second, time.Millisecond)
}

func TestConcurrentCallsGetConsecutiveRingIndexes(t *testing.T) {
	leader, issuer := tablettest.StartLeader(t), &RingIndexIssuer{}
	indexes := make([]uint64, 200)
	var calls sync.WaitGroup
	for call := range indexes {
		calls.Go(func() {
			var err error
			indexes[call], err = issuer.ServeRingIndex(t.Context(), leader, tablet.RequestID{}, volumemeta.GeneralVolume)
			assert.NoError(t, err)
		})
	}
	calls.Wait()
	for expectedIndex, index := range slices.Sorted(slices.Values(indexes)) {
		require.EqualValues(t, expectedIndex, index)
	}
	_, err := issuer.ServeRingIndex(t.Context(), leader, tablet.RequestID{}, volumemeta.PackedVolume+1)
	require.ErrorIs(t, err, errkind.Invalid)
}
