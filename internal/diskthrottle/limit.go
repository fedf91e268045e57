package diskthrottle

import "time"

// The constants are measured in journal/disk-throttle.md.
const (
	// minSliceBytes takes a hard disk about as long to transfer as to seek to.
	minSliceBytes = 512 << 10
	// minShare of the time is always open to background I/O, and minRepairShare to repair.
	minShare       = 0.1
	minRepairShare = 0.5
	// maxPause bounds the pause after a slice whose duration was mostly a wait behind other I/O.
	maxPause = 250 * time.Millisecond

	// queueDuration is the work, at the disk's peak rate, that may be in flight while no client is delayed.
	queueDuration = 10 * time.Millisecond
	// The peak rate is that of the fastest slice in the last one or two ratePeriods. A slow slice says little:
	// it may have waited for other slices or other processes.
	ratePeriod          = 10 * time.Second
	initialCeilingBytes = 8 << 20

	// A read is delayed if it overlaps background I/O and takes delayFactor times the p99 of those that do not.
	delayFactor       = 1.2
	minDelayedLatency = 2 * time.Millisecond
	maxDelayedLatency = 40 * time.Millisecond
	// quantileStep raises the p99 estimate after a slower read. 99 faster reads undo one step.
	quantileStep = 0.1
	// These factors balance when 1 in 357 reads is delayed.
	decreaseFactor = 0.7
	increaseFactor = 1.001
	// idleDuration without a client read ends the back-off.
	idleDuration = 5 * time.Second
)

// limit derives from latencies the mean bytes of background I/O that may be in flight. A value below
// minSliceBytes means that one slice is in flight for that share of the time.
type limit struct {
	// backoffBytes is 0 unless reads have been delayed.
	backoffBytes            float64
	baselineP99             float64
	readAt, decreasedAt     time.Time
	peakRate, priorPeakRate float64
	rateResetAt             time.Time
}

func (limit *limit) getCeilingBytes() float64 {
	if limit.peakRate == 0 {
		return initialCeilingBytes
	}
	return max(minSliceBytes, max(limit.peakRate, limit.priorPeakRate)*queueDuration.Seconds())
}

func (limit *limit) getBytes(now time.Time) float64 {
	if ceilingBytes := limit.getCeilingBytes(); limit.backoffBytes == 0 || limit.backoffBytes >= ceilingBytes || now.Sub(limit.readAt) > idleDuration {
		limit.backoffBytes = 0
		return ceilingBytes
	}
	return limit.backoffBytes
}

// getPause returns the idle time that follows a slice of duration, if at least share of the time is open to it.
func (limit *limit) getPause(now time.Time, duration time.Duration, share float64) time.Duration {
	share = min(1, max(share, limit.getBytes(now)/minSliceBytes))
	return min(maxPause, time.Duration(float64(duration)*(1/share-1)))
}

func (limit *limit) recordSlice(now time.Time, duration time.Duration, byteCount int64) {
	if now.Sub(limit.rateResetAt) > ratePeriod {
		limit.rateResetAt, limit.priorPeakRate, limit.peakRate = now, limit.peakRate, 0
	}
	limit.peakRate = max(limit.peakRate, float64(byteCount)/max(duration, time.Microsecond).Seconds())
}

func (limit *limit) recordRead(startTime, now time.Time, hasOverlapped bool) {
	currentBytes, latency := limit.getBytes(now), now.Sub(startTime)
	limit.readAt = now
	if !hasOverlapped {
		if float64(latency) > limit.baselineP99 {
			limit.baselineP99 = max(limit.baselineP99*(1+quantileStep), float64(minDelayedLatency)/delayFactor)
		} else {
			limit.baselineP99 /= 1 + quantileStep/99
		}
	}
	threshold := min(max(time.Duration(delayFactor*limit.baselineP99), minDelayedLatency), maxDelayedLatency)
	if !hasOverlapped || latency <= threshold {
		limit.backoffBytes *= increaseFactor
	} else if startTime.After(limit.decreasedAt) {
		// The reads that one slice has delayed together count once.
		limit.backoffBytes, limit.decreasedAt = max(currentBytes*decreaseFactor, minShare*minSliceBytes), now
	}
}
