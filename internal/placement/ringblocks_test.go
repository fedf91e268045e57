package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

// largeCluster has racks whose numbers of hosts cycle through hostCounts.
type largeCluster struct {
	rackCount  int
	hostCounts []int
	diskCount  int
}

var largeClusters = []largeCluster{
	{33, []int{4}, 30}, {33, []int{2, 3, 4, 5, 6}, 30}, {32, []int{2}, 60}, {20, []int{2}, 100}, {8, []int{16}, 30},
}

// listNodes gives the hosts free space that differs by up to 5%.
func (shape largeCluster) listNodes() (nodes []Node) {
	random := rand.New(rand.NewPCG(1, 2))
	for rack := range shape.rackCount {
		for host := range shape.hostCounts[rack%len(shape.hostCounts)] {
			node := Node{Rack: fmt.Sprint("r", rack), Host: fmt.Sprint("r", rack, "h", host), FreeBytes: int64(1000+random.IntN(50)) << 30}
			for range shape.diskCount {
				node.ID = uint64(len(nodes) + 1)
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// sampleVolumes calls sampleRing, because PlaceVolume would hide an invalid sample behind a random draw.
func sampleVolumes(nodes []Node, parityCount, volumeCount int) [][]Node {
	cohort, volumes := NewPool(nodes).cohorts[""], make([][]Node, volumeCount)
	for index := range volumes {
		volumes[index] = sampleRing(cohort.getRing, len(nodes), 12, parityCount, uint64(index))
	}
	return volumes
}

func computePeakRatio(counts map[string]int) float64 {
	sum := 0
	for _, count := range counts {
		sum += count
	}
	return float64(slices.Max(slices.Collect(maps.Values(counts)))*len(counts)) / float64(sum)
}

// countSourcesByHost counts the data slots in the same stripe of stripeWidth as a data slot in lostRack.
func countSourcesByHost(nodes []Node, volumes [][]Node, stripeWidth int, lostRack string) map[string]int {
	counts := map[string]int{}
	for _, node := range nodes {
		if node.Rack != lostRack {
			counts[node.Host] = 0
		}
	}
	for _, slots := range volumes {
		for stripe := range slices.Chunk(slots[:12], stripeWidth) {
			for _, node := range stripe {
				if node.Rack != lostRack {
					counts[node.Host] += countInRack(stripe, lostRack)
				}
			}
		}
	}
	return counts
}

// With evenly spaced slots, the busiest host of the first cluster has 5.9 times the mean for stripeWidth 6.
func TestLargeRingSpreadsTheRepairOfARack(t *testing.T) {
	for _, shape := range largeClusters {
		nodes := shape.listNodes()
		volumes := sampleVolumes(nodes, 3, 1500)
		for _, stripeWidth := range []int{6, 12} {
			var meanRatio float64
			for rack := range shape.rackCount {
				counts := countSourcesByHost(nodes, volumes, stripeWidth, fmt.Sprint("r", rack))
				meanRatio += computePeakRatio(counts) / float64(shape.rackCount)
			}
			require.Less(t, meanRatio, 2.0, "%+v, stripeWidth %d", shape, stripeWidth)
		}
	}
}

func TestLargeRingBalancesConversionRoles(t *testing.T) {
	for _, shape := range largeClusters {
		volumes := sampleVolumes(shape.listNodes(), 3, 1500)
		for _, slotRange := range [][2]int{{6, 12}, {12, 15}} {
			counts := map[string]int{}
			for _, slots := range volumes {
				for _, node := range slots[slotRange[0]:slotRange[1]] {
					counts[node.Host]++
				}
			}
			require.Less(t, computePeakRatio(counts), 1.25, "%+v, slots %v", shape, slotRange)
		}
	}
}

// A merge moves nothing if the slots of both halves and the parity survive the loss of a rack as one stripe.
func TestLargeRingPlacesVolumesThatMergeWithoutMoves(t *testing.T) {
	for _, shape := range largeClusters {
		for _, parityCount := range []int{3, 4} {
			merged := erasure.Profile{DataCount: 12, ParityCount: parityCount}
			for index, slots := range sampleVolumes(shape.listNodes(), parityCount, 600) {
				quality := Evaluate(12, merged, slots)
				require.True(t, quality.HasDistinctNodes && quality.IsRackTolerant, "%+v, volume %d has slots %v", shape, index, slots)
				if shape.rackCount >= 20 {
					require.Equal(t, 1, GetMaxRackChunkCount(12, merged, slots), "%+v, volume %d has slots %v", shape, index, slots)
				}
			}
		}
	}
}

// The probability that simultaneous failures destroy some volume is proportional to the number of node sets.
func TestLargeRingHasOneNodeSetPerFiveVolumes(t *testing.T) {
	const twoPassLength = 2 * 16 * 17 * 5
	nodes := largeClusters[0].listNodes()
	sets, usedNodes := map[string]int{}, map[uint64]bool{}
	for _, slots := range sampleVolumes(nodes, 3, twoPassLength) {
		var ids []uint64
		for _, node := range slots {
			ids, usedNodes[node.ID] = append(ids, node.ID), true
		}
		slices.Sort(ids)
		sets[fmt.Sprint(ids)]++
	}
	require.Len(t, sets, twoPassLength/5)
	require.Len(t, usedNodes, len(nodes))
}
