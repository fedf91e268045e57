package durability

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

var wideProfile, narrowProfile = newProfile(12, 3), newProfile(6, 3)

// newRequest has the default settings, under which 12+3 tolerates 7.7%, 6+3 11.8% and 4+3 14.7%.
func newRequest(current erasure.Profile, estimate Estimate, splitDays int) Request {
	request := Request{Estimate: estimate, TargetNines: 12, Current: current, HeldDays: 1000}
	for _, dataCount := range []int{12, 6, 4, 3} {
		request.Candidates = append(request.Candidates, Candidate{Model: Model{12, newProfile(dataCount, 3), 90 * time.Minute}})
	}
	request.EstimateWave = func(from, to erasure.Profile) time.Duration {
		if to.DataCount < from.DataCount {
			return time.Duration(splitDays) * dayDuration
		}
		return 0
	}
	return request
}

// newSteadyEstimate spreads failureCount failures evenly over the days 1 to dayCount.
func newSteadyEstimate(diskCount, dayCount, failureCount int, today Day) Estimate {
	history := History{}
	for day := 1; day <= dayCount; day++ {
		history[Day(day)] = Sample{float64(diskCount), day*failureCount/dayCount - (day-1)*failureCount/dayCount}
	}
	return EstimateRate(history, today)
}

func TestRecommendProfile(t *testing.T) {
	// 36,500 disks have one failure a day per 1% of failure rate.
	atPercent := func(percent int) Estimate { return newSteadyEstimate(36_500, 90, 90*percent, 90) }
	for name, test := range map[string]struct {
		current, expected erasure.Profile
		estimate          Estimate
		change            func(*Request)
		expectedReason    string
	}{
		"low rate":            {narrowProfile, wideProfile, atPercent(1), nil, "12+3 tolerates 7.7"},
		"hysteresis, narrow":  {narrowProfile, narrowProfile, atPercent(5), nil, "meets the target"},
		"hysteresis, wide":    {wideProfile, wideProfile, atPercent(5), nil, "meets the target"},
		"high rate":           {wideProfile, narrowProfile, atPercent(7), nil, "above 75%"},
		"higher rate":         {wideProfile, newProfile(4, 3), atPercent(10), nil, "above 75%"},
		"unreachable target":  {wideProfile, newProfile(3, 3), atPercent(50), nil, "replace the disks"},
		"no data":             {narrowProfile, narrowProfile, Estimate{}, nil, "too little data"},
		"few disks":           {narrowProfile, narrowProfile, newSteadyEstimate(18, 365, 0, 365), nil, "too little data"},
		"few days":            {narrowProfile, narrowProfile, newSteadyEstimate(1_000_000, 5, 0, 5), nil, "too little data"},
		"stale data":          {narrowProfile, narrowProfile, newSteadyEstimate(36_500, 90, 90, 300), nil, "too little data"},
		"one early failure":   {wideProfile, wideProfile, newSteadyEstimate(18, 60, 1, 60), nil, "too little data"},
		"few disks that fail": {wideProfile, narrowProfile, newSteadyEstimate(18, 365, 4, 365), nil, "above 75%"},
		"recent change":       {narrowProfile, narrowProfile, atPercent(1), func(request *Request) { request.HeldDays = 364 }, "policy changed"},
		"cheaper and safer": {narrowProfile, newProfile(12, 4), atPercent(7), func(request *Request) {
			request.HeldDays = 0
			request.Candidates = append(request.Candidates, Candidate{Model: Model{12, newProfile(12, 4), 90 * time.Minute}})
		}, "12+4 tolerates"},
		"obstacle":            {narrowProfile, narrowProfile, atPercent(1), func(request *Request) { request.Obstacle = "a node is down" }, "a node is down"},
		"excluded profile":    {narrowProfile, narrowProfile, atPercent(1), func(request *Request) { request.Candidates[0].Exclusion = "racks" }, "no cheaper"},
		"urgent despite hold": {wideProfile, narrowProfile, atPercent(7), func(request *Request) { request.HeldDays, request.Obstacle = 0, "down" }, "above 75%"},
	} {
		t.Run(name, func(t *testing.T) {
			request := newRequest(test.current, test.estimate, 1)
			if test.change != nil {
				test.change(&request)
			}
			advice := RecommendProfile(request)
			require.Equal(t, test.expected, advice.Recommended, advice.Reason)
			require.Contains(t, advice.Reason, test.expectedReason)
		})
	}
}

