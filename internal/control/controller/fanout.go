package controller

import (
	"context"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
)

const (
	// An audit waits for the slowest node of a volume, as a read does. Steps are fanOutIntervalFactor audits apart, so they
	// slow down with handshakes, seeks and busy processors. See journal/scheduler.md.
	fanOutIntervalFactor = 5
	// maxFanOutInterval keeps one node that hangs from stopping the wave.
	maxFanOutInterval = 300 * time.Millisecond
	// initialFanOutInterval applies to the first step after fanOutIdleTimeout, whose calls may all need a handshake.
	initialFanOutInterval = 150 * time.Millisecond
	fanOutIdleTimeout     = 10 * time.Second
)

// fanOutPacer spaces the seals and retirements of a capped wave. Each causes calls to all nodes of a volume. Their cost
// is in packets and handshakes, and has been paid by the time that a node's scheduler sees them.
type fanOutPacer struct {
	// turn is a mutex that queues the waiting steps in order. It guards startedAt, the start of the latest step.
	turn      chan struct{}
	startedAt time.Time
	interval  atomic.Int64
}

func newFanOutPacer() *fanOutPacer { return &fanOutPacer{turn: make(chan struct{}, 1)} }

func (pacer *fanOutPacer) recordAudit(duration time.Duration) {
	pacer.interval.Store(int64(min(fanOutIntervalFactor*duration, maxFanOutInterval)))
}

func (pacer *fanOutPacer) waitForTurn(ctx context.Context) error {
	select {
	case pacer.turn <- struct{}{}:
		defer func() { <-pacer.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if time.Since(pacer.startedAt) > fanOutIdleTimeout {
		pacer.interval.Store(int64(initialFanOutInterval))
	}
	// An audit that ends during the wait can lengthen it.
	for time.Since(pacer.startedAt) < time.Duration(pacer.interval.Load()) {
		if err := clock.Sleep(ctx, time.Duration(pacer.interval.Load())-time.Since(pacer.startedAt)); err != nil {
			return err
		}
	}
	pacer.startedAt = time.Now()
	return nil
}
