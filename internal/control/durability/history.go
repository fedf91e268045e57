package durability

import (
	"maps"
	"time"
)

// RetainedDayCount is the length to which DropOldDays cuts a History.
const RetainedDayCount = 2 * daysPerYear

// Day counts UTC days since 1970.
type Day int

// GetDay returns the day that contains instant.
func GetDay(instant time.Time) Day { return Day(instant.Unix() / int64(dayDuration.Seconds())) }

// String returns the form "2024-01-31".
func (day Day) String() string {
	return time.Unix(int64(day)*int64(dayDuration.Seconds()), 0).UTC().Format(time.DateOnly)
}

// Sample is an exposure and the failures within it.
type Sample struct {
	DiskDays     float64 `cbor:"1,keyasint" json:"disk_days"`
	FailureCount int     `cbor:"2,keyasint,omitempty" json:"failure_count"`
}

func (sample Sample) addSample(other Sample) Sample {
	return Sample{sample.DiskDays + other.DiskDays, sample.FailureCount + other.FailureCount}
}

// History holds the sample of each observed day.
type History map[Day]Sample

// AddSample adds sample to that of day.
func (history History) AddSample(day Day, sample Sample) {
	history[day] = history[day].addSample(sample)
}

// GetLastDay returns the latest observed day, or 0.
func (history History) GetLastDay() (lastDay Day) {
	for day := range history {
		lastDay = max(lastDay, day)
	}
	return lastDay
}

// SumSamples returns the total of all days.
func (history History) SumSamples() (total Sample) {
	for _, sample := range history {
		total = total.addSample(sample)
	}
	return total
}

// DropOldDays keeps the RetainedDayCount days that end with the last day.
func (history History) DropOldDays() { history.keepLastDays(RetainedDayCount) }

func (history History) keepLastDays(dayCount int) History {
	lastDay := history.GetLastDay()
	maps.DeleteFunc(history, func(day Day, _ Sample) bool { return day <= lastDay-Day(dayCount) })
	return history
}

// getMeanDay weights each day by its disk-days.
func (history History) getMeanDay() float64 {
	var weightedSum float64
	for day, sample := range history {
		weightedSum += float64(day) * sample.DiskDays
	}
	return weightedSum / history.SumSamples().DiskDays
}
