package budget

import (
	"time"

	"restripe/internal/base/clock"
)

const (
	// timerResolution is the lateness of a timer in an idle process: the runtime waits in whole milliseconds.
	timerResolution = time.Millisecond
	// utilizationSampleCount is the length of the moving average of the utilization.
	utilizationSampleCount = 16
	// stealInterval is the time between two reads of the steal time, which the kernel counts in ticks of 10 ms.
	stealInterval = 250 * time.Millisecond
	// maxStealAge is the period whose steal time may still be subtracted from later delays.
	maxStealAge = time.Second
)

// DelayMeter measures how much the work of a process delays its other work.
type DelayMeter interface {
	// MeasureDelay is called from a timer that was set for dueAt, and never concurrently.
	MeasureDelay(dueAt time.Time) time.Duration
}

// ProcessDelayMeter weights the scheduling delay by the utilization of this process. One that uses little CPU gains
// little by working less, however much other programs delay it. Nor does working less remove the steal time.
type ProcessDelayMeter struct {
	meter       clock.UtilizationMeter
	utilization float64
	steal       stealFilter
}

// MeasureDelay implements DelayMeter.
func (meter *ProcessDelayMeter) MeasureDelay(dueAt time.Time) time.Duration {
	delay := max(0, clock.MeasureSchedulingDelay(dueAt)-timerResolution)
	delay = meter.steal.subtractStealTime(delay, clock.ReadStealTime)
	meter.utilization += (meter.meter.MeasureUtilization() - meter.utilization) / utilizationSampleCount
	return time.Duration(meter.utilization * float64(delay))
}

// stealFilter removes from a series of delays as much time as the hypervisor has recently taken from the machine.
type stealFilter struct {
	readAt    time.Time
	stealTime time.Duration
	// credit is the steal time that has not been subtracted yet. It decays over maxStealAge.
	credit time.Duration
}

// subtractStealTime takes a function that returns a total, as clock.ReadStealTime does.
func (filter *stealFilter) subtractStealTime(delay time.Duration, readStealTime func() time.Duration) time.Duration {
	elapsed := time.Since(filter.readAt)
	// A long delay may be the steal time of just now.
	if elapsed >= stealInterval || delay >= probeInterval && delay > filter.credit {
		stealTime := readStealTime()
		if elapsed < maxStealAge {
			remainingShare := 1 - elapsed.Seconds()/maxStealAge.Seconds()
			filter.credit = time.Duration(remainingShare*float64(filter.credit)) + max(0, stealTime-filter.stealTime)
		} else {
			filter.credit = 0
		}
		filter.readAt, filter.stealTime = time.Now(), stealTime
	}
	subtracted := min(delay, filter.credit)
	filter.credit -= subtracted
	return delay - subtracted
}
