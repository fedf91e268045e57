package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
)

// The cluster has no third machine, so the readings are the same whichever of the two clocks is wrong.
func TestWrongClockOfAMachineWithMostVotersIsOutvoted(t *testing.T) {
	readings := make([]Reading, 8)
	for index := range readings {
		if readings[index] = ReadWallClock(); index < 5 {
			readings[index].WallTime, readings[index].Machine = readings[index].WallTime.Add(time.Hour), GetMachineID()+1
		}
	}
	shared := NewShared()
	require.True(t, shared.ApplyMedian(readings, len(readings), true))
	var violation error
	if skew := shared.GetSkew(ReadWallClock()); skew.Abs() > MaxSkew {
		violation = fmt.Errorf("the cluster time is wrong by %v", -skew)
	}
	knownbug.ExpectFailure(t, "K13", violation)
}
