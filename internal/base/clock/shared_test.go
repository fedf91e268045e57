package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const year = 365 * 24 * time.Hour

// newReadings returns an exact reading of a clock at each offset from the local one.
func newReadings(offsets ...time.Duration) (readings []Reading) {
	for _, offset := range offsets {
		reading := ReadWallClock()
		reading.WallTime = reading.WallTime.Add(offset)
		readings = append(readings, reading)
	}
	return readings
}

func TestOneWrongClockNeverDecides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 10_000 {
			// The local clock, at offset 0, is itself wrong by a year.
			offsets := make([]time.Duration, 3+random.IntN(6))
			for index := range offsets {
				offsets[index] = year + time.Duration(random.Int64N(int64(time.Second)))
			}
			offsets[random.IntN(len(offsets))] += (10 * time.Second << random.IntN(26)) * time.Duration(
				1-2*random.IntN(2))
			shared, answerCount := NewShared(), 3+random.IntN(len(offsets)-2)
			for count := 1; !shared.HasTime(); count++ {
				require.LessOrEqual(t, count, answerCount, offsets)
				shared.ApplyMedian(newReadings(offsets[:count]...), len(offsets), count == answerCount)
			}
			require.WithinRange(t, shared.GetTime(), time.Now().Add(year), time.Now().Add(year+time.Second), offsets)
		}
	})
}

func TestMinorityThatAnswersFirstDecidesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, readings := NewShared(), newReadings(
			slices.Concat(slices.Repeat([]time.Duration{year}, 3), make([]time.Duration, 5))...)
		for count := range len(readings) {
			require.False(t, shared.ApplyMedian(readings[:count], len(readings), false), count)
		}
		require.True(t, shared.ApplyMedian(readings, len(readings), false))
		require.True(t, shared.GetTime().Equal(time.Now()))
	})
}

// Three of 8 voters share a machine with a wrong clock, and three others are down.
func TestProcessesOfOneMachineCountAsOneClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, readings := NewShared(), newReadings(year, year, year, 0, 0)
		for index, machine := range []MachineID{1, 1, 1, 2, 3} {
			readings[index].Machine = machine
		}
		require.True(t, shared.ApplyMedian(readings, 8, true))
		require.True(t, shared.GetTime().Equal(time.Now()))
	})
}

func TestTwoClocksThatDisagreeNeedAnEarlierTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared()
		require.False(t, shared.ApplyMedian(newReadings(0), 3, true))
		require.False(t, shared.ApplyMedian(newReadings(0, year), 3, true))
		require.Zero(t, shared.GetTime())
		require.True(t, shared.ApplyMedian(newReadings(year, year+time.Second), 3, true))
		for _, wrongOffset := range []time.Duration{0, 2 * year} {
			time.Sleep(time.Hour)
			require.True(t, shared.ApplyMedian(newReadings(wrongOffset, year), 3, true))
			require.True(t, shared.GetTime().Equal(time.Now().Add(year)))
		}
	})
}

func TestSlowReplyDoesNotMoveTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared()
		shared.ApplyReading(newReadings(year)[0])
		slow := newReadings(year)[0]
		time.Sleep(time.Hour)
		slow.ReceivedAt = time.Now()
		require.Zero(t, shared.GetSkew(slow))
		shared.ApplyReading(slow)
		require.True(t, shared.GetTime().Equal(time.Now().Add(year)))
		require.Equal(t, -year, shared.GetSkew(ReadWallClock()))
	})
}

func TestOnlyLargeCorrectionsMoveTheTimeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared()
		shared.ApplyReading(ReadWallClock())
		before := shared.GetTime()
		shared.ApplyReading(newReadings(-time.Second)[0])
		require.True(t, shared.GetTime().After(before))
		shared.ApplyReading(newReadings(-year)[0])
		time.Sleep(MaxSkew)
		shared.ApplyReading(newReadings(-year)[0])
		require.True(t, shared.GetTime().Equal(time.Now().Add(-year)))
	})
}

func TestOneReadingThatIsFarBehindIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared()
		for range 2 {
			shared.ApplyReading(ReadWallClock())
			shared.ApplyReading(newReadings(-time.Hour)[0])
			require.True(t, shared.GetTime().Equal(time.Now()))
			time.Sleep(MaxSkew)
		}
	})
}
