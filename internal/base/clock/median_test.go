package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The cluster has no third machine, so the readings are the same whichever of the two clocks is wrong.
func TestWrongClockOfAMachineWithMostVotersDecidesNothing(t *testing.T) {
	readings := make([]Reading, 8)
	for index := range readings {
		readings[index] = ReadWallClock()
		if index < 5 {
			readings[index].WallTime, readings[index].Machine = readings[index].WallTime.Add(time.Hour),
				GetMachineID()+1
		}
	}
	shared := NewShared()
	for _, isFinal := range []bool{false, true} {
		require.False(t, shared.ApplyMedian(readings, len(readings), isFinal))
		require.False(t, shared.HasTime())
	}
	shared.ApplyReading(ReadWallClock())
	require.False(t, shared.ApplyMedian(readings, len(readings), true))
	require.LessOrEqual(t, shared.GetSkew(ReadWallClock()).Abs(), MaxSkew)
}
