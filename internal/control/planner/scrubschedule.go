package planner

import (
	"math/bits"
	"time"

	"restripe/internal/shard"
)

const (
	// scrubPeriodPercentage leaves the rest of the scrub interval for the scrub to start and finish, so that a merge
	// rarely waits for one.
	scrubPeriodPercentage = 90
	// A volume skips a scheduled time that follows its creation or last scrub by less than minScrubGapPercentage of
	// the scrub interval.
	minScrubGapPercentage = 10
	// fibonacciMultiplier is 2^64 divided by the golden ratio. It spreads consecutive IDs evenly.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// getScrubDelay returns the time from verifiedAt to the next periodic scrub of the volume id. Each volume is scheduled
// once per period, at a phase that follows from its ID, so volumes that were written or scrubbed together do not become
// due together, and a late scrub does not postpone the next one. The result never exceeds the period.
func getScrubDelay(id shard.VolumeID, verifiedAt time.Time, interval time.Duration) time.Duration {
	period := max(1, interval/100*scrubPeriodPercentage)
	phase, _ := bits.Mul64(uint64(id)*fibonacciMultiplier, uint64(period))
	lastScheduled := verifiedAt.Add(-time.Duration(phase)).Truncate(period).Add(time.Duration(phase))
	delay := period - verifiedAt.Sub(lastScheduled)
	if delay < interval/100*minScrubGapPercentage {
		return period
	}
	return delay
}
