package storage

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

const (
	// A throttled transfer has no meaningful timeout, so its node is checked instead, outside the throttle.
	checkInterval = time.Second
	checkTimeout  = 4 * time.Second
	// A peer is checked once a call has received nothing for quietIntervalCount intervals. Checks of transfers that only
	// wait for their turn would need a connection each; see journal/scale-machines.md.
	quietIntervalCount = 3
	// A caller is stalled once its connection has moved no byte in stallPollCount consecutive polls.
	stallPollInterval = 100 * time.Millisecond
	stallPollCount    = 5
)

// errNodeStalled marks the failure of a check of a node.
var errNodeStalled = errors.New("the node is stalled")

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

// checkNode fails if peer is paused or unreachable, or if its disk hangs.
func (client *Client) checkNode(ctx context.Context, peer topology.Peer) error {
	ctx, cancel := context.WithTimeout(qos.WithClass(ctx, qos.ClassControl), checkTimeout)
	defer cancel()
	if _, err := checkMethod.Call(ctx, client.rpc, peer, struct{}{}); err != nil {
		return fmt.Errorf("%w: %s: %w", errNodeStalled, peer.Address, err)
	}
	return nil
}

// runWhileHealthy cancels a call without a timeout once checkNode fails for its peer.
func (client *Client) runWhileHealthy(ctx context.Context, peer topology.Peer, call func(context.Context) error) error {
	var frameCount atomic.Int64
	quietCount := 0
	return runWithWatchdog(ctx, func(checkCtx context.Context) error {
		if quietCount++; frameCount.Swap(0) > 0 {
			quietCount = 0
		}
		if quietCount < quietIntervalCount {
			return nil
		}
		quietCount = 0
		return client.checkNode(checkCtx, peer)
	}, func(callCtx context.Context) error { return call(rpc.ExpectLongCalls(callCtx, &frameCount)) })
}

// exchangeWithCaller runs socket I/O of a handler that holds transfer memory. It disconnects a stalled caller
// as soon as another request waits for that memory. The throttle stalls builders too, so a builder is
// disconnected only if it also fails a check.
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
		if builder != nil && service.client.checkNode(ctx, *builder) == nil || ctx.Err() != nil {
			idlePollCount = 0
			return true
		}
		rpc.DisconnectCaller(ctx)
		return false
	})()
	return exchange()
}
