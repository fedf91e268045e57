package tablet

import (
	"context"
	"errors"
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
	// followerSampleInterval applies to a host that has a time and leads no tablet. It uses that time only as a new
	// leader, until the round that its election starts has ended.
	followerSampleInterval = 20 * time.Second
	// clockRetryInterval applies while a transaction waits for a round, or the host leads a tablet and has no time.
	clockRetryInterval = 50 * time.Millisecond
	clockCallTimeout   = 2 * time.Second
	// minClockCount is the number of clocks up to which other nodes are added to the members of a small tablet.
	minClockCount = 5
)

// ErrUnknownMachines means that a host cannot tell whether its cluster has other machines.
var ErrUnknownMachines = errors.New("the machines of the cluster are unknown")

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
// is unconfirmed, or zero because the host has none yet, Update discards the run and repeats it after a quorum has
// confirmed the time.
func (transaction *Transaction) GetTime() time.Time {
	if !transaction.isTimeRead {
		transaction.isTimeRead = true
		transaction.time = transaction.leader.GetClock().GetTime()
	}
	return transaction.time
}

// GetConfirmedTime returns the time of a transaction. Unlike that of GetClock, it is not behind after a suspension.
func (leader *Leader) GetConfirmedTime(ctx context.Context) (time.Time, error) {
	return Update(
		ctx, leader, RequestID{}, "",
		func(transaction *Transaction) (time.Time, error) { return transaction.GetTime(), nil },
	)
}

func (sampler *clockSampler) runClockSampler() {
	hasWarned := false
	var requests []timeRequest
	for sampler.ctx.Err() == nil {
		requests = slices.DeleteFunc(
			append(requests, sampler.takeRequests()...),
			func(request timeRequest) bool { return request.ctx.Err() != nil },
		)
		isApplied, isDisputed := sampler.sampleClocks(sampler.selectClockMembership(requests))
		if isApplied {
			for _, request := range requests {
				close(request.isConfirmed)
			}
			requests = nil
		}
		if isDisputed && !hasWarned {
			slog.Warn("too few nodes confirm the time: check their clocks, and start or declare lost those of other machines",
				"has_earlier_time", sampler.clock.HasTime())
		}
		hasWarned = isDisputed
		interval := clockSampleInterval
		switch isLeader := slices.ContainsFunc(sampler.listDrivers(), (*driver).isLeading); {
		case len(requests) > 0 || isLeader && !sampler.clock.HasTime():
			interval = clockRetryInterval
		case isApplied && !isLeader:
			interval = followerSampleInterval
		}
		select {
		case <-sampler.ctx.Done():
		case <-sampler.signal:
		case <-time.After(interval):
		}
	}
}

// selectClockMembership prefers a tablet that this host leads, because a quorum of its members is reachable.
func (sampler *clockSampler) selectClockMembership(requests []timeRequest) replica.Membership {
	drivers := sampler.listDrivers()
	var selected *driver
	switch index := slices.IndexFunc(drivers, (*driver).isLeading); {
	case len(requests) > 0:
		selected = requests[rand.IntN(len(requests))].leader.driver
	case index >= 0:
		selected = drivers[index]
	case len(drivers) > 0:
		selected = drivers[rand.IntN(len(drivers))]
	default:
		return replica.Membership{}
	}
	status := selected.status.Load()
	membership := status.Membership
	membership.Peers = status.Peers
	return membership
}

