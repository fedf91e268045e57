package health

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

const (
	// The interval between answered probes doubles up to maxProbeInterval while the peer is unhealthy, and is at least
	// clientDelayFactor times the last round trip.
	minProbeInterval = clock.TickInterval
	maxProbeInterval = time.Second
	// A probe runs on beside later ones for probeLifetime, so that a late answer counts, and a dead connection does not
	// hide the return of the peer.
	probeLifetime = 30 * time.Second
	// proberLifetime is how long a prober continues after the last question about its peer.
	proberLifetime = 30 * time.Second
	// rackProbeDelay is how long a peer answers nothing before its rack is probed.
	rackProbeDelay = clock.TickInterval
	// A peer that has caused a delay stays slow for penaltyFactor times as long. The next request is a trial, and a
	// peer that fails it gets twice its last penalty.
	penaltyFactor = 10
	maxPenalty    = 40 * time.Second
)

type probeRequest struct {
	// timeout is the duration of a probe, or of the peer's oldest disk operation, from which the peer is slow. If it is
	// 0, any answer makes the peer healthy, and the probe has the control class instead of the client class.
	timeout time.Duration
	// mayProbeRack is false in the probes of a rack, so that they cause no further ones.
	mayProbeRack bool
}

// prober holds the evidence about one peer, and probes it until it is healthy.
type prober struct {
	table *Table
	peer  topology.Peer

	mutex sync.Mutex
	// request is the latest one. isProbeRequested is true until a probe has started after it.
	request          probeRequest
	isProbeRequested bool
	usedAt           time.Time
	// hasEnded is set when the prober leaves the table. It is never cleared.
	hasEnded bool

	// isAwaitingAnswer is true from the start of a probe until the peer answers or refuses any call. waitDuration is
	// the part of that time in which this process was not starved, and is 0 otherwise.
	isAwaitingAnswer bool
	waitDuration     time.Duration
	// isLate is true from the timeout or failure of a probe until another is answered within its timeout.
	isLate     bool
	isRefusing bool
	// isUnreachable is set once waitDuration has reached the timeout, and is cleared together with it.
	isUnreachable bool
	// minTimeout extends that timeout for a peer that was answering late.
	minTimeout time.Duration
	// hasProbedRack limits a prober to one probe of its peer's rack.
	hasProbedRack bool
	// answeredIndex and roundTrip are those of the newest answered probe. Older probes no longer affect isLate.
	answeredIndex int
	roundTrip     time.Duration
	// probeCount includes a call that has stood in for the first probe.
	probeCount int
	// The peer is slow until penaltyEnd, for having caused penaltyDelay. Its trial then lasts as long as the penalty
	// did.
	penalty, penaltyDelay time.Duration
	penaltyEnd            time.Time
}

func (p *prober) runProbes() {
	ctx, cancel := context.WithCancel(p.table.lifetime)
	defer cancel()
	for interval := minProbeInterval; p.startRound(ctx); interval = min(2*interval, maxProbeInterval) {
		p.waitForRound(ctx, interval)
	}
}

func (p *prober) waitForRound(ctx context.Context, interval time.Duration) {
	for elapsed, isDue := time.Duration(0), false; !isDue; {
		dueAt := time.Now().Add(clock.TickInterval)
		if clock.Sleep(ctx, clock.TickInterval) != nil {
			return
		}
		step := clock.DiscountStarvation(clock.TickInterval, time.Since(dueAt))
		elapsed += step
		p.mutex.Lock()
		if p.isAwaitingAnswer {
			p.addWaitDuration(step)
			isDue = elapsed >= p.getRepetitionInterval()
		} else {
			isDue = elapsed >= max(interval, min(clientDelayFactor*p.roundTrip, UnreachableTimeout)) || p.getState() == Healthy
		}
		p.mutex.Unlock()
	}
}

// startRound starts a probe if one is needed. It removes the prober and reports false if it has nothing left to do.
func (p *prober) startRound(ctx context.Context) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	needsProbe := p.isProbeRequested || p.isAwaitingAnswer || p.isLate || p.isRefusing
	isOnTrial := time.Since(p.penaltyEnd) < p.penalty
	if ctx.Err() != nil || !isOnTrial && (!needsProbe || time.Since(p.usedAt) > proberLifetime) {
		p.hasEnded = true
		p.table.probers.Delete(p.peer)
		return false
	}
	if !needsProbe {
		return true
	}
	// An answer is awaited before the first probe only if a call stands in for that probe.
	if p.probeCount > 0 || !p.isAwaitingAnswer {
		go p.runProbe(ctx, p.peer, p.request, p.probeCount)
	}
	p.isProbeRequested, p.isAwaitingAnswer, p.probeCount = false, true, p.probeCount+1
	return true
}

