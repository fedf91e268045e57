package shardclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/storage"
)

const linkProbeTimeout = 10 * time.Second

// IsTargetIsolated reports whether target answers, and cannot reach most of the other nodes of sources that are up.
func (client *Client) IsTargetIsolated(ctx context.Context, target topology.Peer, sources []storage.Location) bool {
	var peers []topology.Peer
	for _, source := range sources {
		if !source.IsDown && source.Peer.ID != target.ID && !slices.Contains(peers, source.Peer) {
			peers = append(peers, source.Peer)
		}
	}
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	isIsolated, err := storage.IsolationMethod.Call(qos.WithClass(ctx, qos.ClassControl), client.rpc, target, peers)
	return err == nil && isIsolated
}

// CanNodeReachPeer reports whether node answers within linkProbeTimeout, and exchanges large packets with peer.
func (client *Client) CanNodeReachPeer(ctx context.Context, node, peer topology.Peer) bool {
	ctx, cancel := context.WithTimeout(qos.WithClass(ctx, qos.ClassControl), linkProbeTimeout)
	defer cancel()
	isIsolated, err := storage.IsolationMethod.Call(ctx, client.rpc, node, []topology.Peer{peer})
	return err == nil && !isIsolated
}
