package durability

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// newSiteRackLoss is a cohort of 12 PB on 798 disks in 7 racks.
func newSiteRackLoss(profile erasure.Profile) RackLoss {
	return RackLoss{
		DataSlots: 12, Profile: profile, NodeCount: 798, LostNodeCount: 114, VolumeCount: 175_000,
		Delay: 15 * time.Minute, FullRepairTime: 97 * time.Hour,
	}
}

func TestRackLossOfASiteCohort(t *testing.T) {
	spread := newSiteRackLoss(wideProfile)
	spread.NodeCount, spread.VolumeCount, spread.FullRepairTime = 35*114, 875_000, 86*time.Hour
	for name, test := range map[string]struct {
		loss                           RackLoss
		spareCount                     int
		exposureHours                  float64
		minProbability, maxProbability float64
	}{
		"12+3 in 7 racks":  {newSiteRackLoss(wideProfile), 0, 14.1, 0.02, 0.04},
		"12+4 in 7 racks":  {newSiteRackLoss(newProfile(12, 4)), 1, 28, 0.001, 0.003},
		"6+3 in 7 racks":   {newSiteRackLoss(narrowProfile), 1, 47.8, 0.002, 0.004},
		"12+3 in 35 racks": {spread, 2, 37.1, 1e-5, 7e-5},
	} {
		spareCount, exposure := test.loss.GetSpareParityCount()
		require.Equal(t, test.spareCount, spareCount, name)
		require.InDelta(t, test.exposureHours, exposure.Hours(), 0.1, name)
		probability := test.loss.GetLossProbability(0.02)
		t.Logf("%s: %.4f%%, repaired in %s", name, 100*probability, test.loss.GetRepairTime())
		require.True(t, test.minProbability <= probability && probability <= test.maxProbability, "%s: %g", name, probability)
		require.InEpsilon(t, 0.02, test.loss.GetToleratedRate(probability), 1e-6, name)
	}
}

// The simulation places volumes as the cluster does, loses a rack, repairs in the order of danger, and fails disks at
// random times. The model must be an upper bound, and not a loose one.
func TestRackLossMatchesSimulation(t *testing.T) {
	const rackCount, nodeCount, volumeCount, trialCount = 7, 70, 700, 3000
	random := rand.New(rand.NewPCG(1, 2))
	var nodes []placement.Node
	for index := range nodeCount {
		nodes = append(nodes, placement.Node{
			ID: uint64(index + 1), Rack: fmt.Sprint(index % rackCount), Host: fmt.Sprint(index), FreeBytes: 1 << 40,
		})
	}
	for index, profile := range []erasure.Profile{wideProfile, narrowProfile, newProfile(12, 4)} {
		failureRate := []float64{1, 2, 2}[index]
		loss := RackLoss{
			DataSlots: 12, Profile: profile, NodeCount: nodeCount, LostNodeCount: nodeCount / rackCount,
			VolumeCount: volumeCount, FullRepairTime: 100 * time.Hour,
		}
		volumes := make([][][]placement.Node, volumeCount)
		for index := range volumes {
			request := placement.Request{DataSlots: 12, Profile: profile, Candidates: nodes, Random: random}
			slots, err := placement.PlaceVolume(request, uint64(index))
			require.NoError(t, err)
			for data := range slices.Chunk(slots[:12], profile.DataCount) {
				volumes[index] = append(volumes[index], slices.Concat(data, slots[12:]))
			}
		}
		failureYears := make([]float64, nodeCount+1)
		countLosses := func(stripes [][]placement.Node, years float64) (maxCount int) {
			for _, stripe := range stripes {
				lostCount := 0
				for _, node := range stripe {
					if node.Rack == "0" || failureYears[node.ID] < years {
						lostCount++
					}
				}
				maxCount = max(maxCount, lostCount)
			}
			return maxCount
		}
		slices.SortStableFunc(volumes, func(a, b [][]placement.Node) int { return countLosses(b, 0) - countLosses(a, 0) })
		lossCount := 0
		for range trialCount {
			for id := range failureYears {
				failureYears[id] = random.ExpFloat64() / failureRate
			}
			for rank, stripes := range volumes {
				repairYears := convertToDays(loss.FullRepairTime) / daysPerYear * float64(rank+1) / volumeCount
				if countLosses(stripes, repairYears) > profile.ParityCount {
					lossCount++
					break
				}
			}
		}
		ratio := float64(lossCount) / trialCount / loss.GetLossProbability(failureRate)
		t.Logf("%s: %d losses, %.2f of the model", profile, lossCount, ratio)
		require.True(t, ratio > 0.3 && ratio < 1.1, "%s: the simulation has %.2f of the model's losses", profile, ratio)
	}
}

func TestAdviceWeighsTheCostOfTheConversion(t *testing.T) {
	for diskChunkCount, expected := range map[int]erasure.Profile{12: wideProfile, 300: narrowProfile} {
		request := newRequest(narrowProfile, newSteadyEstimate(36_500, 90, 90, 90), 1)
		request.Candidates[0].ConversionCost.DiskRead = diskChunkCount
		require.Equal(t, expected, RecommendProfile(request).Recommended)
	}
}
