package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnswerOfABrieflySuspendedLeaderDoesNotDelayTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared()
		shared.ApplyReading(ReadWallClock())
		shared.ApplyReading(newReadings(-3 * time.Second)[0])
		time.Sleep(time.Second)
		require.WithinDuration(t, time.Now(), shared.GetTime(), 0)
	})
}

func TestBriefSuspensionCountsAsAForwardStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared()
		for _, offset := range []time.Duration{0, MaxLag, 3 * time.Second} {
			require.Zero(t, shared.CountForwardSteps())
			shared.ApplyReading(newReadings(offset)[0])
		}
		require.EqualValues(t, 1, shared.CountForwardSteps())
	})
}
