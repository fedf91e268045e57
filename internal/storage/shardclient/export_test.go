package shardclient

import (
	"context"

	"restripe/internal/base/topology"
	"restripe/internal/rpc/health"
)

// ListAvoidedNodes returns the nodes that reads avoid.
func (client *Client) ListAvoidedNodes() []topology.NodeID {
	return client.rpc.Health.ListPeers(health.Slow, health.Unreachable, health.Refusing)
}

// ExhaustReadMemory takes all the memory that decodes and packed extents of 1 MiB can get, and never releases it.
func (client *Client) ExhaustReadMemory(ctx context.Context) {
	const extentBytes, decodeBytes = 1 << 20, 12 << 20
	// A cancelled request is still granted if that needs no wait.
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	for err := error(nil); err == nil; {
		_, err = client.decodeMemory.AcquireBytes(ctx, decodeBytes)
	}
	for err := error(nil); err == nil; {
		_, err = client.memberMemory.AcquireBytes(ctx, extentBytes)
	}
}

// CountRunningReads returns the attempts of client reads that the congestion windows have admitted.
func (client *Client) CountRunningReads() (readCount int) {
	for index := range client.congestion {
		window := &client.congestion[index]
		window.mutex.Lock()
		readCount += window.runningCount
		window.mutex.Unlock()
	}
	return readCount
}