// runProbe gives the delay estimate only the first probe, so that a single slow peer counts once.
func (p *prober) runProbe(ctx context.Context, peer topology.Peer, request probeRequest, index int) {
	ctx, cancel := clock.WithRunningTimeout(ctx, probeLifetime)
	defer cancel()
	var isLate, hasEnded bool
	if request.timeout > 0 {
		// A gateway has connections of this class, and can use a new one for later requests.
		ctx = qos.WithClass(ctx, qos.ClassClient)
		defer clock.AfterRunningFor(request.timeout, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			isLate = !hasEnded
			p.isLate = p.isLate || isLate && index >= p.answeredIndex
		})()
	}
	startedAt := time.Now()
	outcome, diskDelay := p.table.probe(ctx, peer)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasEnded = true
	switch outcome {
	case Answered:
		p.table.recordAnswerTime(peer.ID)
		if index >= p.answeredIndex {
			p.answeredIndex, p.roundTrip, p.isLate = index, time.Since(startedAt), isLate
		}
		if index == 0 && !p.isUnreachable {
			p.table.delays.addSample(time.Since(startedAt))
		}
		if request.timeout > 0 && diskDelay >= request.timeout {
			p.isLate = true
			p.addPenalty(diskDelay)
		}
	case Failed:
		p.isLate = p.isLate || request.timeout > 0 && index >= p.answeredIndex
	case Refused:
		p.table.cancelWaiters(peer, Refusing)
	}
	p.recordOutcome(outcome)
}

func (table *Table) probeRack(id topology.NodeID, request probeRequest) {
	listRackPeers := table.listRackPeers.Load()
	if listRackPeers == nil {
		return
	}
	for _, peer := range (*listRackPeers)(id) {
		if table.findProber(peer) == nil {
			table.requestProbe(peer, request)
		}
	}
}

// The methods below require p.mutex.

// addRequest keeps a request of the client class while the peer is not healthy.
func (p *prober) addRequest(request probeRequest) {
	if request.timeout > 0 || p.getState() == Healthy {
		p.request = request
	}
	p.isProbeRequested = true
}

func (p *prober) awaitAnswerSince(startedAt time.Time, lastRoundTrip time.Duration) {
	p.minTimeout = max(p.minTimeout, backgroundDelayFactor*min(lastRoundTrip, maxDelaySample/2))
	if p.table.GetAnswerTime(p.peer.ID).Before(startedAt) {
		p.isAwaitingAnswer = true
	}
}

// getRepetitionInterval is that of an unanswered probe. Each repetition needs another connection.
func (p *prober) getRepetitionInterval() time.Duration {
	if p.request.timeout > 0 {
		return p.table.delays.extendTimeout(maxProbeInterval, clientDelayFactor)
	}
	return p.getUnreachableTimeout()
}

func (p *prober) getUnreachableTimeout() time.Duration {
	return p.table.delays.extendTimeout(max(UnreachableTimeout, p.minTimeout), backgroundDelayFactor)
}

func (p *prober) addWaitDuration(step time.Duration) {
	p.waitDuration += step
	p.isUnreachable = p.isUnreachable || p.waitDuration >= p.getUnreachableTimeout()
	if p.isUnreachable {
		p.table.cancelWaiters(p.peer, Unreachable)
	}
	if !p.request.mayProbeRack || p.hasProbedRack {
		return
	}
	if timeout := p.table.delays.extendTimeout(rackProbeDelay, clientDelayFactor); p.waitDuration >= timeout {
		p.hasProbedRack = true
		go p.table.probeRack(p.peer.ID, probeRequest{timeout: timeout})
	}
}

func (p *prober) recordOutcome(outcome Outcome) {
	if outcome == Answered || outcome == Refused {
		p.isAwaitingAnswer, p.waitDuration, p.isUnreachable, p.isRefusing = false, 0, false, outcome == Refused
	}
}

func (p *prober) addPenalty(delay time.Duration) {
	penalty := penaltyFactor * delay
	if sinceEnd := time.Since(p.penaltyEnd); sinceEnd < 0 {
		// The request started before the running penalty, or had no alternative.
		if delay <= p.penaltyDelay {
			return
		}
		penalty = max(penalty, p.penalty)
	} else if sinceEnd < p.penalty {
		penalty = max(penalty, 2*p.penalty)
	}
	p.penalty, p.penaltyDelay = min(penalty, maxPenalty), delay
	p.penaltyEnd = time.Now().Add(p.penalty)
}

func (p *prober) getState() State {
	switch {
	case p.isUnreachable:
		return Unreachable
	case p.isRefusing:
		return Refusing
	case p.isLate || time.Now().Before(p.penaltyEnd):
		return Slow
	}
	return Healthy
}

func (p *prober) getDelay() time.Duration {
	if time.Now().Before(p.penaltyEnd) {
		return max(p.waitDuration, p.penaltyDelay)
	}
	return p.waitDuration
}
