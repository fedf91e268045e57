package durability

import (
	"testing"

	"restripe/internal/base/knownbug"
)

func TestSteadyCohortsHaveAtMostFiveReversals(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	maxCount := 0
	for _, rate := range []float64{0.02, 0.03, 0.04, 0.05, 0.06} {
		maxCount = max(maxCount, simulateLifetimes(4000, 5, func(Day) float64 { return rate }).reversalCount)
	}
	knownbug.ExpectFailure(t, "K42", knownbug.CheckMaximum("the reversals in 120 cohort-years", maxCount, 5))
}