// listClockPeers returns the other nodes whose clocks are read. It fails if a small tablet has to wait for them.
func (sampler *clockSampler) listClockPeers(membership replica.Membership) ([]topology.Peer, error) {
	peers := slices.DeleteFunc(
		slices.Clone(membership.Peers), func(peer topology.Peer) bool { return peer.ID == sampler.options.Self.ID },
	)
	if len(peers)+1 >= minClockCount || sampler.options.ListClockWitnesses == nil {
		return peers, nil
	}
	ctx, cancel := context.WithTimeout(sampler.ctx, clockCallTimeout)
	defer cancel()
	witnesses, err := sampler.options.ListClockWitnesses(ctx)
	for _, witness := range witnesses {
		isListed := witness.ID == sampler.options.Self.ID ||
			slices.ContainsFunc(peers, func(peer topology.Peer) bool { return peer.ID == witness.ID })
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
func (sampler *clockSampler) sampleClocks(membership replica.Membership) (isApplied, isDisputed bool) {
	if len(membership.Voters) == 0 {
		return false, false
	}
	peers, err := sampler.listClockPeers(membership)
	if err != nil {
		return false, false
	}
	ctx, cancel := context.WithCancel(sampler.ctx)
	defer cancel()
	results := make(chan clockResult, len(peers)+minClockCount)
	sampler.startClockReads(ctx, peers, false, results)
	round := clockRound{readings: []clock.Reading{clock.ReadWallClock()}, clockCount: len(peers) + 1}
	hasAnswered := map[topology.NodeID]bool{sampler.options.Self.ID: true}
	var witnessErr error
	for pendingCount := len(peers); ; pendingCount-- {
		hasQuorum := membership.HasQuorum(func(id topology.NodeID) bool { return hasAnswered[id] })
		if hasQuorum && round.needsWitnesses() {
			var witnesses map[clock.MachineID]topology.Peer
			witnesses, witnessErr = sampler.listMachineWitnesses(round.wouldTrustOwnClock(sampler.clock))
			round.hasUnknownMachines = errors.Is(witnessErr, ErrUnknownMachines)
			selected := round.selectWitnesses(witnesses)
			round.hasLossDeclaration = len(slices.DeleteFunc(slices.Clone(selected), sampler.isMachineDeclared)) <= 1
			sampler.startClockReads(ctx, selected, true, results)
			pendingCount += len(selected)
		}
		isFinal := pendingCount == 0
		hasOtherMachines := witnessErr != nil || clock.CountMachines(round.readings) > 1
		if hasQuorum && round.applyReadings(sampler.clock, isFinal) {
			sampler.hasOtherMachines.Store(hasOtherMachines)
			return true, false
		}
		if isFinal {
			sampler.hasOtherMachines.CompareAndSwap(false, hasOtherMachines || round.unresponsiveWitnessCount > 0)
			return false, hasQuorum
		}
		if next := <-results; next.err == nil {
			round.addResult(next)
			hasAnswered[next.node] = true
		}
	}
}

func (sampler *clockSampler) listMachineWitnesses(includesAbsent bool) (map[clock.MachineID]topology.Peer, error) {
	if sampler.options.ListMachineWitnesses == nil {
		return map[clock.MachineID]topology.Peer{}, nil
	}
	ctx, cancel := context.WithTimeout(sampler.ctx, clockCallTimeout)
	defer cancel()
	return sampler.options.ListMachineWitnesses(ctx, includesAbsent)
}

// startClockReads sends one result for each of peers to results, which has the capacity for them.
func (sampler *clockSampler) startClockReads(
	roundCtx context.Context, peers []topology.Peer, areWitnesses bool, results chan<- clockResult,
) {
	for _, peer := range peers {
		go func() {
			ctx, cancel := context.WithTimeout(roundCtx, clockCallTimeout)
			defer cancel()
			reading, err := sampler.readClock(ctx, peer)
			results <- clockResult{node: peer.ID, isWitness: areWitnesses, reading: reading, err: err}
		}()
	}
}

// readClock makes no call once roundCtx has ended. It does not cancel a call that outlasts the round, which would close
// its connection.
func (sampler *clockSampler) readClock(roundCtx context.Context, peer topology.Peer) (clock.Reading, error) {
	release, err := sampler.callLocks.acquireLock(roundCtx, peer.Address)
	if err != nil {
		return clock.Reading{}, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(qos.WithClass(sampler.ctx, qos.ClassControl), clockCallTimeout)
	defer cancel()
	sentAt := time.Now()
	reply, err := clockMethod.Call(
		ctx, sampler.options.Client, sampler.transport.ResolvePeer(peer), clockRequest{Format: wire.Format},
	)
	return clock.Reading{
		WallTime:   time.UnixMicro(reply.UnixMicroseconds),
		SentAt:     sentAt,
		ReceivedAt: time.Now(),
		Machine:    reply.Machine,
	}, err
}
