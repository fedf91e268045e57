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
)

// DelayMeter measures how much the work of a process delays its other work.
type DelayMeter interface {
	// MeasureDelay is called from a timer that was set for dueAt, and never concurrently.
	MeasureDelay(dueAt time.Time) time.Duration
}

// ProcessDelayMeter weights the scheduling delay by the utilization of this process. One that uses little CPU gains
// little by working less, however much other programs delay it.
type ProcessDelayMeter struct {
	meter       clock.UtilizationMeter
	utilization float64
}

// MeasureDelay implements DelayMeter.
func (meter *ProcessDelayMeter) MeasureDelay(dueAt time.Time) time.Duration {
	delay := max(0, clock.MeasureSchedulingDelay(dueAt)-timerResolution)
	meter.utilization += (meter.meter.MeasureUtilization() - meter.utilization) / utilizationSampleCount
	return time.Duration(meter.utilization * float64(delay))
}
