package diskthrottle

import (
	"math"
	"time"
)

const (
	// quantileStep raises the p99 estimate after a slower read. 99 faster reads undo one step.
	quantileStep = 0.05
	// The mean covers the last meanWindowShare of all reads, and at most maxMeanWindow of full weight: about 10 s on a busy node.
	meanWindowShare = 0.25
	maxMeanWindow   = 2000
	minBaselineP99  = float64(minDelayedLatency) / delayFactor
)

// baseline estimates the p99 latency, in nanoseconds, of the client reads without background I/O.
type baseline struct {
	// recentP99 follows a burst of slow reads at once. A wave keeps the value that it starts with, so it uses the
	// geometric mean of recentP99, meanP99.
	recentP99, meanP99 float64
	totalWeight        float64
}

// addRead takes a weight above 0 and at most 1.
func (baseline *baseline) addRead(latency time.Duration, weight float64) {
	step := -quantileStep / 99
	if float64(latency) > baseline.recentP99 {
		step = quantileStep
	}
	baseline.recentP99 = max(baseline.recentP99*(1+weight*step), minBaselineP99)
	baseline.totalWeight += weight
	share := weight / min(max(baseline.totalWeight*meanWindowShare, weight), maxMeanWindow)
	baseline.meanP99 = math.Pow(baseline.meanP99, 1-share) * math.Pow(baseline.recentP99, share)
}
