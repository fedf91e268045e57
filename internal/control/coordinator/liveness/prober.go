package liveness

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/base/stack"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/storage"
)

const (
	// probeLifetime ends a probe on a dead connection to a node that answers other calls. That is no failure.
	probeLifetime = 30 * time.Second
	// lateResultLifetime discards the results that no coordinator has collected.
	lateResultLifetime = 5 * time.Second
)

const probeGroupMethod rpc.Method[groupRequest, []probeResult] = "coordinator.ProbeGroup"

// groupRequest asks a node to probe Awaited and Unawaited. It replies once the former have results, or after Wait.
type groupRequest struct {
	Probe              ProbeRequest
	Awaited, Unawaited []topology.Peer
	Wait               time.Duration
	// LinkBrokers holds the ProbeRequest.LinkBroker of each node that has one.
	LinkBrokers map[topology.NodeID]topology.Peer `cbor:",omitempty"`
}

func (group groupRequest) addNode(node cluster.Node, isAwaited bool) groupRequest {
	if isAwaited {
		group.Awaited = append(group.Awaited, node.GetPeer())
	} else {
		group.Unawaited = append(group.Unawaited, node.GetPeer())
	}
	return group
}

// probeResult is the outcome of one probe. Exactly one of Reply and Failure is set.
type probeResult struct {
	_       struct{} `cbor:",toarray"`
	Node    topology.NodeID
	Reply   *ProbeReply
	Failure *probeFailure
	// StartOffset is the start of the probe relative to the call that returns the result, so no clocks are compared.
	StartOffset, Duration time.Duration
	startedAt             time.Time
}

type probeFailure struct {
	Reason  cluster.DownReason
	Message string
	// IsConclusive means that the prober need not repeat the probe. IsRefusal, a refused connection, implies it.
	IsConclusive, IsRefusal bool
	// AnswerAge, unless it is 0, is the time from the node's last answer to any call of the prober until the failure.
	AnswerAge time.Duration
}

// prober runs the probes of the failure detector from one process.
type prober struct {
	client *rpc.Client
	// latePeers holds the peers that have a probe older than RoundTimeout. They get no other, so that a slow node costs
	// no further connections.
	latePeers sync.Map
	// roundTrips maps a node ID to the time.Duration of its last probe, from its answer until the next probe.
	roundTrips sync.Map
	// rootVersions maps a node ID to the cluster.RootVersion of its last reply.
	rootVersions sync.Map
	// movedBytes holds the LineageHead.MovedBytes of each node's last reply, by topology.NodeID.
	movedBytes sync.Map

	mutex sync.Mutex
	// lateResults ended after the reply to their request, and go out with the next one.
	lateResults []probeResult
}

// runProbe waits for the answer as long as the health table finds peer reachable, so an answer counts however late it
// is. It returns no result if it has learned nothing.
func (p *prober) runProbe(ctx context.Context, peer topology.Peer, request ProbeRequest) []probeResult {
	result := probeResult{Node: peer.ID, startedAt: time.Now()}
	if _, isLate := p.latePeers.Load(peer); isLate {
		return nil
	}
	ctx, cancel := clock.WithRunningTimeout(ctx, probeLifetime)
	defer cancel()
	defer p.latePeers.CompareAndDelete(peer, &result)
	defer clock.StartRepeating(ctx, RoundTimeout, func(context.Context) bool {
		p.latePeers.Store(peer, &result)
		return false
	})()
	lastRoundTrip, _ := p.roundTrips.LoadAndDelete(peer.ID)
	request.LastRoundTrip, _ = lastRoundTrip.(time.Duration)
	if version, isKnown := p.rootVersions.Load(peer.ID); isKnown && request.Root != nil &&
		version.(cluster.RootVersion) == request.Root.GetVersion() {
		request.Root = nil
	}
	if movedBytes, _ := p.movedBytes.Load(peer.ID); movedBytes == request.LineageHead.MovedBytes {
		request.LineageHead = storage.Lineage{}
	}
	reply, err := callWhileReachable(ctx, p.client, peer, request)
	result.Duration = time.Since(result.startedAt)
	switch {
	case err == nil:
		result.Reply = &reply
		p.roundTrips.Store(peer.ID, result.Duration)
		p.rootVersions.Store(peer.ID, reply.RootVersion)
		p.movedBytes.Store(peer.ID, reply.LineageHead.MovedBytes)
	case ctx.Err() != nil:
		return nil
	case errors.Is(err, ErrDiskFailed):
		result.Failure = &probeFailure{Reason: cluster.DiskFailed, Message: err.Error(), IsConclusive: true}
	default:
		result.Failure = p.describeFailure(peer, err)
	}
	return []probeResult{result}
}

func callWhileReachable(
	ctx context.Context, client *rpc.Client, peer topology.Peer, request ProbeRequest,
) (reply ProbeReply, err error) {
	err = client.Health.RunAsProbe(ctx, peer, request.LastRoundTrip, func(ctx context.Context) (err error) {
		reply, err = ProbeNode.Call(ctx, client, peer, request)
		return err
	})
	return reply, err
}

func isUnanswered(err error) bool {
	return errors.Is(err, rpc.ErrTransport) || errors.Is(err, health.ErrUnreachable)
}

func (p *prober) describeFailure(peer topology.Peer, err error) *probeFailure {
	failure := &probeFailure{
		Reason: cluster.NoAnswer, Message: err.Error(), IsRefusal: errors.Is(err, syscall.ECONNREFUSED),
	}
	if errors.Is(err, release.ErrIncompatible) {
		failure.Reason = cluster.IncompatibleRelease
	}
	failure.IsConclusive = failure.IsRefusal || errors.Is(err, health.ErrUnreachable)
	if answeredAt := p.client.Health.GetAnswerTime(peer.ID); isUnanswered(err) && !answeredAt.IsZero() {
		failure.AnswerAge = time.Since(answeredAt)
	}
	return failure
}

func (p *prober) probeGroup(ctx context.Context, request groupRequest) ([]probeResult, error) {
	calledAt, finished := time.Now(), make(chan struct{}, len(request.Awaited))
	var results []probeResult
	destination := &results
	for index, peer := range slices.Concat(request.Awaited, request.Unawaited) {
		go func() {
			stack.GrowForCall()
			result := p.runProbe(context.WithoutCancel(ctx), peer, request.getProbe(peer.ID))
			p.mutex.Lock()
			defer p.mutex.Unlock()
			*destination = append(*destination, result...)
			if index < len(request.Awaited) {
				finished <- struct{}{}
			}
		}()
	}
	waitForSignals(ctx, finished, len(request.Awaited), request.Wait)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	destination = &p.lateResults
	results = append(results, slices.DeleteFunc(p.lateResults, func(late probeResult) bool {
		return calledAt.Sub(late.startedAt) > late.Duration+lateResultLifetime
	})...)
	p.lateResults = nil
	for index := range results {
		results[index].StartOffset = results[index].startedAt.Sub(calledAt)
	}
	return results, nil
}

// waitForSignals returns after signalCount signals, or after timeout.
func waitForSignals(ctx context.Context, signals <-chan struct{}, signalCount int, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for range signalCount {
		select {
		case <-signals:
		case <-ctx.Done():
			return
		}
	}
}
