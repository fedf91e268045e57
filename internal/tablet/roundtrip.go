package tablet

import "time"

const (
	// Few round trips exceed lateFactor times their mean, however loaded the machines are.
	lateFactor = 3
	// roundTripSampleWindow is the time constant of that mean, in samples.
	roundTripSampleWindow = 8
)

// roundTripEstimate says when a reply is late. A late reply causes messages to all members of a tablet, so a fixed
// timeout would add the most load to machines that are overloaded already. See journal/crowded-core.md.
type roundTripEstimate struct {
	minTimeout, maxTimeout time.Duration
	mean                   time.Duration
}

func (estimate *roundTripEstimate) getTimeout() time.Duration {
	return min(max(estimate.minTimeout, lateFactor*estimate.mean), estimate.maxTimeout)
}

// addSample limits roundTrip to twice the timeout, so that one stall does not postpone the reaction to the next.
func (estimate *roundTripEstimate) addSample(roundTrip time.Duration) {
	estimate.mean += (min(roundTrip, 2*estimate.getTimeout()) - estimate.mean) / roundTripSampleWindow
}
