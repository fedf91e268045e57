package diskthrottle

import (
	"math"
	"time"
)

// The constants are measured in journal/disk-throttle.md.
const (
	// minSliceBytes takes a hard disk about as long to transfer as to seek to.
	minSliceBytes = 512 << 10
	// The longest pauses after a slice leave a hard disk to background I/O for a tenth of the time, and to repair for half.
	maxPause       = 80 * time.Millisecond
	maxRepairPause = 10 * time.Millisecond

	// queueDuration is the work, at the disk's peak rate, that may be in flight while no client is delayed.
	queueDuration = 10 * time.Millisecond
	// The peak rate is that of the fastest slice in the last one or two ratePeriods. A slow slice says little:
	// it may have waited for other slices or other processes.
	ratePeriod          = 10 * time.Second
	initialCeilingBytes = 8 << 20
	// sliceSmoothing is the share of each slice in their mean duration.
	sliceSmoothing = 0.1

	// A read is delayed if it takes delayFactor times the p99 of the reads without background I/O. It must be
	// high enough that clearly fewer than 1 in 150 of those count as delayed, or a harmless wave stays at the minimum.
	delayFactor       = 1.35
	minDelayedLatency = 2 * time.Millisecond
	maxDelayedLatency = 30 * time.Millisecond
	// These factors balance when 1 in 150 reads is delayed.
	decreaseFactor = 0.7
	increaseFactor = 1.0024
	// Reads that are closer together than fullWeightInterval share the weight of one. The limit of a busy node would
	// otherwise swing with every chance run of slow reads, and a wave moves at the lowest limit among its nodes.
	fullWeightInterval = 4 * time.Millisecond
	// weightSmoothing is the share of each read in the mean interval.
	weightSmoothing = 0.02
	// slowStartFactor applies after each slice, until a read is delayed.
	slowStartFactor = 1.05
	// idleDuration without a client read ends the back-off, and without a slice it starts the next one slowly.
	idleDuration = 5 * time.Second
	// activeDuration after a slice, reads still count as affected by background I/O.
	activeDuration = time.Second
)

// limit derives from latencies the mean bytes of background I/O that may be in flight. A value below
// minSliceBytes means that one slice is in flight for that share of the time.
type limit struct {
	// backoffBytes applies while clients read.
	backoffBytes float64
	isSlowStart  bool
	baseline     baseline
	// readDensity is 0 for reads that are at least fullWeightInterval apart, and approaches 1 as they get closer.
	readDensity float64
	// reachedAt is the last time at which the limit held back a slice.
	reachedAt                         time.Time
	readAt, decreasedAt, sliceEndedAt time.Time
	peakRate, priorPeakRate           float64
	// meanSliceSeconds is the mean duration of recent slices, per minSliceBytes. A stall counts as queueDuration.
	meanSliceSeconds float64
	rateResetAt      time.Time
}

func (limit *limit) getPeakRate() float64 {
	if limit.peakRate == 0 {
		return initialCeilingBytes / queueDuration.Seconds()
	}
	return max(limit.peakRate, limit.priorPeakRate)
}

func (limit *limit) getCeilingBytes() float64 {
	return max(minSliceBytes, limit.getPeakRate()*queueDuration.Seconds())
}

// getFloorBytes returns the limit at which a slice of the mean duration is followed by maxPause.
func (limit *limit) getFloorBytes() float64 {
	sliceSeconds := max(limit.meanSliceSeconds, minSliceBytes/limit.getPeakRate())
	return minSliceBytes * sliceSeconds / (sliceSeconds + maxPause.Seconds())
}

func (limit *limit) getBytes(now time.Time) float64 {
	if now.Sub(limit.readAt) > idleDuration {
		return limit.getCeilingBytes()
	}
	return min(max(limit.backoffBytes, limit.getFloorBytes()), limit.getCeilingBytes())
}

// getPause returns the idle time that follows a slice of duration.
func (limit *limit) getPause(now time.Time, duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (max(1, minSliceBytes/limit.getBytes(now)) - 1))
}

// recordSlice raises the limit only if hasWaiters, because a limit that is not reached has not been tested.
func (limit *limit) recordSlice(now time.Time, duration time.Duration, byteCount int64, hasWaiters bool) {
	if now.Sub(limit.rateResetAt) > ratePeriod {
		limit.rateResetAt, limit.priorPeakRate, limit.peakRate = now, limit.peakRate, 0
	}
	limit.peakRate = max(limit.peakRate, float64(byteCount)/max(duration, time.Microsecond).Seconds())
	sliceSeconds := duration.Seconds() / max(1, float64(byteCount)/minSliceBytes)
	limit.meanSliceSeconds += sliceSmoothing * (min(sliceSeconds, queueDuration.Seconds()) - limit.meanSliceSeconds)
	if limit.sliceEndedAt = now; limit.isSlowStart && hasWaiters {
		limit.backoffBytes = limit.getBytes(now) * slowStartFactor
	}
}

// read describes a client read that has just ended.
type read struct {
	latency time.Duration
	// hasOverlapped is true if it ran or queued behind a slice, and hasWaiters if the limit holds back others.
	hasOverlapped, hasWaiters bool
}

func (limit *limit) recordRead(now time.Time, ended read) {
	currentBytes, sinceSlice := limit.getBytes(now), now.Sub(limit.sliceEndedAt)
	weight := limit.updateReadWeight(now)
	if limit.backoffBytes = currentBytes; ended.hasWaiters {
		limit.reachedAt = now
	}
	isActive := ended.hasOverlapped || sinceSlice < activeDuration
	// The background work of other nodes can delay reads too, through the processors and links that they share.
	// So the baseline moves during a wave only if this node has nothing more to give up.
	if !isActive || !ended.hasOverlapped && currentBytes*decreaseFactor < limit.getFloorBytes() {
		limit.baseline.addRead(ended.latency, weight)
	}
	threshold := min(max(time.Duration(delayFactor*limit.baseline.meanP99), minDelayedLatency), maxDelayedLatency)
	switch {
	case !isActive && sinceSlice > idleDuration:
		limit.backoffBytes, limit.isSlowStart = 0, true
	case !isActive:
	case ended.latency <= threshold && now.Sub(limit.reachedAt) < maxPause:
		limit.backoffBytes *= math.Pow(increaseFactor, weight)
	case ended.latency > threshold && now.Add(-ended.latency).After(limit.decreasedAt):
		// The reads that were delayed together count once.
		limit.backoffBytes, limit.decreasedAt, limit.isSlowStart = currentBytes*math.Pow(decreaseFactor, weight), now, false
	}
}

// updateReadWeight returns the share, up to 1, of a full step by which a read that ends at now moves the limit and the baseline.
func (limit *limit) updateReadWeight(now time.Time) float64 {
	density := max(0, 1-float64(max(0, now.Sub(limit.readAt)))/float64(fullWeightInterval))
	limit.readAt, limit.readDensity = now, limit.readDensity+weightSmoothing*(density-limit.readDensity)
	return 1 - limit.readDensity
}
