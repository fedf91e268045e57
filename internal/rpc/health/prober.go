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
	// The interval between probes doubles while the peer is unhealthy.
	minProbeInterval = clock.TickInterval
	maxProbeInterval = time.Second
	// A probe runs on beside later ones for probeLifetime, so that a late answer counts, and a dead connection does not
	// hide the return of the peer.
	probeLifetime = 30 * time.Second
	// proberLifetime is how long a prober continues after the last question about its peer.
	proberLifetime = 30 * time.Second
	// rackProbeDelay is how long a peer answers nothing before its rack is probed.
	rackProbeDelay = clock.TickInterval
	// A peer that has caused a delay stays slow for penaltyFactor times as long. The next request is a trial, and a peer
	// that fails it gets twice its last penalty.
	penaltyFactor = 10
	maxPenalty    = 40 * time.Second
)

type probeRequest struct {
	class qos.Class
	// timeout is the duration of a probe, or of the peer's oldest disk operation, from which the peer is slow.
	timeout time.Duration
	// mayProbeRack is false in the probes of a rack, so that they cause no further ones.
	mayProbeRack bool
}

// prober holds the evidence about one peer, and probes it until it is healthy.
type prober struct {
	table *Table

	mutex sync.Mutex
	peer  topology.Peer
	// request is the latest one. isProbeRequested is true until a probe has started after it.
	request          probeRequest
	isProbeRequested bool
	usedAt           time.Time
	// hasEnded is set when the prober leaves the table. It is never cleared.
	hasEnded bool

	// isAwaitingAnswer is true from the start of a probe until the peer answers or refuses any call. waitDuration is the
	// part of that time in which this process was not starved, and is 0 otherwise.
	isAwaitingAnswer bool
	waitDuration     time.Duration
	// isLate is true from the timeout or failure of a probe until another is answered within its timeout.
	isLate     bool
	isRefusing bool
	// answeredAt is zero if the peer has answered no call since the prober started.
	answeredAt time.Time
	// The peer is slow until penaltyEnd, for having caused penaltyDelay. Its trial then lasts as long as the penalty did.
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
			// A repetition of an unanswered probe needs another connection, so it has the longest interval.
			isDue = elapsed >= maxProbeInterval
		} else {
			isDue = elapsed >= interval || p.getState() == Healthy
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
		p.table.probers.Delete(p.peer.ID)
		return false
	}
	if needsProbe {
		p.isProbeRequested, p.isAwaitingAnswer = false, true
		go p.runProbe(ctx, p.peer, p.request)
	}
	return true
}

func (p *prober) runProbe(ctx context.Context, peer topology.Peer, request probeRequest) {
	ctx, cancel := clock.WithRunningTimeout(qos.WithClass(ctx, request.class), probeLifetime)
	defer cancel()
	var isLate, hasEnded bool
	stopTimer := clock.AfterRunningFor(request.timeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		isLate = !hasEnded
		p.isLate = p.isLate || isLate
	})
	outcome, diskDelay := p.table.probe(ctx, peer)
	stopTimer()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasEnded = true
	p.recordOutcome(outcome)
	switch outcome {
	case Answered:
		p.isLate = isLate || diskDelay >= request.timeout
		if diskDelay >= request.timeout {
			p.addPenalty(diskDelay)
		}
	case Failed:
		p.isLate = true
	case Refused:
		p.table.cancelWaiters(peer, Refusing)
	}
}

func (table *Table) probeRack(id topology.NodeID, request probeRequest) {
	listRackPeers := table.listRackPeers.Load()
	if listRackPeers == nil {
		return
	}
	for _, peer := range (*listRackPeers)(id) {
		if table.findProber(peer.ID) == nil {
			table.requestProbe(peer, request)
		}
	}
}

// The methods below require p.mutex.

func (p *prober) addWaitDuration(step time.Duration) {
	previous := p.waitDuration
	p.waitDuration += step
	if p.waitDuration >= UnreachableTimeout {
		p.table.cancelWaiters(p.peer, Unreachable)
	}
	if previous < rackProbeDelay && p.waitDuration >= rackProbeDelay && p.request.mayProbeRack {
		go p.table.probeRack(p.peer.ID, probeRequest{class: p.request.class, timeout: rackProbeDelay})
	}
}

func (p *prober) recordOutcome(outcome Outcome) {
	if outcome == Answered || outcome == Refused {
		p.isAwaitingAnswer, p.waitDuration, p.isRefusing = false, 0, outcome == Refused
	}
	if outcome == Answered {
		p.answeredAt = time.Now()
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
	case p.waitDuration >= UnreachableTimeout:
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
