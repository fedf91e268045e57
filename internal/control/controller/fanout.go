package controller

import (
	"context"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/config"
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
	// maxFanOutSpeedup bounds the handshakes that one tablet's steps cost its server.
	maxFanOutSpeedup = 4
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

// getFanOutSpeedup divides the steps per second of all servers in proportion to the backlogs, of which a tablet has
// backlogFraction. The server with the largest tablet would otherwise end a merge long after all others.
func getFanOutSpeedup(clusterMap *cluster.Map, backlogFraction float64) float64 {
	type key struct{}
	serverCount := cluster.DeriveFromMembership(clusterMap, key{}, func() int {
		return len(clusterMap.ListNodes(func(node cluster.Node) bool {
			return node.State == cluster.NodeUp && node.HasRole(config.RoleMetadata)
		}))
	})
	pacerCount := min(serverCount, clusterMap.Settings.TabletCount)
	return min(max(backlogFraction*float64(pacerCount), 1), maxFanOutSpeedup)
}

// waitForTurn divides the interval before this step by speedup.
func (pacer *fanOutPacer) waitForTurn(ctx context.Context, speedup float64) error {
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
	getDelay := func() time.Duration {
		return time.Duration(float64(pacer.interval.Load())/speedup) - time.Since(pacer.startedAt)
	}
	for delay := getDelay(); delay > 0; delay = getDelay() {
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	pacer.startedAt = time.Now()
	return nil
}
