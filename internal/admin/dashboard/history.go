package dashboard

import (
	"math"
	"slices"
	"time"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/telemetry"
)

const (
	// rateWindow is the time over which rates and the read p99 are computed, unless two polls are further apart.
	rateWindow = time.Minute
	// maxPointCount bounds the history.
	maxPointCount = 360
	// minNodeWait is the time without progress, beside a node that is down, from which a wave counts as waiting for it.
	minNodeWait = 10 * time.Second
)

// sample is the counters at one poll.
type sample struct {
	time              time.Time
	wave              *waveadmin.ConversionReport
	capBytesPerSecond float64
	repairVolumeCount int
	hasDownNode       bool
	// reads is the sum over all gateways since the first poll.
	reads telemetry.ReadLatency
}

// point is the values that are derived from the samples in one window. A nil field is unknown.
type point struct {
	Time                     time.Time `json:"time"`
	ReadP99Seconds           *float64  `json:"read_p99_seconds"`
	ReadCount                uint64    `json:"read_count"`
	ConversionBytesPerSecond *float64  `json:"conversion_bytes_per_second"`
	CapBytesPerSecond        *float64  `json:"cap_bytes_per_second"`
	RemainingSeconds         *float64  `json:"remaining_seconds"`
	RepairVolumeCount        int       `json:"repair_volume_count"`
}

type history struct {
	window []sample
	points []point
	// lastLatencies has the latest histogram of each gateway.
	lastLatencies map[string]telemetry.ReadLatency
	reads         telemetry.ReadLatency
}

// addSample returns a copy of all points, the new one included.
func (past *history) addSample(current sample, latencies map[string]telemetry.ReadLatency) []point {
	// A gateway that has missed a poll starts again from its next answer, so that older reads stay out of the window.
	for name, latency := range latencies {
		if last, isKnown := past.lastLatencies[name]; isKnown {
			past.reads.AddIncrease(latency, last)
		}
	}
	past.lastLatencies, current.reads = latencies, past.reads
	past.window = append(past.window, current)
	for len(past.window) > 2 && current.time.Sub(past.window[0].time) > rateWindow {
		past.window = past.window[1:]
	}
	past.points = append(past.points[max(0, len(past.points)+1-maxPointCount):], derivePoint(past.window))
	return slices.Clone(past.points)
}

func derivePoint(window []sample) point {
	last := window[len(window)-1]
	var reads telemetry.ReadLatency
	reads.AddIncrease(last.reads, window[0].reads)
	derived := point{
		Time: last.time, ReadP99Seconds: reads.EstimateQuantile(0.99), ReadCount: reads.CountReads(),
		RepairVolumeCount: last.repairVolumeCount,
	}
	if last.wave == nil || last.wave.State == waveadmin.ConversionFinished ||
		last.wave.State == waveadmin.ConversionCancelled {
		return derived
	}
	derived.CapBytesPerSecond = &last.capBytesPerSecond
	first := selectRateBaseline(window)
	if seconds := last.time.Sub(first.time).Seconds(); seconds > 0 {
		derived.ConversionBytesPerSecond = new(
			float64(max(0, last.wave.Measured.NetworkBytes-first.wave.Measured.NetworkBytes)) / seconds)
		if remaining := estimateRemainingSeconds(first.wave, last.wave, seconds); remaining > 0 &&
			!math.IsInf(remaining, 1) {
			derived.RemainingSeconds = new(last.wave.Window.GetElapsedSeconds(last.time, remaining))
		}
	}
	return derived
}

// selectRateBaseline returns the sample from which the rate of the last sample's wave is measured. That is the first
// since which the wave has been running without interruption, so a pause, a closed window or a wait for a node
// lowers no later rate. If there is none, it is the wave's previous sample, so a wave that has stopped does not keep
// its former rate.
func selectRateBaseline(window []sample) sample {
	lastIndex := len(window) - 1
	isSameWave := func(index int) bool {
		return index >= 0 && window[index].wave != nil && window[index].wave.WaveID == window[lastIndex].wave.WaveID
	}
	index := lastIndex
	for isSameWave(index-1) && window[index-1].wave.State == waveadmin.ConversionRunning &&
		window[index].wave.State == waveadmin.ConversionRunning && !endsInNodeWait(window[:index+1]) {
		index--
	}
	if index == lastIndex && isSameWave(index-1) {
		index--
	}
	return window[index]
}

// endsInNodeWait reports whether the wave of the last sample has made no progress for minNodeWait, since a sample with
// a node that is down. Such a wave keeps the state running.
func endsInNodeWait(window []sample) bool {
	last := window[len(window)-1]
	for _, earlier := range slices.Backward(window) {
		if earlier.wave == nil || earlier.wave.Measured.NetworkBytes != last.wave.Measured.NetworkBytes ||
			earlier.wave.ConvertedBytes != last.wave.ConvertedBytes ||
			earlier.wave.RemainingVolumeCount != last.wave.RemainingVolumeCount {
			return false
		}
		if earlier.hasDownNode && last.time.Sub(earlier.time) >= minNodeWait {
			return true
		}
	}
	return false
}

// estimateRemainingSeconds extrapolates the progress between two reports that are seconds apart. The result is 0 or
// infinite if that is impossible.
//
// Bytes advance steadily, but run out before the last volumes have committed and retired. The count of volumes covers
// those, but overstates the time while volumes are partly built. So it counts only up to the time in which their
// transfers could be repeated from the start.
func estimateRemainingSeconds(earlier, later *waveadmin.ConversionReport, seconds float64) float64 {
	if earlier.State != waveadmin.ConversionRunning || later.State != waveadmin.ConversionRunning {
		return 0
	}
	extrapolate := func(remaining, progress int64) float64 {
		switch {
		case remaining <= 0:
			return 0
		case progress <= 0:
			return math.Inf(1)
		}
		return seconds * float64(remaining) / float64(progress)
	}
	unconvertedBytes := later.LogicalBytes - later.ConvertedBytes
	byVolumes := extrapolate(int64(later.RemainingVolumeCount),
		int64(earlier.RemainingVolumeCount-later.RemainingVolumeCount))
	byBytes, maxSeconds := extrapolate(unconvertedBytes, later.ConvertedBytes-earlier.ConvertedBytes), math.Inf(1)
	if minimum := later.Minimum.NetworkBytes; minimum > 0 {
		sentBytes := later.Measured.NetworkBytes - earlier.Measured.NetworkBytes
		byBytes = extrapolate(minimum-later.Measured.NetworkBytes, sentBytes)
		if unconvertedBytes > 0 {
			maxSeconds = extrapolate(int64(float64(minimum)*float64(unconvertedBytes)/float64(later.LogicalBytes)),
				sentBytes)
		}
	}
	if math.IsInf(byVolumes, 1) && byBytes > 0 {
		return byBytes
	}
	return max(byBytes, min(byVolumes, maxSeconds))
}
