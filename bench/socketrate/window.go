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
	MaxBytesInSecond  int64   `json:"max_bytes_in_second"`
}

func summarizeTraffic(samplesByProcess [][]sample) (summaries []traffic) {
	for _, samples := range samplesByProcess {
		summaries = append(summaries, traffic{samples[len(samples)-1].byteCount - samples[0].byteCount, findMaxRate(samples), findMaxBytes(samples)})
	}
	return summaries
}

// findMaxBytes returns the most bytes that are certain to have moved within one second. It is never above the true
// maximum. findMaxRate can be above it by one burst, because its windows are longer than a second.
func findMaxBytes(samples []sample) (maxBytes int64) {
	for index, first := range samples {
		for _, last := range samples[index+1:] {
			if last.endTime.Sub(first.startTime) > time.Second {
				break
			}
			maxBytes = max(maxBytes, last.byteCount-first.byteCount)
		}
	}
	return maxBytes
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
