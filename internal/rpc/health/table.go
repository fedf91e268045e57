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

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

// State is the verdict about a peer.
type State uint8

const (
	// Healthy means that nothing is known against the peer.
	Healthy State = iota
	// Slow means that a probe is late, or that the peer has recently delayed a request. Use an alternative if there is one.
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
	// UnreachableTimeout is how long a peer may answer nothing. Starvation of this process extends it.
	UnreachableTimeout = 4 * time.Second
	// At most proberStartRate probers start per second, after a burst that covers a rack. An overload, in which all calls
	// are late, thereby adds a bounded number of probes.
	proberStartRate  = 100
	proberStartBurst = 256
)

// Table is safe for concurrent use.
type Table struct {
	probe        ProbeFunc
	lifetime     context.Context
	cancel       context.CancelFunc
	proberStarts *rate.Limiter
	// probers maps a node ID to its running *prober. A peer without one is healthy.
	probers       sync.Map
	listRackPeers atomic.Pointer[func(topology.NodeID) []topology.Peer]

	mutex sync.Mutex
	// waiters holds the running calls of RunWhileReachable.
	waiters map[*waiter]struct{}
}

// NewTable returns a table in which all peers are healthy.
func NewTable(probe ProbeFunc) *Table {
	table := &Table{probe: probe, proberStarts: rate.NewLimiter(proberStartRate, proberStartBurst), waiters: map[*waiter]struct{}{}}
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
func (table *Table) GetState(id topology.NodeID) State {
	running := table.findProber(id)
	if running == nil {
		return Healthy
	}
	running.mutex.Lock()
	defer running.mutex.Unlock()
	running.usedAt = time.Now()
	return running.getState()
}

// GetAnswerTime returns when a peer last answered a call, or zero if it has not since its prober started.
func (table *Table) GetAnswerTime(id topology.NodeID) time.Time {
	running := table.findProber(id)
	if running == nil {
		return time.Time{}
	}
	running.mutex.Lock()
	defer running.mutex.Unlock()
	return running.answeredAt
}

// ListPeers returns the peers that are in one of states, which must not include Healthy.
func (table *Table) ListPeers(states ...State) []topology.NodeID {
	return table.selectPeers(func(running *prober) bool { return slices.Contains(states, running.getState()) })
}

// ListDelayedPeers returns the peers that are unreachable, refusing, or slow by at least minDelay.
func (table *Table) ListDelayedPeers(minDelay time.Duration) []topology.NodeID {
	return table.selectPeers(func(running *prober) bool {
		state := running.getState()
		return state > Slow || state == Slow && running.getDelay() >= minDelay
	})
}

func (table *Table) selectPeers(isSelected func(*prober) bool) (ids []topology.NodeID) {
	for _, stored := range table.probers.Range {
		running := stored.(*prober)
		running.mutex.Lock()
		if isSelected(running) {
			ids = append(ids, running.peer.ID)
		}
		running.mutex.Unlock()
	}
	return ids
}

// ReportLate says that a call to peer has taken timeout and still runs. The cause may be in this process, so the peer
// becomes slow only if a probe, or the peer's disk, takes as long.
func (table *Table) ReportLate(ctx context.Context, peer topology.Peer, timeout time.Duration) {
	table.requestProbe(peer, probeRequest{class: selectProbeClass(ctx), timeout: timeout, mayProbeRack: true})
}

// AvoidPeer makes peer slow, whatever its probes say, because it has cost a request delay or failed it.
func (table *Table) AvoidPeer(peer topology.Peer, delay time.Duration) {
	table.updateProber(peer, probeRequest{class: qos.ClassControl, timeout: delay}, func(running *prober) { running.addPenalty(delay) })
}

// selectProbeClass avoids the throttled classes. A gateway has connections of the client class, and can use new ones.
func selectProbeClass(ctx context.Context) qos.Class {
	if qos.GetClass(ctx) == qos.ClassClient {
		return qos.ClassClient
	}
	return qos.ClassControl
}

func (table *Table) findProber(id topology.NodeID) *prober {
	stored, _ := table.probers.Load(id)
	running, _ := stored.(*prober)
	return running
}

func (table *Table) requestProbe(peer topology.Peer, request probeRequest) {
	if table.findProber(peer.ID) != nil || table.proberStarts.Allow() {
		table.updateProber(peer, request, func(running *prober) { running.request, running.isProbeRequested = request, true })
	}
}

// updateProber runs update under the mutex of the peer's prober. A prober that it has to start gets request.
func (table *Table) updateProber(peer topology.Peer, request probeRequest, update func(*prober)) {
	for isUpdated := false; !isUpdated && peer.ID != 0 && table.lifetime.Err() == nil; {
		stored, isRunning := table.probers.LoadOrStore(peer.ID, &prober{table: table, peer: peer, request: request})
		running := stored.(*prober)
		running.mutex.Lock()
		isUpdated = !running.hasEnded
		running.peer, running.usedAt = peer, time.Now()
		update(running)
		running.mutex.Unlock()
		if !isRunning {
			go running.runProbes()
		}
	}
}
