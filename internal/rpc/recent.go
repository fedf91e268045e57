package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// Control traffic needs no credit, so the room for it allows it to double, by at most maxControlGrowthShare of the
	// cap.
	maxControlGrowthShare = 0.08
	// Control traffic above maxControlShare of a cap is that of clients or of an idle cluster, and no pace of the
	// bursts would keep the cap. It must not stop a wave or a repair, so it counts only as excessControlShare.
	maxControlShare, excessControlShare = 2.0 / 3, 0.25
	// Nor does it count as more if it would leave bursts less than minBurstRate. A pause waits for the running
	// batches.
	minBurstRate = 256 << 10
	// minSampleInterval bounds the number of samples in a second.
	minSampleInterval = 20 * time.Millisecond
)

// predictControlBytes returns the room that bursts leave to the control class, which has moved recentBytes in the last
// second.
func predictControlBytes(recentBytes, capacity int) int {
	if float64(recentBytes) > maxControlShare*float64(capacity) {
		return int(excessControlShare * float64(capacity))
	}
	predictedBytes := recentBytes + min(recentBytes, int(maxControlGrowthShare*float64(capacity)))
	return min(predictedBytes, max(capacity-minBurstRate, int(excessControlShare*float64(capacity))))
}

// recentBytes derives the bytes of the last second from samples of a counter, so that the counted sockets take no
// lock. The zero value counts nothing.
type recentBytes struct {
	total *atomic.Int64
	// samples is sorted by time. At most the first was over a second old at the last call.
	samples []totalSample
}

type totalSample struct {
	takenAt time.Time
	total   int64
}

// countLastSecond assumes a constant rate between two samples. Its first call returns 0.
func (recent *recentBytes) countLastSecond(now time.Time) int {
	if recent.total == nil {
		return 0
	}
	current, startTime := totalSample{now, recent.total.Load()}, now.Add(-time.Second)
	if count := len(recent.samples); count == 0 || now.Sub(recent.samples[count-1].takenAt) >= minSampleInterval {
		recent.samples = append(recent.samples, current)
	}
	// The last sample is after startTime.
	for len(recent.samples) > 1 && !recent.samples[1].takenAt.After(startTime) {
		recent.samples = recent.samples[1:]
	}
	first := recent.samples[0]
	byteCount := float64(current.total - first.total)
	if first.takenAt.Before(startTime) {
		second := recent.samples[1]
		byteCount -= float64(
			second.total-first.total,
		) * float64(
			startTime.Sub(first.takenAt),
		) / float64(
			second.takenAt.Sub(first.takenAt),
		)
	}
	return int(byteCount)
}
