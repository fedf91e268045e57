package budget

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runStalledMachine returns the mean rate of the limit for clients over a minute. The hypervisor takes stealShare of
// the time in stalls of meanStall, and each turn per second adds delayPerRate to every probe.
func runStalledMachine(
	t *testing.T, stealShare float64, meanStall, delayPerRate time.Duration, isFiltered bool,
) (turnsPerSecond float64) {
	const duration, utilization = time.Minute, 0.4
	synctest.Test(t, func(*testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		limit := NewControlBudget(2, nil).clientLimit
		limit.resetRate()
		var filter stealFilter
		var stealTime time.Duration
		readStealTime := func() time.Duration { return stealTime.Truncate(5 * time.Millisecond) }
		for startedAt := time.Now(); time.Since(startedAt) < duration; {
			var stall time.Duration
			if random.Float64() < stealShare/(1-stealShare)*probeInterval.Seconds()/meanStall.Seconds() {
				stall = time.Duration(random.ExpFloat64() * float64(meanStall))
			}
			stealTime += stall
			delay := stall + time.Duration(limit.turnsPerSecond*float64(delayPerRate))
			elapsed := probeInterval + delay
			time.Sleep(elapsed)
			if isFiltered {
				delay = filter.subtractStealTime(delay, readStealTime)
			}
			limit.availableTurns = 0
			limit.recordProbe(time.Duration(utilization*float64(delay)), elapsed)
			turnsPerSecond += limit.turnsPerSecond * elapsed.Seconds() / duration.Seconds()
		}
	})
	return turnsPerSecond
}

func TestStealTimeDoesNotLowerTheRate(t *testing.T) {
	const delayPerRate = 10 * time.Microsecond
	expected := runStalledMachine(t, 0, time.Millisecond, delayPerRate, false)
	require.Equal(t, expected, runStalledMachine(t, 0, time.Millisecond, delayPerRate, true))
	for _, test := range []struct {
		stealShare float64
		meanStall  time.Duration
	}{
		{0.17, 4 * time.Millisecond}, {0.17, 30 * time.Millisecond}, {0.45, 10 * time.Millisecond},
		{0.45, 50 * time.Millisecond},
	} {
		unfiltered := runStalledMachine(t, test.stealShare, test.meanStall, delayPerRate, false)
		filtered := runStalledMachine(t, test.stealShare, test.meanStall, delayPerRate, true)
		t.Logf("%+v: %.0f turns/s without steal time, %.0f with it, %.0f filtered", test, expected, unfiltered,
			filtered)
		require.InEpsilon(t, expected, filtered, 0.5, "%+v", test)
	}
}

func TestOverloadBesideStealTimeLowersTheRate(t *testing.T) {
	require.Less(t, runStalledMachine(t, 0.17, 4*time.Millisecond, time.Millisecond, true), 3.0*minTurnsPerCoreSecond)
}
