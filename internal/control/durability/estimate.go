package durability

import (
	"maps"
	"math"

	"gonum.org/v1/gonum/mathext"
)

const (
	// tailProbability gives a two-sided 95% interval.
	tailProbability = 0.025
	// The window is the shortest of windowDayCounts that has windowFailureCount failures, or else the longest.
	windowFailureCount = 20
	// A trend needs trendFailureCount failures, and a slope of trendStandardErrors standard errors.
	trendFailureCount   = 10
	trendStandardErrors = 2
	// An estimate is sufficient with minDiskDays over minDayCount days, if its last day is at most maxAgeDays old.
	minDiskDays = 30_000
	minDayCount = 30
	maxAgeDays  = 180
)

var windowDayCounts = []int{90, 180, daysPerYear}

// Estimate is a failure rate over the latest days of a History. Rates are in failures per disk-year, so 0.01 is 1%.
// All of them are 0 if there are no disk-days.
type Estimate struct {
	Sample
	DayCount int `json:"day_count"`
	// AgeDays is the time since the last observed day.
	AgeDays int     `json:"age_days"`
	Rate    float64 `json:"rate"`
	// Lower and Upper bound the exact 95% Poisson confidence interval.
	Lower float64 `json:"lower"`
	Upper float64 `json:"upper"`
	// Trend is the change of Rate per year. It is 0 unless it is statistically significant.
	Trend float64 `json:"trend_per_year"`
	// LagDays is the time from the mean day of the window to the last observed day.
	LagDays float64 `json:"lag_days"`
}

// EstimateRate returns the failure rate at the end of history.
func EstimateRate(history History, today Day) (estimate Estimate) {
	var window History
	var windowDayCount int
	for _, windowDayCount = range windowDayCounts {
		window = maps.Clone(history).keepLastDays(windowDayCount)
		if estimate.Sample = window.SumSamples(); estimate.FailureCount >= windowFailureCount {
			break
		}
	}
	if estimate.DiskDays == 0 {
		return estimate
	}
	diskYears, failureCount, lastDay := estimate.DiskDays/daysPerYear, float64(estimate.FailureCount), window.GetLastDay()
	estimate.DayCount, estimate.AgeDays, estimate.LagDays = len(window), max(0, int(today-lastDay)), float64(lastDay)-window.getMeanDay()
	estimate.Rate, estimate.Upper = failureCount/diskYears, mathext.GammaIncRegInv(failureCount+1, 1-tailProbability)/diskYears
	if failureCount > 0 {
		estimate.Lower = mathext.GammaIncRegInv(failureCount, tailProbability) / diskYears
	}
	estimate.Trend = estimateTrend(maps.Clone(history).keepLastDays(2 * windowDayCount))
	return estimate
}

// EstimateMixedRate returns the failure rate of the disks of all histories. The window of their sum omits a history that ends
// earlier. So it is also estimated with each history shifted to the earliest last day, and the higher rate counts.
func EstimateMixedRate(histories []History, today Day) Estimate {
	earliestLastDay := Day(math.MaxInt)
	for _, history := range histories {
		if len(history) > 0 {
			earliestLastDay = min(earliestLastDay, history.GetLastDay())
		}
	}
	sum, shiftedSum := History{}, History{}
	for _, history := range histories {
		shift := earliestLastDay - history.GetLastDay()
		for day, sample := range history {
			sum.AddSample(day, sample)
			shiftedSum.AddSample(day+shift, sample)
		}
	}
	latest, shifted := EstimateRate(sum, today), EstimateRate(shiftedSum, today)
	if shifted.Rate > latest.Rate {
		shifted.Trend = max(shifted.Trend, latest.Trend)
		return shifted
	}
	return latest
}

// estimateTrend fits a line to the daily rates by least squares, weighted by disk-days. Its standard error is that of
// Poisson counts at a constant rate.
func estimateTrend(history History) float64 {
	total, meanDay := history.SumSamples(), history.getMeanDay()
	if total.FailureCount < trendFailureCount || len(history) < minDayCount {
		return 0
	}
	var covariance, variance float64
	for day, sample := range history {
		offset := float64(day) - meanDay
		covariance += offset * float64(sample.FailureCount)
		variance += offset * offset * sample.DiskDays
	}
	slope, standardError := covariance/variance, math.Sqrt(float64(total.FailureCount)/total.DiskDays/variance)
	if !(math.Abs(slope) >= trendStandardErrors*standardError) || variance == 0 {
		return 0
	}
	return slope * daysPerYear * daysPerYear
}

// getIncrease returns the growth of the rate until leadDays from today. A falling trend is not extrapolated, and a
// rising one across at most maxAgeDays without data.
func (estimate Estimate) getIncrease(leadDays float64) float64 {
	return max(0, estimate.Trend) * (estimate.LagDays + float64(min(estimate.AgeDays, maxAgeDays)) + leadDays) / daysPerYear
}

// getSupportedRate returns the rate that justifies a stronger profile. A few failures in a small sample justify only the
// lower bound, and those of a few days nothing.
func (estimate Estimate) getSupportedRate(leadDays float64) float64 {
	switch {
	case estimate.DiskDays >= minDiskDays:
		return estimate.Rate + estimate.getIncrease(leadDays)
	case estimate.DayCount >= minDayCount:
		return estimate.Lower
	}
	return 0
}

// IsSufficient reports whether the estimate may justify a cheaper profile.
func (estimate Estimate) IsSufficient() bool {
	return estimate.DiskDays >= minDiskDays && estimate.DayCount >= minDayCount && estimate.AgeDays <= maxAgeDays
}

// IsSignificantlyAbove reports whether the confidence interval lies above that of other.
func (estimate Estimate) IsSignificantlyAbove(other Estimate) bool {
	return estimate.Lower > other.Upper
}

// PrefersImported reports whether imported describes a cohort better than its own record. The two are never added,
// since they may count the same disks. An own rate that is significantly higher wins once it can justify a stronger profile.
func PrefersImported(own, imported Estimate) bool {
	if own.getSupportedRate(0) > 0 && own.IsSignificantlyAbove(imported) || own.IsSufficient() && !imported.IsSufficient() {
		return false
	}
	return imported.DiskDays > own.DiskDays
}
