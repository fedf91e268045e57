package shardclient

import (
	"context"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"restripe/internal/storage"
)

const (
	minHedgeDelay = 10 * time.Millisecond
	maxHedgeDelay = 500 * time.Millisecond
	// hedgeLatencyFactor keeps hedges that multiply the bytes read rare when every node is busy.
	hedgeLatencyFactor = 5
	// latencySampleWindow is the time constant of a mean read latency, in samples.
	latencySampleWindow = 64
	// sizeClassCount covers MaxPieceBlocks.
	sizeClassCount = 6

	// An early hedge replaces the slowest inputs one for one. It starts at a fixed quantile of the latency, so it adds the
	// same share of calls under any load, and an overload does not feed itself. See journal/read-latency.md.
	earlyHedgeQuantile = 0.95
	// quantileStep is the relative change of the estimate by one sample, before it is weighted by the quantile.
	quantileStep = 0.05
	// Below minEarlyHedgeDelay a hedge would save less time than it costs.
	minEarlyHedgeDelay = 5 * time.Millisecond
	// From maxEarlyHedgeBlocks in all chunks of a read, the gateway's own link sets their latency, and a hedge would
	// add to it.
	maxEarlyHedgeBlocks = 384
)

// readLatencies holds the statistics of each size class of reads.
type readLatencies [sizeClassCount]struct {
	// mean is a moving average over the reads that have succeeded, in nanoseconds.
	mean atomic.Int64
	// unclampedMean is mean without the limit that recordLatency puts on a sample.
	unclampedMean atomic.Int64
	// sampleCount lets the first samples weigh more, so that a new process does not find every read late.
	sampleCount atomic.Int64
	// quantile estimates earlyHedgeQuantile, in nanoseconds. Concurrent updates may overwrite each other, which only
	// drops a sample.
	quantile atomic.Int64
}

// getSizeClass divides reads into those of 1, 2 to 7, 8 to 31 blocks, and so on.
func getSizeClass(blockCount int64) int { return bits.Len64(uint64(blockCount)) / 2 }

// getHedgeDelay returns the time after which an input is late.
func (latencies *readLatencies) getHedgeDelay(blockCount int64) time.Duration {
	return min(
		max(hedgeLatencyFactor*time.Duration(latencies[getSizeClass(blockCount)].mean.Load()), minHedgeDelay),
		maxHedgeDelay,
	)
}

// getOverdueDelay returns the time after which an input is replaced at any cost, although its node answers probes.
func (latencies *readLatencies) getOverdueDelay(blockCount int64) time.Duration {
	return max(hedgeLatencyFactor*time.Duration(latencies[getSizeClass(blockCount)].mean.Load()), maxHedgeDelay)
}

// getDelaysOfRead returns the hedge delays of a read of BlockCount blocks from each of SlotCount slots. 0 means never.
func (latencies *readLatencies) getDelaysOfRead(
	slotCount int,
	blockCount int64,
) (hedgeDelay, earlyHedgeDelay time.Duration) {
	blockCount = min(blockCount, storage.MaxPieceBlocks)
	if int64(slotCount)*blockCount < maxEarlyHedgeBlocks {
		earlyHedgeDelay = latencies.getEarlyHedgeDelay(blockCount)
	}
	return latencies.getHedgeDelay(blockCount), earlyHedgeDelay
}

// getEarlyHedgeDelay returns the time after which an input is replaced if that takes one call.
// Nodes that hang raise the quantile without limit, but not the mean, which therefore bounds the result.
func (latencies *readLatencies) getEarlyHedgeDelay(blockCount int64) time.Duration {
	return min(
		max(time.Duration(latencies[getSizeClass(blockCount)].quantile.Load()), minEarlyHedgeDelay),
		latencies.getHedgeDelay(blockCount),
	)
}

// recordLatency takes a read that has succeeded, or that was abandoned after latency. It limits a sample to twice the
// hedge delay, so that one stall does not postpone the next hedges.
func (latencies *readLatencies) recordLatency(blockCount int64, latency time.Duration, isAbandoned bool) {
	class, estimate := &latencies[getSizeClass(blockCount)], latencies.getEarlyHedgeDelay(blockCount)
	if latency > estimate {
		class.quantile.Store(int64(float64(estimate) * (1 + quantileStep*earlyHedgeQuantile)))
	} else if !isAbandoned {
		class.quantile.Store(int64(float64(estimate) * (1 - quantileStep*(1-earlyHedgeQuantile))))
	}
	if !isAbandoned {
		sample := min(latency, 2*latencies.getHedgeDelay(blockCount))
		sampleCount := min(class.sampleCount.Add(1), latencySampleWindow)
		class.mean.Add((int64(sample) - class.mean.Load()) / sampleCount)
		class.unclampedMean.Add((int64(latency) - class.unclampedMean.Load()) / sampleCount)
	}
}

// addEarlyHedge adds a plan without the inputs that have taken earlyHedgeDelay, provided that it needs at most one new
// call for each of them. That holds for a whole row, and not for a part of a wide one. It reports whether it added a
// plan. Such an input is no evidence against its node, because a fixed share of all inputs is that slow.
func (current *attempt) addEarlyHedge(ctx context.Context) bool {
	var slowInputs []*fetch
	for _, input := range current.fetches {
		if !input.isDone && time.Since(input.startedAt) >= current.earlyHedgeDelay*9/10 {
			slowInputs = append(slowInputs, input)
		}
	}
	plan, err := current.findPlan(func(source storage.Location) bool {
		return current.isTrusted(source) &&
			!slices.ContainsFunc(slowInputs, func(input *fetch) bool { return input.source.Peer.ID == source.Peer.ID })
	})
	if err != nil {
		return false
	}
	newCallCount := 0
	for _, input := range plan.Inputs {
		if current.findFetch(plan.NewShardTerms(input.Terms)) == nil {
			newCallCount++
		}
	}
	if newCallCount == 0 || newCallCount > len(slowInputs) || current.countDecodeBytes(plan) > 0 {
		return false
	}
	current.startPlan(ctx, plan)
	return true
}
