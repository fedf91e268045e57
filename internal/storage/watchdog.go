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

const (
	checkInterval = time.Second
	// A caller is stalled once its connection has moved no byte in stallPollCount consecutive polls.
	stallPollInterval = 100 * time.Millisecond
	stallPollCount    = 5
)

// runWithWatchdog cancels work once check fails, and then returns the error of check.
func runWithWatchdog(ctx context.Context, check, work func(context.Context) error) error {
	workCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var checkErr error
	stopChecks := clock.StartRepeating(ctx, checkInterval, func(ctx context.Context) bool {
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

// runWhileHealthy cancels a call without a timeout once its peer is unreachable or refusing.
func (client *Client) runWhileHealthy(ctx context.Context, peer topology.Peer, call func(context.Context) error) error {
	if client.isLocal(peer) {
		return runWithWatchdog(ctx, client.local.disk.checkDisk, call)
	}
	return client.rpc.Health.RunWhileReachable(ctx, peer, call)
}

// exchangeWithCaller runs socket I/O of a handler that holds transfer memory. It disconnects a stalled caller
// as soon as another request waits for that memory. The throttle stalls builders too, so a builder is
// disconnected only if it is also unreachable or refusing.
func (service *Service) exchangeWithCaller(ctx context.Context, builder *topology.Peer, exchange func() error) error {
	var lastByteCount uint64
	idlePollCount := 0
	defer clock.StartRepeating(ctx, stallPollInterval, func(ctx context.Context) bool {
		byteCount, err := rpc.CountCallerBytes(ctx)
		if idlePollCount++; err != nil || byteCount != lastByteCount {
			lastByteCount, idlePollCount = byteCount, 0
		}
		if idlePollCount < stallPollCount || !service.transferMemory[qos.GetClass(ctx)].HasWaiters() {
			return true
		}
		if table := service.client.rpc.Health; builder != nil && table.GetState(builder.ID) <= health.Slow {
			table.ReportLate(ctx, *builder, checkInterval)
			idlePollCount = 0
			return true
		}
		rpc.DisconnectCaller(ctx)
		return false
	})()
	return exchange()
}
