package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

// In a large cluster the coordinator reaches most nodes only through a delegate: the metadata server with the
// highest affinity to the node. The choice does not depend on the root's leader, so a failover opens no
// connection to those nodes. A delegate collects evidence and decides nothing.

const (
	// maxDirectNodeCount is the size of the largest cluster that needs no delegates.
	maxDirectNodeCount = 64
	// lateResultLifetime discards the results that no coordinator has collected.
	lateResultLifetime = 5 * time.Second
)

const (
	probeGroupMethod rpc.Method[groupRequest, []probeResult] = "coordinator.ProbeGroup"
	probeLinkMethod  rpc.Method[linkRequest, bool]           = "coordinator.ProbeLink"
)

// groupRequest asks a delegate to probe Awaited and Unawaited. It replies once the former have results, or after Wait.
type groupRequest struct {
	Probe              ProbeRequest
	Awaited, Unawaited []topology.Peer
	Wait               time.Duration
}

type linkRequest struct{ Caller, Callee topology.Peer }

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
	Reason       cluster.DownReason
	Message      string
	IsConclusive bool
}

func runProbe(ctx context.Context, client *rpc.Client, peer topology.Peer, request ProbeRequest) probeResult {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	result := probeResult{Node: peer.ID, startedAt: time.Now()}
	reply, err := ProbeNode.Call(ctx, client, peer, request)
	switch result.Duration = time.Since(result.startedAt); {
	case err == nil:
		result.Reply = &reply
	case errors.Is(err, ErrDiskFailed):
		result.Failure = &probeFailure{cluster.DiskFailed, err.Error(), true}
	default:
		result.Failure = &probeFailure{cluster.NoAnswer, err.Error(), errors.Is(err, syscall.ECONNREFUSED)}
	}
	return result
}

// groupProber runs probes for the coordinator.
type groupProber struct {
	client *rpc.Client
	mutex  sync.Mutex
	// lateResults ended after the reply to their request, and go out with the next one.
	lateResults []probeResult
}

func (prober *groupProber) probeGroup(ctx context.Context, request groupRequest) ([]probeResult, error) {
	calledAt, finished := time.Now(), make(chan struct{}, len(request.Awaited))
	var results []probeResult
	destination := &results
	for index, peer := range slices.Concat(request.Awaited, request.Unawaited) {
		go func() {
			result := runProbe(context.WithoutCancel(ctx), prober.client, peer, request.Probe)
			prober.mutex.Lock()
			defer prober.mutex.Unlock()
			if *destination = append(*destination, result); index < len(request.Awaited) {
				finished <- struct{}{}
			}
		}()
	}
	waitForSignals(ctx, finished, len(request.Awaited), request.Wait)

	prober.mutex.Lock()
	defer prober.mutex.Unlock()
	destination = &prober.lateResults
	results = append(results, slices.DeleteFunc(prober.lateResults, func(late probeResult) bool {
		return calledAt.Sub(late.startedAt) > lateResultLifetime
	})...)
	prober.lateResults = nil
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

func (service *Service) relayLinkProbe(ctx context.Context, request linkRequest) (bool, error) {
	return ProbePeer.Call(ctx, service.cluster.RPC, request.Caller, request.Callee)
}

// getAffinity is the rendezvous hash of two address hashes.
func getAffinity(nodeHash, serverHash uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := (nodeHash ^ serverHash) * multiplier
	return (mixed ^ mixed>>32) * multiplier
}

// RankSeeds returns seeds by falling affinity to the node at address, so its delegate comes first.
func RankSeeds(address string, seeds []string) []string {
	nodeHash := xxh3.HashString(address)
	return slices.SortedFunc(slices.Values(seeds), func(a, b string) int {
		return cmp.Compare(getAffinity(nodeHash, xxh3.HashString(b)), getAffinity(nodeHash, xxh3.HashString(a)))
	})
}

type delegate struct {
	peer topology.Peer
	hash uint64
}

func newDelegate(peer topology.Peer) delegate { return delegate{peer, xxh3.HashString(peer.Address)} }

// delegateSet is empty if the coordinator calls all nodes itself.
type delegateSet []delegate

func hasDelegates(clusterMap *cluster.Map) bool { return len(clusterMap.Nodes) > maxDirectNodeCount }

// listDelegates returns the metadata servers of a large cluster that are up and not suspect. If most are suspect, the
// fault is probably in this process, and all are returned, so that the others do not get the whole cluster.
func (m *monitor) listDelegates(clusterMap *cluster.Map) delegateSet {
	if !hasDelegates(clusterMap) {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var up, responsive delegateSet
	for _, node := range clusterMap.ListMetadataNodes() {
		if node.State != cluster.NodeUp {
			continue
		}
		if up = append(up, newDelegate(node.GetPeer())); !m.observations[node.ID].isSuspect() {
			responsive = append(responsive, newDelegate(node.GetPeer()))
		}
	}
	if 2*len(responsive) <= len(up) {
		return up
	}
	return responsive
}

// selectDelegates returns the two delegates with the highest affinity to node. The zero peer stands for the
// coordinator, which calls the metadata servers itself.
func (delegates delegateSet) selectDelegates(node cluster.Node) (primary, secondary topology.Peer) {
	if node.HasRole(config.RoleMetadata) {
		return primary, secondary
	}
	nodeHash := xxh3.HashString(node.Address)
	var highest, secondHighest uint64
	for _, candidate := range delegates {
		if affinity := getAffinity(nodeHash, candidate.hash); affinity >= highest {
			primary, highest, secondary, secondHighest = candidate.peer, affinity, primary, highest
		} else if affinity >= secondHighest {
			secondary, secondHighest = candidate.peer, affinity
		}
	}
	return primary, secondary
}

// callDelegate calls method on peer. For the zero peer it runs handler in this process.
func callDelegate[Request, Response any](
	ctx context.Context, service *Service, peer topology.Peer, method rpc.Method[Request, Response],
	handler func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	if peer == (topology.Peer{}) {
		return handler(ctx, request)
	}
	return method.Call(ctx, service.cluster.RPC, peer, request)
}

// nodeErrors holds the errors of those nodes of a request that had one.
type nodeErrors map[topology.NodeID]*errkind.Encoded
