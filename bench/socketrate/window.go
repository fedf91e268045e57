package main

import "time"

// sample is a cumulative byte count that was read between startTime and endTime.
type sample struct {
	startTime, endTime time.Time
	byteCount          int64
}

type traffic struct {
	ByteCount         int64   `json:"bytes"`
	MaxBytesPerSecond float64 `json:"max_bytes_per_second"`
}

func summarizeTraffic(samplesByProcess [][]sample) (summaries []traffic) {
	for _, samples := range samplesByProcess {
		summaries = append(summaries, traffic{samples[len(samples)-1].byteCount - samples[0].byteCount, findMaxRate(samples)})
	}
	return summaries
}

// findMaxRate returns the highest rate over the shortest windows of at least one second. A window includes the time
// that its two samples took, so a delayed sample cannot raise the result.
func findMaxRate(samples []sample) (maxRate float64) {
	for index, first := range samples {
		for _, last := range samples[index+1:] {
			if duration := last.endTime.Sub(first.startTime); duration >= time.Second {
				maxRate = max(maxRate, float64(last.byteCount-first.byteCount)/duration.Seconds())
				break
			}
		}
	}
	return maxRate
}
