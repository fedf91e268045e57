package diskthrottle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A read takes its end time before it acquires the throttle's mutex.
func TestReadWeightStaysPositiveWhenEndTimesAreOutOfOrder(t *testing.T) {
	var limit limit
	now := time.Now()
	for range 200 {
		now = now.Add(fullWeightInterval / 10)
		limit.updateReadWeight(now)
	}
	require.Positive(t, limit.updateReadWeight(now.Add(-50*time.Millisecond)))
}
