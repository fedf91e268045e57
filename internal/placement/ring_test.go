package placement

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

func newRingRequest(nodeCount, rackCount int) Request {
	request := Request{DataSlots: 12, Profile: erasure.Profile{DataCount: 12, ParityCount: 3}, Random: rand.New(rand.NewPCG(1, 2))}
	for index := range nodeCount {
		request.Candidates = append(request.Candidates, Node{ID: uint64(index + 1), Rack: strconv.Itoa(index % rackCount), FreeBytes: 1 << 40})
	}
	return request
}

// countSlots places volumeCount volumes, and counts by node index the slots from firstSlot up to endSlot.
func countSlots(t *testing.T, request Request, volumeCount, firstSlot, endSlot int) []int {
	slotCounts := make([]int, len(request.Candidates))
	for volumeIndex := range uint64(volumeCount) {
		slots, err := PlaceVolume(request, volumeIndex)
		require.NoError(t, err)
		quality := Evaluate(request.DataSlots, request.Profile, slots)
		require.True(t, quality.HasDistinctNodes && quality.IsRackTolerant, "volume %d has slots %v", volumeIndex, slots)
		for _, node := range slots[firstSlot:endSlot] {
			slotCounts[node.ID-1]++
		}
	}
	return slotCounts
}

func TestPlaceVolumeBalancesConversionRoles(t *testing.T) {
	for _, size := range []struct{ nodeCount, rackCount, volumeCount int }{{18, 6, 16}, {40, 8, 100}, {400, 33, 1000}} {
		request := newRingRequest(size.nodeCount, size.rackCount)
		for _, slots := range [][2]int{{6, 12}, {12, 15}} {
			slotCounts := countSlots(t, request, size.volumeCount, slots[0], slots[1])
			mean := float64(size.volumeCount*(slots[1]-slots[0])) / float64(size.nodeCount)
			require.LessOrEqual(t, float64(slices.Max(slotCounts)), 1.1*mean+1, "%+v, slots %v", size, slots)
		}
	}
}

func TestAvoidedNodesChangeOnlyTheirOwnSlots(t *testing.T) {
	request := newRingRequest(160, 33)
	for volumeIndex := range uint64(120) {
		expected, err := PlaceVolume(request, volumeIndex)
		require.NoError(t, err)
		avoiding := request
		avoiding.Avoided, avoiding.Candidates = request.Candidates[volumeIndex:][:4], slices.Delete(slices.Clone(request.Candidates), int(volumeIndex), int(volumeIndex)+4)
		slots, err := PlaceVolume(avoiding, volumeIndex)
		require.NoError(t, err)
		for index, node := range slots {
			require.NotContains(t, avoiding.Avoided, node)
			require.True(t, node == expected[index] || slices.Contains(avoiding.Avoided, expected[index]), "slot %d of volume %d has moved", index, volumeIndex)
		}
	}
}

func TestPlaceVolumeFollowsFreeSpace(t *testing.T) {
	request := newRingRequest(60, 10)
	request.Candidates[0].FreeBytes *= 2
	slotCounts := countSlots(t, request, 1000, 0, 15)
	require.InEpsilon(t, 2*slotCounts[1], slotCounts[0], 0.1)

	// The ring would give this node several slots of each volume.
	request.Candidates[0].FreeBytes *= 100
	require.Equal(t, 100, countSlots(t, request, 100, 0, 15)[0])
}

func TestPlaceVolumeStaysInCohort(t *testing.T) {
	request := newRingRequest(60, 10)
	for index := range 30 {
		request.Candidates[index].Cohort = "a"
	}
	request.Cohort = "a"
	require.Zero(t, slices.Max(countSlots(t, request, 40, 0, 15)[30:]))
}

// A pass has 330 volumes here. A wave converts, and clients write, runs of volumes with consecutive indexes.
func TestPartOfAPassLoadsRacksEvenly(t *testing.T) {
	const nodeCount, rackCount, volumeCount = 990, 33, 110
	request := newRingRequest(nodeCount, rackCount)
	for _, slots := range [][2]int{{6, 12}, {12, 15}} {
		rackSlotCounts := make([]int, rackCount)
		for nodeIndex, slotCount := range countSlots(t, request, volumeCount, slots[0], slots[1]) {
			rackSlotCounts[nodeIndex%rackCount] += slotCount
		}
		mean := float64(volumeCount*(slots[1]-slots[0])) / rackCount
		require.LessOrEqual(t, float64(slices.Max(rackSlotCounts)), 1.1*mean+1, "slots %v", slots)
	}
}
