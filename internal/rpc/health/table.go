// Package health keeps what one process knows about whether its peers answer. Every call feeds the table, and a late
// or failed call starts the peer's only prober. A state routes requests around a peer. It never changes the cluster
// map, and never permits a vote, an answer or a deletion.
package health

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

// State is the verdict about a peer.
type State uint8

const (
	// Healthy means that nothing is known against the peer.
	Healthy State = iota
	// Slow means that a probe is late, or that the peer has recently delayed a request. Use an alternative if there is
	// one.
	Slow
	// Unreachable means that the peer has answered nothing for UnreachableTimeout. Do not wait for it.
	Unreachable
	// Refusing means that the peer refuses connections, or reports that its disk hangs.
	Refusing
)

func (state State) String() string {
	return [...]string{"healthy", "slow", "unreachable", "refusing"}[state]
}

// Outcome is what the end of a call says about its peer.
type Outcome uint8

const (
	// Cancelled says nothing.
	Cancelled Outcome = iota
	// Answered includes an error of the handler.
	Answered
	// Failed is a failure of the transport.
	Failed
	// Refused is a refused connection, or a probe of a node whose disk hangs.
	Refused
)

// ProbeFunc makes a call that uses no disk and waits behind no data. diskDelay is how long the oldest running disk
// operation of the peer has taken.
type ProbeFunc func(ctx context.Context, peer topology.Peer) (outcome Outcome, diskDelay time.Duration)

const (
	// UnreachableTimeout is how long a peer may answer nothing. Starvation of this process extends it, and so do late
	// answers of other peers.
	UnreachableTimeout = 4 * time.Second
	// At most proberStartRate probers start per second, after a burst that covers a rack. An overload, in which all
	// calls are late, thereby adds a bounded number of probes.
	proberStartRate  = 100
	proberStartBurst = 256
)

// Table is safe for concurrent use.
type Table struct {
	probe        ProbeFunc
	lifetime     context.Context
	cancel       context.CancelFunc
	proberStarts *rate.Limiter
	// probers maps a topology.Peer to its running *prober. A peer without one is healthy. The key includes the address,
	// because a failure at one address of a node says nothing about its next one.
	probers sync.Map
	// answerTimes maps a node ID to an *atomic.Int64, the time from createdAt to its last answer.
	answerTimes   sync.Map
	createdAt     time.Time
	delays        delayEstimate
	stalled       stalledPeers
	listRackPeers atomic.Pointer[func(topology.NodeID) []topology.Peer]

	mutex sync.Mutex
	// waiters holds the running calls of RunWhileReachable.
	waiters map[*waiter]struct{}
}

// NewTable returns a table in which all peers are healthy.
func NewTable(probe ProbeFunc) *Table {
	table := &Table{
		probe:        probe,
		createdAt:    time.Now(),
		proberStarts: rate.NewLimiter(proberStartRate, proberStartBurst),
		waiters:      map[*waiter]struct{}{},
	}
	table.lifetime, table.cancel = context.WithCancel(context.Background())
	return table
}

// Close stops the probers, and lets no others start.
func (table *Table) Close() { table.cancel() }

// SetRacks makes the table probe the rack of each peer that stops answering, so that no request has to find out that
// the other nodes of that rack are cut off too.
func (table *Table) SetRacks(listRackPeers func(topology.NodeID) []topology.Peer) {
	table.listRackPeers.Store(&listRackPeers)
}

// GetState also keeps the prober of an unhealthy peer running.
func (table *Table) GetState(peer topology.Peer) State {
	running := table.findProber(peer)
	if running == nil {
		return Healthy
	}
	running.mutex.Lock()
	defer running.mutex.Unlock()
	running.usedAt = time.Now()
	return running.getState()
}

// IsCauseOfDelay reports whether the evidence against a peer is more than a late probe, which a burst on this process's
// own link explains too. The peer has failed a request or reported a slow disk, or has answered nothing for much longer
// than others take.
func (table *Table) IsCauseOfDelay(peer topology.Peer) bool {
	running := table.findProber(peer)
	if running == nil {
		return false
	}
	running.mutex.Lock()
	defer running.mutex.Unlock()
	return running.getState() > Slow || time.Now().Before(running.penaltyEnd) ||
		running.waitDuration >= table.delays.extendTimeout(lateCallTimeout, clientDelayFactor)
}

