package storage

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
)

const isolationMethod rpc.Method[[]topology.Peer, bool] = "storage.CheckIsolation"

const linkProbeTimeout = 10 * time.Second

// IsTargetIsolated reports whether target answers, and cannot reach most of the other nodes of sources that are up.
func (client *Client) IsTargetIsolated(ctx context.Context, target topology.Peer, sources []Location) bool {
	var peers []topology.Peer
	for _, source := range sources {
		if !source.IsDown && source.Peer.ID != target.ID && !slices.Contains(peers, source.Peer) {
			peers = append(peers, source.Peer)
		}
	}
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	isIsolated, err := isolationMethod.Call(qos.WithClass(ctx, qos.ClassControl), client.rpc, target, peers)
	return err == nil && isIsolated
}

// CanNodeReachPeer reports whether node answers within linkProbeTimeout, and exchanges large packets with peer.
func (client *Client) CanNodeReachPeer(ctx context.Context, node, peer topology.Peer) bool {
	ctx, cancel := context.WithTimeout(qos.WithClass(ctx, qos.ClassControl), linkProbeTimeout)
	defer cancel()
	isIsolated, err := isolationMethod.Call(ctx, client.rpc, node, []topology.Peer{peer})
	return err == nil && !isIsolated
}

// checkIsolation calls only the first of peers if that answers.
func (service *Service) checkIsolation(ctx context.Context, peers []topology.Peer) (bool, error) {
	isUnreachable := func(peer topology.Peer) bool {
		return service.rpc.Health.GetState(peer) > health.Slow || !service.rpc.CanExchangeLargePackets(ctx, peer)
	}
	if len(peers) == 0 || !isUnreachable(peers[0]) {
		return false, nil
	}
	var calls sync.WaitGroup
	var reachedCount atomic.Int64
	for _, peer := range peers[1:] {
		calls.Go(func() {
			if !isUnreachable(peer) {
				reachedCount.Add(1)
			}
		})
	}
	calls.Wait()
	return 2*int(reachedCount.Load()) < len(peers), ctx.Err()
}
