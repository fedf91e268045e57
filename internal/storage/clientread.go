package storage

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
)

// readCounts counts the successful client reads per node and size class.
type readCounts struct{ byKey sync.Map }

func (counts *readCounts) getCounter(node topology.NodeID, blockCount int64) *atomic.Int64 {
	type countKey struct {
		node      topology.NodeID
		sizeClass int
	}
	counter, _ := counts.byKey.LoadOrStore(countKey{node, getSizeClass(blockCount)}, new(atomic.Int64))
	return counter.(*atomic.Int64)
}

// runClientRead cancels read once it has received nothing for timeout. It repeats a read that got no answer while node
// completed another of that size: a saturated link starves single connections, and that says nothing about the node.
func (client *Client) runClientRead(ctx context.Context, node topology.NodeID, blockCount int64, timeout time.Duration, read func(context.Context) error) error {
	successCount := client.readCounts.getCounter(node, blockCount)
	for {
		initialCount := successCount.Load()
		readCtx, cancel := clock.WithProgressTimeout(ctx, timeout)
		err := read(readCtx)
		cancel()
		if err == nil {
			successCount.Add(1)
			return nil
		}
		isNodeServing := successCount.Load() > initialCount && client.rpc.Health.GetState(node) <= health.Slow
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
	node    topology.NodeID
}

func (reader progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := reader.payload.Read(buffer)
	if byteCount > 0 {
		reader.health.RecordProgress(reader.node)
		clock.RecordProgress(reader.ctx)
	}
	return byteCount, err
}
