package clock

import (
	"runtime"
	"syscall"
	"time"
)

// MeasureSchedulingDelay returns how long after dueAt the calling goroutine runs, once it has passed through the run
// queue. The lateness of a timer alone omits that queue, because the runtime runs the timer's goroutine next.
func MeasureSchedulingDelay(dueAt time.Time) time.Duration {
	runtime.Gosched()
	return time.Since(dueAt)
}

// UtilizationMeter measures the share of its GOMAXPROCS cores that this process uses.
type UtilizationMeter struct {
	measuredAt time.Time
	cpuTime    time.Duration
}

// MeasureUtilization returns the share since the previous call, from 0 to 1. The first call returns 0.
func (meter *UtilizationMeter) MeasureUtilization() float64 {
	var usage syscall.Rusage
	// The call fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	previous := *meter
	meter.measuredAt = time.Now()
	meter.cpuTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	elapsed := meter.measuredAt.Sub(previous.measuredAt)
	if previous.measuredAt.IsZero() || elapsed <= 0 {
		return 0
	}
	return min(1, float64(meter.cpuTime-previous.cpuTime)/float64(elapsed)/float64(runtime.GOMAXPROCS(0)))
}