// GetAnswerTime returns when a peer last answered a call, or zero if it never has.
func (table *Table) GetAnswerTime(id topology.NodeID) time.Time {
	stored, exists := table.answerTimes.Load(id)
	if !exists {
		return time.Time{}
	}
	return table.createdAt.Add(time.Duration(stored.(*atomic.Int64).Load()))
}

func (table *Table) recordAnswerTime(id topology.NodeID) {
	stored, exists := table.answerTimes.Load(id)
	if !exists {
		stored, _ = table.answerTimes.LoadOrStore(id, new(atomic.Int64))
	}
	stored.(*atomic.Int64).Store(int64(time.Since(table.createdAt)))
}

// ListPeers returns the nodes that are in one of states at any recently used address. states must not include Healthy.
func (table *Table) ListPeers(states ...State) (ids []topology.NodeID) {
	for _, peer := range table.selectPeers(func(running *prober) bool { return slices.Contains(states, running.getState()) }) {
		ids = append(ids, peer.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ListDelayedPeers returns the peers that are unreachable, refusing, or slow by at least minDelay.
func (table *Table) ListDelayedPeers(minDelay time.Duration) []topology.Peer {
	return table.selectPeers(func(running *prober) bool {
		state := running.getState()
		return state > Slow || state == Slow && running.getDelay() >= minDelay
	})
}

func (table *Table) selectPeers(isSelected func(*prober) bool) (peers []topology.Peer) {
	for _, stored := range table.probers.Range {
		running := stored.(*prober)
		running.mutex.Lock()
		if isSelected(running) {
			peers = append(peers, running.peer)
		}
		running.mutex.Unlock()
	}
	return peers
}

// ReportLate says that a call to peer has taken timeout and still runs. The cause may be in this process, so the peer
// becomes slow only if a probe, or the peer's disk, takes as long. Outside the client class nobody has an alternative
// to a slow peer, so the probe only asks whether it answers at all.
func (table *Table) ReportLate(ctx context.Context, peer topology.Peer, timeout time.Duration) {
	if qos.GetClass(ctx) == qos.ClassClient {
		table.requestProbe(peer, probeRequest{timeout: timeout, mayProbeRack: true})
	} else {
		table.requestProbe(peer, probeRequest{})
	}
}

// RunAsProbe is RunWhileReachable for a call whose handler answers at once. That call replaces the first probe.
// A peer whose previous such call took a long lastRoundTrip is overloaded, and gets more time.
func (table *Table) RunAsProbe(
	ctx context.Context, peer topology.Peer, lastRoundTrip time.Duration, call func(context.Context) error,
) error {
	startedAt, wasHealthy := time.Now(), table.GetState(peer) == Healthy
	defer clock.AfterRunningFor(lateCallTimeout, func() {
		table.updateProber(peer, func(running *prober) { running.awaitAnswerSince(startedAt, lastRoundTrip) })
	})()
	err := table.RunWhileReachable(ctx, peer, call)
	if err == nil && wasHealthy {
		table.delays.addSample(time.Since(startedAt))
	}
	return err
}

// RecordOwnDelay takes the round trip that another process has measured to this one. A node thereby knows that it is
// overloaded before it has probed anybody.
func (table *Table) RecordOwnDelay(roundTrip time.Duration) {
	if roundTrip > table.delays.extendTimeout(0, 1) {
		table.delays.addSample(roundTrip)
	}
}

// AvoidPeer makes peer slow, whatever its probes say, because it has cost a request delay or failed it.
func (table *Table) AvoidPeer(peer topology.Peer, delay time.Duration) {
	table.updateProber(peer, func(running *prober) { running.addPenalty(delay) })
}

func (table *Table) findProber(peer topology.Peer) *prober {
	stored, _ := table.probers.Load(peer)
	running, _ := stored.(*prober)
	return running
}

func (table *Table) requestProbe(peer topology.Peer, request probeRequest) {
	if table.findProber(peer) != nil || table.proberStarts.Allow() {
		table.updateProber(peer, func(running *prober) { running.addRequest(request) })
	}
}

// updateProber runs update under the mutex of the peer's prober, which it starts if there is none.
func (table *Table) updateProber(peer topology.Peer, update func(*prober)) {
	for isUpdated := false; !isUpdated && peer.ID != 0 && table.lifetime.Err() == nil; {
		stored, isRunning := table.probers.LoadOrStore(peer, &prober{table: table, peer: peer})
		running := stored.(*prober)
		running.mutex.Lock()
		isUpdated = !running.hasEnded
		running.usedAt = time.Now()
		update(running)
		running.mutex.Unlock()
		if !isRunning {
			go running.runProbes()
		}
	}
}
