package tablet

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
)

// A host keeps the cluster time for all of its replicas: the median of the wall clocks of one tablet's members.
// Followers keep it too, so a new leader has it at once. Every answer of a leader carries it to the caller's Router.

const (
	clockSampleInterval = 2 * time.Second
	// clockRetryInterval applies while the host leads a tablet and has no time.
	clockRetryInterval = 50 * time.Millisecond
	// minClockCount is the number of clocks up to which other nodes are added to the members of a small tablet.
	minClockCount = 5
)

// clockMethod returns the wall time of a node.
const clockMethod rpc.Method[clockRequest, time.Time] = "tablet.clock"

type clockRequest struct {
	Format uint8 `cbor:"1,keyasint"`
}

// HandleClockRequests lets hosts read the wall clock of a node. OpenHost calls it for a node that has a Host.
func HandleClockRequests(server *rpc.Server) {
	clockMethod.Handle(server, func(_ context.Context, request clockRequest) (time.Time, error) {
		return clock.ReadWallClock().WallTime, checkWireFormat(request.Format)
	})
}

// GetClock returns the cluster time of the leader's host. It has no time until a quorum has answered that host once.
func (leader *Leader) GetClock() *clock.Shared { return leader.driver.host.clock }

// GetClock returns the cluster time as the leaders have reported it. It has no time before the first answer.
func (router *Router) GetClock() *clock.Shared { return router.clock }

// GetTime returns the cluster time, which is the same throughout one run of the transaction's function. If the host
// has none yet, it returns the zero time, and Update discards that run and repeats it once there is one.
func (transaction *Transaction) GetTime() time.Time {
	if !transaction.isTimeRead {
		transaction.isTimeRead = true
		transaction.time = transaction.leader.GetClock().GetTime()
	}
	return transaction.time
}

func (host *Host) runClockSampler() {
	hasWarned := false
	for host.ctx.Err() == nil {
		membership := host.selectClockMembership()
		isDisputed := len(membership.Voters) > 0 && host.sampleClocks(membership)
		if isDisputed && !hasWarned {
			slog.Warn("too few nodes confirm the time: check their clocks", "has_earlier_time", host.clock.HasTime())
		}
		hasWarned = isDisputed
		interval := clockSampleInterval
		if !host.clock.HasTime() && len(host.listLeaders()) > 0 {
			interval = clockRetryInterval
		}
		select {
		case <-host.ctx.Done():
		case <-host.clockSignal:
		case <-time.After(interval):
		}
	}
}

// requestMissingTime starts a round at once if the host has no time, which a new leader needs.
func (host *Host) requestMissingTime() {
	if !host.clock.HasTime() {
		host.clockSignal.notifyReceiver()
	}
}

// selectClockMembership prefers a tablet that this host leads, because a quorum of its members is reachable.
func (host *Host) selectClockMembership() replica.Membership {
	drivers := host.listDrivers()
	if index := slices.IndexFunc(drivers, func(d *driver) bool { return d.leader.Load() != nil }); index >= 0 {
		return drivers[index].status.Load().Membership
	}
	if len(drivers) == 0 {
		return replica.Membership{}
	}
	return drivers[rand.IntN(len(drivers))].status.Load().Membership
}

// listClockPeers returns the other nodes whose clocks are read. It fails if a small tablet has to wait for them.
func (host *Host) listClockPeers(membership replica.Membership) ([]topology.Peer, error) {
	peers := slices.DeleteFunc(slices.Clone(membership.Peers), func(peer topology.Peer) bool { return peer.ID == host.options.Self.ID })
	if len(peers)+1 >= minClockCount || host.options.ListClockWitnesses == nil {
		return peers, nil
	}
	ctx, cancel := context.WithTimeout(host.ctx, probeTimeout)
	defer cancel()
	witnesses, err := host.options.ListClockWitnesses(ctx)
	for _, witness := range witnesses {
		isListed := witness.ID == host.options.Self.ID || slices.ContainsFunc(peers, func(peer topology.Peer) bool { return peer.ID == witness.ID })
		if !isListed && len(peers)+1 < minClockCount {
			peers = append(peers, witness)
		}
	}
	if len(peers) > 0 {
		return peers, nil
	}
	return nil, err
}

// sampleClocks corrects the host's clock if a quorum of membership answers. isDisputed means that a quorum has
// answered, and that the readings were not sufficient.
func (host *Host) sampleClocks(membership replica.Membership) (isDisputed bool) {
	peers, err := host.listClockPeers(membership)
	if err != nil {
		return false
	}
	type result struct {
		node    topology.NodeID
		reading clock.Reading
		err     error
	}
	clockCount := len(peers) + 1
	results := make(chan result, clockCount)
	results <- result{node: host.options.Self.ID, reading: clock.ReadWallClock()}
	for _, peer := range peers {
		// A call that outlasts the round is not cancelled, which would close its connection.
		go func() {
			reading, err := host.readClock(peer)
			results <- result{peer.ID, reading, err}
		}()
	}
	var readings []clock.Reading
	hasAnswered, hasQuorum := map[topology.NodeID]bool{}, false
	for index := range clockCount {
		if next := <-results; next.err == nil {
			readings = append(readings, next.reading)
			hasAnswered[next.node] = true
		}
		hasQuorum = membership.HasQuorum(func(id topology.NodeID) bool { return hasAnswered[id] })
		if hasQuorum && host.clock.ApplyMedian(readings, clockCount, index == clockCount-1) {
			return false
		}
	}
	return hasQuorum
}

func (host *Host) readClock(peer topology.Peer) (clock.Reading, error) {
	ctx, cancel := context.WithTimeout(qos.WithClass(host.ctx, qos.ClassControl), probeTimeout)
	defer cancel()
	sentAt := time.Now()
	wallTime, err := clockMethod.Call(ctx, host.options.Client, peer, clockRequest{Format: wireFormat})
	return clock.Reading{WallTime: wallTime, SentAt: sentAt, ReceivedAt: time.Now()}, err
}
