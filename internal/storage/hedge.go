package storage

import (
	"context"
	"errors"
	"math/bits"
	"sync/atomic"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

const (
	minHedgeDelay = 10 * time.Millisecond
	maxHedgeDelay = 500 * time.Millisecond
	// hedgeLatencyFactor keeps hedges, which multiply the bytes read, rare when every node is busy.
	hedgeLatencyFactor = 5
	// latencySampleWindow is the time constant of a mean read latency, in samples.
	latencySampleWindow = 64
	// sizeClassCount covers MaxPieceBlocks.
	sizeClassCount = 6

	// probeInterval is the least time between two probes of a node.
	probeInterval = 100 * time.Millisecond
	// probeTimeout plus probeInterval is below suspicionDuration, so a node that never answers stays suspected.
	probeTimeout = time.Second
)

// readLatencies holds a moving average, in nanoseconds, per size class of reads.
type readLatencies [sizeClassCount]atomic.Int64

// getMean selects the class of blockCount: 1, 2 to 7, 8 to 31 blocks, and so on.
func (latencies *readLatencies) getMean(blockCount int64) *atomic.Int64 {
	return &latencies[bits.Len64(uint64(blockCount))/2]
}

func (latencies *readLatencies) getHedgeDelay(blockCount int64) time.Duration {
	return min(max(hedgeLatencyFactor*time.Duration(latencies.getMean(blockCount).Load()), minHedgeDelay), maxHedgeDelay)
}

// recordLatency limits a sample to twice the hedge delay, so that one stall does not postpone the next hedges.
func (latencies *readLatencies) recordLatency(blockCount int64, latency time.Duration) {
	mean, sample := latencies.getMean(blockCount), min(latency, 2*latencies.getHedgeDelay(blockCount))
	mean.Add((int64(sample) - mean.Load()) / latencySampleWindow)
}

// startProbe reads ranges of source in the background, and suspects its node if that is late or fails. No client
// request then has to find out whether a node is still slow. A node has at most one probe at a time.
func (client *Client) startProbe(source Location, ranges shard.Ranges) {
	node := source.Peer.ID
	if _, isRunning := client.probedNodes.LoadOrStore(node, nil); isRunning {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(qos.WithClass(context.Background(), qos.ClassClient), probeTimeout)
		defer cancel()
		// A late probe is not cancelled, because the next one would then have to open a connection and be late too.
		lateTimer := time.AfterFunc(client.latencies.getHedgeDelay(ranges.CountBlocks()), func() { client.SuspectNode(node) })
		buffer, err := client.readCombination(ctx, source.Peer, readRequest{Terms: []shardTerm{{Shard: source.Shard, Coefficient: 1}}, Ranges: ranges})
		shard.ReleaseBuffers(buffer)
		if isLate := !lateTimer.Stop(); isLate || err != nil && !errors.Is(err, errkind.Corrupt) {
			client.SuspectNode(node)
		}
		time.AfterFunc(probeInterval, func() { client.probedNodes.Delete(node) })
	}()
}

// probeSuspects probes the suspected nodes that hold a part of the requested row.
func (client *Client) probeSuspects(request DataRequest) {
	for _, source := range request.Sources {
		if !source.IsDown && client.isSuspected(source.Peer.ID) && source.Shard.Role.IsStored(request.UsedSlots) {
			client.startProbe(source, shard.Ranges{request.Blocks})
		}
	}
}
