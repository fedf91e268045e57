package allocator

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/control/controltest"
	"restripe/internal/control/volumeapi"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const ringNodeCount = 18

// startAllocator returns the allocator of the only tablet of ringNodeCount nodes, whose root serves TakeRingIndex with
// serve.
func startAllocator(
	t *testing.T, serve func(context.Context, volumemeta.VolumeKind) (uint64, error),
) *Allocator {
	t.Helper()
	term, _ := controltest.StartConfirmedTerm(t, &controltest.StubRoot{}, func(host *tablet.Host) {
		TakeRingIndex.Handle(host, func(
			ctx context.Context, _ *tablet.Leader, _ tablet.RequestID, kind volumemeta.VolumeKind,
		) (uint64, error) {
			return serve(ctx, kind)
		})
	})
	clusterMap := term.Cluster.GetMap()
	*clusterMap = *controltest.NewMap(ringNodeCount)
	for id, node := range clusterMap.Nodes {
		node.CapacityBytes = 1 << 40
		clusterMap.Nodes[id] = node
	}
	clusterMap.Settings.TabletCount, clusterMap.Settings.VolumeSize = 1, 1<<30
	return New(term.Leader, term.Cluster, nil)
}

func newRequest(kind volumemeta.VolumeKind, openTarget int) Request {
	return Request{
		ReservationRequest: volumeapi.ReservationRequest{Kind: kind, BlockCount: 1}, OpenTarget: openTarget,
		Use: shard.ClientUse,
	}
}

// A pass of the ring has 6 volumes, and gives each of the 18 nodes 2 of the slots that a split reads.
func TestGeneralAndPackedVolumesShareOnePassOfTheRing(t *testing.T) {
	var nextIndexes [volumemeta.PackedVolume + 1]atomic.Uint64
	for name, serve := range map[string]func(context.Context, volumemeta.VolumeKind) (uint64, error){
		"root's sequence": func(_ context.Context, kind volumemeta.VolumeKind) (uint64, error) {
			return nextIndexes[kind].Add(1) - 1, nil
		},
		"tablet's sequence": func(context.Context, volumemeta.VolumeKind) (uint64, error) {
			return 0, errkind.Invalid.Errorf("the root issues no index")
		},
	} {
		t.Run(name, func(t *testing.T) {
			allocator, sourceCounts := startAllocator(t, serve), map[topology.NodeID]int{}
			for _, kind := range []volumemeta.VolumeKind{volumemeta.GeneralVolume, volumemeta.PackedVolume} {
				for openTarget := 1; openTarget <= 3; openTarget++ {
					reservation, err := allocator.AllocateBlocks(t.Context(), newRequest(kind, openTarget))
					require.NoError(t, err)
					for _, node := range reservation.Volume.ListSlotNodes()[6:12] {
						sourceCounts[node]++
					}
				}
			}
			require.Equal(t, slices.Repeat([]int{2}, ringNodeCount), slices.Collect(maps.Values(sourceCounts)))
		})
	}
}
