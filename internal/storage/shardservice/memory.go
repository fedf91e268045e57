package shardservice

import (
	"context"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// Each class has budgets of its own, so throttled traffic never holds memory that a client waits for.
const (
	transferMemoryBytes = 64 << 20
	// minTransferBytes is the least that a call takes from the transfer budget. That bounds the threads that
	// a hung disk can block to 256 per class.
	minTransferBytes = transferMemoryBytes / 256
)

const (
	// stallTimeout is how long a caller's connection may move no byte while another request waits for its memory.
	stallTimeout = 500 * time.Millisecond
	// Most transfers of a builder wait for the throttle, and each poll wakes the process.
	builderPollInterval = health.UnreachableTimeout
)

// limitConcurrency makes a handler that uses the disk, but no buffers, count towards the transfer budget.
func limitConcurrency[Request, Response any](
	service *Service, handle func(context.Context, Request) (Response, error),
) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (response Response, err error) {
		grant, err := service.acquireTransferMemory(ctx, 0)
		if err != nil {
			return response, err
		}
		defer grant.ReleaseBytes()
		return handle(ctx, request)
	}
}

// acquireTransferMemory does not wait for a hung disk. The context of a write would not end that wait,
// because package rpc notices a closed connection only after the payload has been read.
func (service *Service) acquireTransferMemory(ctx context.Context, byteCount int64) (budget.Grant, error) {
	memory := service.transferMemory[qos.GetClass(ctx)]
	grant, isGranted := memory.TryAcquireBytes(max(byteCount, minTransferBytes))
	if isGranted {
		return grant, nil
	}
	err := clock.RunWithWatchdog(ctx, service.disk.checkDisk, func(ctx context.Context) (err error) {
		grant, err = memory.AcquireBytes(ctx, grant.ByteCount)
		return err
	})
	return grant, err
}

// withArena runs work once the transfer budget has capacity for bufferCount buffers of ranges.
func (service *Service) withArena(
	ctx context.Context,
	ranges shard.Ranges,
	bufferCount int,
	work func(*shard.Arena) error,
) error {
	owner := &shard.Arena{BlockCount: ranges.CountBlocks()}
	if err := storage.ValidateBlockCount(owner.BlockCount); err != nil {
		return err
	}
	grant, err := service.acquireTransferMemory(ctx, int64(bufferCount)*shard.GetBufferSize(owner.BlockCount))
	if err != nil {
		return err
	}
	defer grant.ReleaseBytes()
	defer owner.ReleaseBuffers()
	return work(owner)
}

// exchangeWithCaller runs socket I/O of a handler that holds transfer memory. It disconnects a stalled caller
// if another request waits for that memory. The throttle stalls builders too, so a builder is
// disconnected only if it is unreachable or refusing.
func (service *Service) exchangeWithCaller(ctx context.Context, builder *topology.Peer, exchange func() error) error {
	interval, isStalled := stallTimeout, newStallCheck()
	if builder != nil {
		interval = builderPollInterval
		isStalled = func(ctx context.Context) bool {
			service.rpc.Health.ReportLate(ctx, *builder, interval)
			return service.rpc.Health.GetState(*builder) > health.Slow
		}
	}
	defer clock.StartRepeating(ctx, interval, func(ctx context.Context) bool {
		if !service.transferMemory[qos.GetClass(ctx)].HasWaiters() || !isStalled(ctx) {
			return true
		}
		rpc.DisconnectCaller(ctx)
		return false
	})()
	return exchange()
}

// newStallCheck returns a function that reports whether the caller of a handler has moved no byte since its last call.
func newStallCheck() func(handlerCtx context.Context) bool {
	var lastByteCount uint64
	return func(handlerCtx context.Context) bool {
		byteCount, err := rpc.CountCallerBytes(handlerCtx)
		isStalled := err == nil && byteCount == lastByteCount
		lastByteCount = byteCount
		return isStalled
	}
}
