package storage

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
)

// watchdogInterval is the time between the checks of a watchdog.
const watchdogInterval = time.Second

const (
	// stallTimeout is how long a caller's connection may move no byte while another request waits for its memory.
	stallTimeout = 500 * time.Millisecond
	// Most transfers of a builder wait for the throttle, and each poll wakes the process.
	builderPollInterval = health.UnreachableTimeout
)

// runWithWatchdog cancels work once check fails, and then returns the error of check.
func runWithWatchdog(ctx context.Context, check, work func(context.Context) error) error {
	workCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var checkErr error
	stopChecks := clock.StartRepeating(ctx, watchdogInterval, func(ctx context.Context) bool {
		if err := check(ctx); err != nil && ctx.Err() == nil {
			checkErr = err
			cancel()
		}
		return checkErr == nil
	})
	err := work(workCtx)
	if stopChecks(); err != nil && checkErr != nil {
		return checkErr
	}
	return err
}

// runWhileHealthy cancels a call without a timeout once its peer, or the relay to it, is unreachable or refusing.
func (client *Client) runWhileHealthy(ctx context.Context, peer topology.Peer, call func(context.Context) error) error {
	if client.isLocal(peer) {
		return runWithWatchdog(ctx, client.local.RequireResponsiveDisk, call)
	}
	return client.rpc.Health.RunWhileReachable(ctx, client.rpc.GetNextHop(ctx, peer), call)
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
