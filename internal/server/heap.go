package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minHeadroomBytes is also the heap size that the runtime assumes for a smaller heap.
	minHeadroomBytes = 4 << 20
	maxHeadroomBytes = 48 << 20
	// collectionInterval is the time between collections that the headroom aims for.
	collectionInterval = time.Second
	// A collection takes 2 to 3 ms of CPU time per MiB of objects with pointers, which grow with the connections. The
	// largest headroom and the interval are multiplied by the number of scanBytesPerInterval in those objects, from 1
	// to maxScanFactor. See journal/collector-headroom.md.
	scanBytesPerInterval = 6 << 20
	maxScanFactor        = 5
)

// TuneGarbageCollector sets the process's GC percentage after each collection, unless GOGC is set. The default of
// 100 would collect the few megabytes of a busy storage node many times a second, and would double a gateway's buffers.
func TuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		scheduleTuning(minHeadroomBytes)
	}
}

// scheduleTuning adjusts the headroom once the next collection has ended.
func scheduleTuning(headroomBytes int64) {
	// The object contains a pointer, so the allocator does not combine it with others.
	runtime.AddCleanup(new(*byte), func(startedAt time.Time) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
		metrics.Read(samples)
		liveBytes := max(int64(samples[0].Value.Uint64()), minHeadroomBytes)
		nextHeadroomBytes := computeHeadroom(liveBytes, int64(samples[1].Value.Uint64()), headroomBytes,
			time.Since(startedAt))
		debug.SetGCPercent(int(100 * nextHeadroomBytes / liveBytes))
		scheduleTuning(nextHeadroomBytes)
	}, time.Now())
}

// computeHeadroom returns how far the heap may grow above liveBytes, given that the previous headroom lasted for
// elapsed. A process that is starved of CPU allocates slowly while its backlog enlarges the heap. The headroom must not
// fall with that rate, or each request would cost more collections, and the backlog would never end.
func computeHeadroom(liveBytes, scanBytes, previousBytes int64, elapsed time.Duration) int64 {
	scanFactor := min(max(scanBytes/scanBytesPerInterval, 1), maxScanFactor)
	bytesPerInterval := previousBytes * scanFactor * collectionInterval.Milliseconds() / max(elapsed.Milliseconds(), 1)
	return max(min(max(bytesPerInterval, liveBytes), scanFactor*maxHeadroomBytes), minHeadroomBytes, liveBytes/10)
}
