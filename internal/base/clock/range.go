package clock

import (
	"log/slog"
	"os"
	"time"
)

// maxWallTime precedes March 2157, from which time.Now has no monotonic reading.
var maxWallTime = time.Date(2157, time.January, 1, 0, 0, 0, 0, time.UTC)

// exitIfOutOfRange ends the process if one of the results of time.Now exceeds maxWallTime. Every duration that the
// process measures, and thereby its cluster time, would follow the steps of its wall clock. The cluster tolerates a
// crash, but not that.
func exitIfOutOfRange(localTimes ...time.Time) {
	for _, localTime := range localTimes {
		if localTime.After(maxWallTime) {
			slog.Error("this machine's clock is too far ahead to measure durations: correct it", "clock",
				localTime.UTC(), "limit", maxWallTime)
			os.Exit(1)
		}
	}
}
