package durability

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

func newProfile(dataCount, parityCount int) erasure.Profile {
	return erasure.Profile{DataCount: dataCount, ParityCount: parityCount}
}

// simulateLossRate runs one stripe until it has lost data lossCount times, and returns the losses per year. Each
// repair takes exactly RepairTime, and a loss restores the whole stripe.
func simulateLossRate(model Model, failureRate float64, lossCount int, random *rand.Rand) float64 {
	repairYears, now := model.RepairTime.Hours()/24/daysPerYear, 0.0
	var repairEnds []float64
	for remainingCount := lossCount; remainingCount > 0; {
		failureTime := now + random.ExpFloat64()/(failureRate*float64(model.Profile.GetWidth()-len(repairEnds)))
		switch {
		case len(repairEnds) > 0 && repairEnds[0] < failureTime:
			now, repairEnds = repairEnds[0], repairEnds[1:]
		case len(repairEnds) == model.Profile.ParityCount:
			now, repairEnds, remainingCount = failureTime, repairEnds[:0], remainingCount-1
		default:
			now, repairEnds = failureTime, append(repairEnds, failureTime+repairYears)
		}
	}
	return float64(lossCount) / now
}

// The rates are far above real ones, so that losses occur. A loss then restores a noticeable share of the down disks,
// which the model ignores, so the simulation may be somewhat lower.
func TestLossRateMatchesSimulation(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, test := range []struct {
		profile     erasure.Profile
		failureRate float64
	}{{newProfile(12, 1), 0.2}, {newProfile(12, 2), 1}, {newProfile(12, 3), 3}, {newProfile(6, 3), 6}, {newProfile(3, 3), 12}} {
		t.Run(test.profile.String(), func(t *testing.T) {
			model := Model{DataSlots: test.profile.DataCount, Profile: test.profile, RepairTime: dayDuration}
			ratio := simulateLossRate(model, test.failureRate, 2000, rand.New(rand.NewPCG(1, 2))) / model.GetLossRate(test.failureRate)
			t.Logf("simulation / model = %.3f", ratio)
			require.InDelta(t, 0.96, ratio, 0.09)
		})
	}
}

// The Pacemaker simulator's MTTDL of a stripe is MTBF / (k * C(n, k)) * (MTBF / MTTR)^r. Its default is 6+3 at 16% and 1.5 hours.
func TestLossRateMatchesPacemakerFormula(t *testing.T) {
	const lifetimeYears, repairYears = 1 / 0.16, 1.5 / 24 / daysPerYear
	const ratio = lifetimeYears / repairYears
	expectedRate := 1 / (lifetimeYears / (6 * 84) * ratio * ratio * ratio)
	model := Model{DataSlots: 6, Profile: newProfile(6, 3), RepairTime: 90 * time.Minute}
	require.InEpsilon(t, expectedRate, model.GetLossRate(0.16), 0.001)
	model.DataSlots = 12
	require.InEpsilon(t, 2*expectedRate, model.GetLossRate(0.16), 0.001)
	require.InEpsilon(t, 0.16, model.GetToleratedRate(-math.Log10(2*expectedRate)), 0.001)
}

// newSyntheticHistory draws the failures of diskCount disks on the days 1 to dayCount.
func newSyntheticHistory(diskCount, dayCount int, getRate func(Day) float64, random *rand.Rand) History {
	history := History{}
	for day := Day(1); day <= Day(dayCount); day++ {
		sample, expectedCount := Sample{DiskDays: float64(diskCount)}, float64(diskCount)*getRate(day)/daysPerYear
		for arrival := random.ExpFloat64(); arrival < expectedCount; arrival += random.ExpFloat64() {
			sample.FailureCount++
		}
		history[day] = sample
	}
	return history
}

func TestIntervalMatchesPoissonTable(t *testing.T) {
	for failureCount, expected := range map[int][2]float64{0: {0, 3.689}, 1: {0.025, 5.572}, 10: {4.795, 18.390}, 100: {81.364, 121.627}} {
		estimate := EstimateRate(History{1: {DiskDays: daysPerYear, FailureCount: failureCount}}, 1)
		require.InDeltaSlice(t, expected[:], []float64{estimate.Lower, estimate.Upper}, 0.001)
	}
	require.Zero(t, EstimateRate(nil, 1))
}

func TestIntervalCoversTrueRate(t *testing.T) {
	const trialCount, rate = 1000, 0.02
	for _, diskCount := range []int{100, 2000, 4000, 20000} {
		t.Run(fmt.Sprint(diskCount), func(t *testing.T) {
			random, coveredCount, trendCount := rand.New(rand.NewPCG(3, 4)), 0, 0
			for range trialCount {
				estimate := EstimateRate(newSyntheticHistory(diskCount, 400, func(Day) float64 { return rate }, random), 400)
				if estimate.Lower <= rate && rate <= estimate.Upper {
					coveredCount++
				}
				if estimate.Trend != 0 {
					trendCount++
				}
			}
			t.Logf("covered in %d and a false trend in %d of %d trials", coveredCount, trendCount, trialCount)
			require.GreaterOrEqual(t, coveredCount, trialCount*93/100)
			require.LessOrEqual(t, trendCount, trialCount*8/100)
		})
	}
}

func TestTrendProjectsLinearGrowth(t *testing.T) {
	getRate := func(day Day) float64 { return 0.01 + 0.05*float64(day)/daysPerYear }
	estimate := EstimateRate(newSyntheticHistory(1_000_000, 400, getRate, rand.New(rand.NewPCG(5, 6))), 410)
	require.InEpsilon(t, 0.05, estimate.Trend, 0.1)
	require.InEpsilon(t, getRate(470), estimate.getSupportedRate(60), 0.03)
}
