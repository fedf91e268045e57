package rpc

import (
	"slices"
	"sync"
	"time"
)

const (
	// The queueing delay is the median of the latest maxDelaySamples samples that are younger than delaySampleAge.
	minDelaySamples, maxDelaySamples = 3, 15
	delaySampleAge                   = 500 * time.Millisecond
)

// delaySampler holds the excess of recent round trips, from a credit to its burst, over the minimum of their
// connections. TCP's smoothed round trip would include the 40 ms of delayed acknowledgements, which idle links have
// too.
type delaySampler struct {
	mutex sync.Mutex
	// samples is a ring in which nextIndex is the oldest.
	samples   [maxDelaySamples]delaySample
	nextIndex int
	// unusedCredits has the times of the credits whose data frames have not begun.
	unusedCredits map[*connection]time.Time
}

type delaySample struct {
	time  time.Time
	delay time.Duration
}

// GetQueueingDelay returns how long the frames of repair and conversion have recently waited for links and processors,
// per round trip. Waits for a cap or a pace do not count. An expired credit counts with its age.
// It is a median, so a few slow peers do not raise it. It is 0 while there are too few transfers to tell.
func (meter *Meter) GetQueueingDelay() time.Duration {
	meter.delays.mutex.Lock()
	defer meter.delays.mutex.Unlock()
	var delays []time.Duration
	for _, sample := range meter.delays.samples {
		if time.Since(sample.time) < delaySampleAge {
			delays = append(delays, sample.delay)
		}
	}
	for _, creditTime := range meter.delays.unusedCredits {
		// A younger credit may be waiting for the sender's window.
		if age := time.Since(creditTime); age > minCreditLifetime {
			delays = append(delays, age)
		}
	}
	if len(delays) < minDelaySamples {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// trackCredit records the unused credit of a connection. The zero creditTime says that it has none.
func (sampler *delaySampler) trackCredit(grantor *connection, creditTime time.Time) {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	if sampler.unusedCredits == nil {
		sampler.unusedCredits = map[*connection]time.Time{}
	}
	if creditTime.IsZero() {
		delete(sampler.unusedCredits, grantor)
	} else {
		sampler.unusedCredits[grantor] = creditTime
	}
}

func (sampler *delaySampler) addSample(delay time.Duration) {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	sampler.samples[sampler.nextIndex] = delaySample{time.Now(), delay}
	sampler.nextIndex = (sampler.nextIndex + 1) % maxDelaySamples
}
