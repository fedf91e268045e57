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
	"restripe/internal/tablet/wire"
)

// A host keeps the cluster time for all of its replicas: the median of the wall clocks of one tablet's members.
// Followers keep it too, so a new leader has it at once. Every answer of a leader carries it to the caller's Router.

const (
	clockSampleInterval = 2 * time.Second
	// followerSampleInterval applies to a host that has a time and leads no tablet. It uses that time only as a new leader,
	// until the round that its election starts has ended.
	followerSampleInterval = 20 * time.Second
	// clockRetryInterval applies while a transaction waits for a round, or the host leads a tablet and has no time.
	clockRetryInterval = 50 * time.Millisecond
	clockCallTimeout   = 2 * time.Second
	// minClockCount is the number of clocks up to which other nodes are added to the members of a small tablet.
	minClockCount = 5
)

// clockMethod returns the wall time of a node.
const clockMethod rpc.Method[clockRequest, wire.WallClock] = "tablet.clock"

type clockRequest struct {
	Format uint8 `cbor:"1,keyasint"`
}

// HandleClockRequests lets hosts read the wall clock of a node. OpenHost calls it for a node that has a Host.
func HandleClockRequests(server *rpc.Server) {
	clockMethod.Handle(server, func(_ context.Context, request clockRequest) (wire.WallClock, error) {
		return wire.ReadWallClock(), wire.CheckFormat(request.Format)
	})
}

// GetClock returns the cluster time of the leader's host. It has no time until a quorum has answered that host once.
func (leader *Leader) GetClock() *clock.Shared { return leader.driver.host.clock }

// GetTime returns the cluster time, which is the same throughout one run of the transaction's function. If that time
// is unconfirmed, or zero because the host has none yet, Update discards the run and repeats it after a quorum has confirmed the time.
func (transaction *Transaction) GetTime() time.Time {
	if !transaction.isTimeRead {
		transaction.isTimeRead = true
		transaction.time = transaction.leader.GetClock().GetTime()
	}
	return transaction.time
}

// GetConfirmedTime returns the time of a transaction. Unlike that of GetClock, it is not behind after a suspension.
func (leader *Leader) GetConfirmedTime(ctx context.Context) (time.Time, error) {
	return Update(ctx, leader, RequestID{}, "", func(transaction *Transaction) (time.Time, error) { return transaction.GetTime(), nil })
}

func (host *Host) runClockSampler() {
	hasWarned := false
	var requests []timeRequest
	for host.ctx.Err() == nil {
		requests = slices.DeleteFunc(append(requests, host.sampler.takeRequests()...), func(request timeRequest) bool { return request.ctx.Err() != nil })
		isApplied, isDisputed := host.sampleClocks(host.selectClockMembership(requests))
		if isApplied {
			for _, request := range requests {
				close(request.isConfirmed)
			}
			requests = nil
		}
		if isDisputed && !hasWarned {
			slog.Warn("too few nodes confirm the time: check their clocks, and start or declare lost those of other machines",
				"has_earlier_time", host.clock.HasTime())
		}
		hasWarned = isDisputed
		interval := clockSampleInterval
		switch isLeader := len(host.listLeaders()) > 0; {
		case len(requests) > 0 || isLeader && !host.clock.HasTime():
			interval = clockRetryInterval
		case isApplied && !isLeader:
			interval = followerSampleInterval
		}
		select {
		case <-host.ctx.Done():
		case <-host.sampler.signal:
		case <-time.After(interval):
		}
	}
}

// selectClockMembership prefers a tablet that this host leads, because a quorum of its members is reachable.
func (host *Host) selectClockMembership(requests []timeRequest) replica.Membership {
	if len(requests) > 0 {
		return requests[rand.IntN(len(requests))].leader.GetMembership()
	}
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
	ctx, cancel := context.WithTimeout(host.ctx, clockCallTimeout)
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
func (host *Host) sampleClocks(membership replica.Membership) (isApplied, isDisputed bool) {
	if len(membership.Voters) == 0 {
		return false, false
	}
	peers, err := host.listClockPeers(membership)
	if err != nil {
		return false, false
	}
	ctx, cancel := context.WithCancel(host.ctx)
	defer cancel()
	results := make(chan clockResult, len(peers)+minClockCount)
	host.startClockReads(ctx, peers, false, results)
	round := clockRound{readings: []clock.Reading{clock.ReadWallClock()}, clockCount: len(peers) + 1}
	round.hasLossDeclaration = host.HasLossDeclaration()
	hasAnswered := map[topology.NodeID]bool{host.options.Self.ID: true}
	var witnessErr error
	for pendingCount := len(peers); ; pendingCount-- {
		hasQuorum := membership.HasQuorum(func(id topology.NodeID) bool { return hasAnswered[id] })
		if hasQuorum && round.needsWitnesses() {
			var witnesses map[clock.MachineID]topology.Peer
			witnesses, witnessErr = host.listMachineWitnesses()
			selected := round.selectWitnesses(witnesses)
			host.startClockReads(ctx, selected, true, results)
			pendingCount += len(selected)
		}
		isFinal := pendingCount == 0
		hasOtherMachines := witnessErr != nil || clock.CountMachines(round.readings) > 1
		if hasQuorum && round.applyReadings(host.clock, isFinal) {
			host.sampler.hasOtherMachines.Store(hasOtherMachines)
			return true, false
		}
		if isFinal {
			host.sampler.hasOtherMachines.CompareAndSwap(false, hasOtherMachines || round.silentWitnessCount > 0)
			return false, hasQuorum
		}
		if next := <-results; next.err == nil {
			round.addResult(next)
			hasAnswered[next.node] = true
		}
	}
}

func (host *Host) listMachineWitnesses() (map[clock.MachineID]topology.Peer, error) {
	if host.options.ListMachineWitnesses == nil {
		return map[clock.MachineID]topology.Peer{}, nil
	}
	ctx, cancel := context.WithTimeout(host.ctx, clockCallTimeout)
	defer cancel()
	return host.options.ListMachineWitnesses(ctx)
}

// startClockReads sends one result for each of peers to results, which has the capacity for them.
func (host *Host) startClockReads(
	roundCtx context.Context, peers []topology.Peer, areWitnesses bool, results chan<- clockResult,
) {
	for _, peer := range peers {
		go func() {
			ctx, cancel := context.WithTimeout(roundCtx, clockCallTimeout)
			defer cancel()
			reading, err := host.readClock(ctx, peer)
			results <- clockResult{node: peer.ID, isWitness: areWitnesses, reading: reading, err: err}
		}()
	}
}

// readClock makes no call once roundCtx has ended. It does not cancel a call that outlasts the round, which would close its connection.
func (host *Host) readClock(roundCtx context.Context, peer topology.Peer) (clock.Reading, error) {
	release, err := host.sampler.callLocks.acquireLock(roundCtx, peer.Address)
	if err != nil {
		return clock.Reading{}, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(qos.WithClass(host.ctx, qos.ClassControl), clockCallTimeout)
	defer cancel()
	sentAt := time.Now()
	reply, err := clockMethod.Call(ctx, host.options.Client, host.transport.ResolvePeer(peer), clockRequest{Format: wire.Format})
	return clock.Reading{WallTime: time.UnixMicro(reply.UnixMicroseconds), SentAt: sentAt, ReceivedAt: time.Now(), Machine: reply.Machine}, err
}
