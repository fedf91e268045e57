// Package latency derives timeouts from measured round trips.
package latency

import "time"

const (
	// Few round trips exceed LateFactor times their mean, however loaded the machines are.
	LateFactor = 3
	// roundTripSampleWindow is the time constant of that mean, in samples.
	roundTripSampleWindow = 8
)

// Estimate says when a reply is late. A late reply causes messages to all members of a tablet, so a fixed
// timeout would add the most load to machines that are overloaded already. See journal/crowded-core.md.
type Estimate struct {
	MinTimeout, MaxTimeout time.Duration
	mean                   time.Duration
}

// GetMean returns the moving average of the samples.
func (estimate *Estimate) GetMean() time.Duration { return estimate.mean }

// GetTimeout returns the round trip beyond which a reply is late.
func (estimate *Estimate) GetTimeout() time.Duration {
	return min(max(estimate.MinTimeout, LateFactor*estimate.mean), estimate.MaxTimeout)
}

// AddSample limits roundTrip to twice the timeout, so that one stall does not postpone the reaction to the next.
func (estimate *Estimate) AddSample(roundTrip time.Duration) {
	estimate.mean += (min(roundTrip, 2*estimate.GetTimeout()) - estimate.mean) / roundTripSampleWindow
}
