package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateTicksStretchTimeoutsByABoundedFactor(t *testing.T) {
	var meter StarvationMeter
	countHeldTicks := func(tickCount int, lateness time.Duration) (heldCount int) {
		for range tickCount {
			if meter.RecordTick(lateness) {
				heldCount++
			}
		}
		return heldCount
	}
	require.Zero(t, countHeldTicks(100, 10*time.Millisecond))
	require.Equal(t, 2, countHeldTicks(1, time.Minute)+countHeldTicks(100, 0), "one pause is not starvation")
	require.Equal(t, 75, countHeldTicks(100, time.Second))
	require.LessOrEqual(t, countHeldTicks(100, 0), int(maxTimeoutHold/TickInterval))
}
