package coordinator

import "time"

// The cluster is congested if over one in congestedFraction answers of a congestionWindow took over slowProbeDuration.
// The slowest machines saturate first, and must not start to time out. See journal/scale-machines.md.
const (
	slowProbeDuration = 250 * time.Millisecond
	congestedFraction = 16
	congestionWindow  = time.Second
)

// congestionMeter detects caps that exceed what the processors or the network can carry. Only a cluster with
// delegates uses it: its nodes get too few reads from each gateway for the disk throttle to learn of such delays.
type congestionMeter struct {
	windowStart            time.Time
	answerCount, slowCount int
	isCongested            bool
}

func (meter *congestionMeter) addAnswer(now time.Time, duration time.Duration) {
	if now.Sub(meter.windowStart) >= congestionWindow {
		*meter = congestionMeter{windowStart: now, isCongested: meter.slowCount*congestedFraction > meter.answerCount}
	}
	if meter.answerCount++; duration > slowProbeDuration {
		meter.slowCount++
	}
}