func TestPrefersImported(t *testing.T) {
	imported, stale := newSteadyEstimate(36_500, 90, 90, 90), newSteadyEstimate(36_500, 90, 90, 400)
	require.True(t, PrefersImported(newSteadyEstimate(1000, 90, 3, 90), imported))
	require.False(t, PrefersImported(newSteadyEstimate(1000, 90, 20, 90), imported), "the own disks are significantly worse")
	require.False(t, PrefersImported(newSteadyEstimate(1000, 90, 3, 90), stale))
	require.False(t, PrefersImported(newSteadyEstimate(18, 1, 0, 1), Estimate{}))
}

// lifetime counts what happened to cohorts that followed the advice of a review every 30 days.
type lifetime struct{ changeCount, reversalCount, wideDayCount, unprotectedDayCount int }

const (
	lifetimeDayCount = 6 * daysPerYear
	lifetimeCount    = 20
)

// simulateLifetimes protects data by the old profile until a split has finished, and like --apply-advice starts no wave meanwhile.
// A reversal is a merge after a split.
func simulateLifetimes(diskCount, splitDays int, getRate func(Day) float64) (result lifetime) {
	random := rand.New(rand.NewPCG(7, 8))
	for range lifetimeCount {
		future, history := newSyntheticHistory(diskCount, lifetimeDayCount, getRate, random), History{}
		policy, actual, splitDay := narrowProfile, narrowProfile, Day(-minHoldDays)
		for day := Day(1); day <= lifetimeDayCount; day++ {
			if history[day] = future[day]; day%reviewIntervalDays == 0 && actual == policy {
				request := newRequest(policy, EstimateRate(history, day), splitDays)
				request.HeldDays = float64(day - splitDay)
				if next := RecommendProfile(request).Recommended; next != policy {
					if result.changeCount++; next.DataCount < policy.DataCount {
						splitDay = day
					} else if splitDay > 0 {
						result.reversalCount++
					}
					policy = next
				}
			}
			if policy.DataCount > actual.DataCount || int(day-splitDay) >= splitDays {
				actual = policy
			}
			if actual == wideProfile {
				result.wideDayCount++
			}
			if (Model{12, actual, 90 * time.Minute}).GetNines(getRate(day)) < 12 {
				result.unprotectedDayCount++
			}
		}
	}
	return result
}

func TestAdviceProtectsAgingCohort(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	// 1.5% for three years, and then 4 points more per year.
	getRate := func(day Day) float64 { return 0.015 + 0.04*max(0, float64(day)/daysPerYear-3) }
	for _, test := range []struct{ diskCount, splitDays int }{{4000, 1}, {4000, 90}, {40000, 180}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			result := simulateLifetimes(test.diskCount, test.splitDays, getRate)
			t.Logf("%+v", result)
			require.Zero(t, result.unprotectedDayCount)
			require.Greater(t, result.wideDayCount, lifetimeCount*2*daysPerYear)
		})
	}
}

func TestAdviceDoesNotFlapAtSteadyRate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, rate := range []float64{0.02, 0.03, 0.04, 0.05, 0.06} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			result := simulateLifetimes(4000, 5, func(Day) float64 { return rate })
			t.Logf("%+v", result)
			require.LessOrEqual(t, result.reversalCount, lifetimeCount/2, "more than one reversal per 12 years")
		})
	}
}
