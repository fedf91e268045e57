package shardclient

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// successCounts counts the successful client reads, or writes, per node and size class.
type successCounts struct{ byKey sync.Map }

func (counts *successCounts) getCounter(node topology.NodeID, blockCount int64) *atomic.Int64 {
	type countKey struct {
		node      topology.NodeID
		sizeClass int
	}
	counter, _ := counts.byKey.LoadOrStore(countKey{node, getSizeClass(blockCount)}, new(atomic.Int64))
	return counter.(*atomic.Int64)
}

// WriteClientShards is WriteShards for a client's row. timeout bounds the time without progress.
func (client *Client) WriteClientShards(
	ctx context.Context,
	peer topology.Peer,
	write storage.NodeWrite,
	blocks shard.Range,
	timeout time.Duration,
) error {
	return client.runClientCall(
		ctx,
		peer,
		client.writeCounts.getCounter(peer.ID, blocks.Count),
		timeout,
		func(ctx context.Context) error {
			return client.sendWrite(ctx, peer, write, shard.Ranges{blocks})
		},
	)
}

// runClientCall cancels call once it has made no progress for timeout. It repeats a call that got no answer while peer
// completed another of successCount, or while the payloads of any peer arrived slowly: a saturated link starves single
// connections, and that says nothing about the node.
func (client *Client) runClientCall(
	ctx context.Context,
	peer topology.Peer,
	successCount *atomic.Int64,
	timeout time.Duration,
	call func(context.Context) error,
) error {
	for {
		initialCount, initialSlowCount := successCount.Load(), client.rpc.CountSlowArrivals()
		callCtx, cancel := clock.WithProgressTimeout(ctx, timeout)
		err := call(callCtx)
		cancel()
		if err == nil {
			successCount.Add(1)
			return nil
		}
		mayBeStarved := successCount.Load() > initialCount || client.rpc.CountSlowArrivals() > initialSlowCount
		isNodeServing := mayBeStarved && client.rpc.Health.GetState(peer) <= health.Slow
		if !errors.Is(err, rpc.ErrTransport) || ctx.Err() != nil || !isNodeServing {
			return err
		}
	}
}

// progressReader reports each part of a node's answer to the health table, and to the timeout of its call.
type progressReader struct {
	ctx     context.Context
	payload io.Reader
	health  *health.Table
	peer    topology.Peer
}

func (reader progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := reader.payload.Read(buffer)
	if byteCount > 0 {
		reader.health.RecordProgress(reader.peer)
		clock.RecordProgress(reader.ctx)
	}
	return byteCount, err
}

// runWhileHealthy cancels a call without a timeout once its peer, or the relay to it, is unreachable or refusing.
func (client *Client) runWhileHealthy(ctx context.Context, peer topology.Peer, call func(context.Context) error) error {
	if client.isLocal(peer) {
		return clock.RunWithWatchdog(ctx, client.local.RequireResponsiveDisk, call)
	}
	return client.rpc.Health.RunWhileReachable(ctx, client.rpc.GetNextHop(ctx, peer), call)
}
