// Package durability estimates disk failure rates, and selects the cheapest profile that meets a durability target.
// It does no I/O. journal/advice.md has the reasons for its constants.
package durability

import (
	"math"
	"time"

	"gonum.org/v1/gonum/stat/combin"

	"restripe/internal/erasure"
)

const (
	daysPerYear = 365
	dayDuration = 24 * time.Hour
	// maxToleratedRate, in failures per disk-year, bounds the search of GetToleratedRate.
	maxToleratedRate   = 1000
	bisectionStepCount = 64
)

// Model describes a volume whose disks fail independently, and are each repaired in RepairTime.
type Model struct {
	DataSlots  int
	Profile    erasure.Profile
	RepairTime time.Duration
}

// GetLossRate returns the expected data losses of one volume per year, at failureRate failures per disk-year.
// A stripe is lost when a disk fails while exactly ParityCount others await repair. The result depends on the
// distribution of the repair time only through its mean.
func (model Model) GetLossRate(failureRate float64) float64 {
	dataCount, parityCount := model.Profile.DataCount, model.Profile.ParityCount
	downRatio := failureRate * convertToDays(model.RepairTime) / daysPerYear
	// weight is proportional to the probability that downCount disks of a readable stripe are down.
	var weight, totalWeight float64
	for downCount := range parityCount + 1 {
		weight = float64(combin.Binomial(dataCount+parityCount, downCount)) * math.Pow(downRatio, float64(downCount))
		totalWeight += weight
	}
	return float64(model.DataSlots/dataCount) * weight / totalWeight * float64(dataCount) * failureRate
}

// GetNines returns -log10 of the probability that a volume loses data within a year.
func (model Model) GetNines(failureRate float64) float64 {
	return math.Abs(math.Log10(max(-math.Expm1(-model.GetLossRate(failureRate)), 1e-99)))
}

// GetToleratedRate returns the highest failure rate at which the volume has targetNines.
func (model Model) GetToleratedRate(targetNines float64) float64 {
	return searchMaxRate(func(rate float64) bool { return model.GetNines(rate) >= targetNines })
}

// searchMaxRate requires that isTolerated holds for every rate below one for which it holds.
func searchMaxRate(isTolerated func(rate float64) bool) float64 {
	low, high := 0.0, float64(maxToleratedRate)
	for range bisectionStepCount {
		if middle := (low + high) / 2; isTolerated(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

func convertToDays(duration time.Duration) float64 { return float64(duration) / float64(dayDuration) }
