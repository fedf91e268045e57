package budget

import (
	"math"
	"time"
)

const (
	// A turn costs about 10 ms of CPU time over all voters, so the minimum rate takes a few percent of the cores.
	minTurnsPerCoreSecond     = 4
	initialTurnsPerCoreSecond = 50
	// A probe without delay raises the rate by this exponent, which doubles it in 0.2 s.
	rateGain = 0.035
	// maxDelayRatio bounds a sample, in multiples of the target, so that one pause does not count as overload.
	maxDelayRatio = 8
)

// turnLimit is a token bucket whose rate settles where the mean delay is delayTarget.
type turnLimit struct {
	coreCount         float64
	delayTarget       time.Duration
	burstTurnsPerCore float64

	turnsPerSecond float64
	availableTurns float64
}

func (limit *turnLimit) resetRate() {
	limit.turnsPerSecond = initialTurnsPerCoreSecond * limit.coreCount
	limit.availableTurns = limit.burstTurnsPerCore * limit.coreCount
}

func (limit *turnLimit) hasTurn() bool { return limit.availableTurns >= 1 }

func (limit *turnLimit) takeTurn() { limit.availableTurns-- }

// recordProbe adjusts the rate to delay, and adds the turns of the time since the previous probe.
func (limit *turnLimit) recordProbe(delay, elapsed time.Duration) {
	delayRatio := min(float64(delay)/float64(limit.delayTarget), maxDelayRatio)
	burstTurns := limit.burstTurnsPerCore * limit.coreCount
	// A rate that limits nothing must not grow, or it would admit the next backlog at once.
	if delayRatio > 1 || limit.availableTurns < burstTurns/2 {
		adjusted := limit.turnsPerSecond * math.Exp(rateGain*(1-delayRatio))
		limit.turnsPerSecond = max(adjusted, minTurnsPerCoreSecond*limit.coreCount)
	}
	maxTurns := burstTurns + limit.turnsPerSecond*probeInterval.Seconds()
	limit.availableTurns = min(limit.availableTurns+limit.turnsPerSecond*elapsed.Seconds(), maxTurns)
}
