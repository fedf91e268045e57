package controller

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
)

// A repair that ends before firstIsolationCheckDelay costs no check.
const (
	firstIsolationCheckDelay = 3 * time.Second
	isolationCheckInterval   = 20 * time.Second
)

// watchTargets reports each target of a repair that its sources cannot reach, until ctx ends. The root cannot always exclude
// such a node, and the build itself fails only after every builder has waited for it in turn.
func (current *volumeBuild) watchTargets(ctx context.Context, checks *sync.WaitGroup) <-chan topology.NodeID {
	if !current.state.Operation.IsRepair() || isCollection(current.step) {
		return nil
	}
	isolated := make(chan topology.NodeID)
	for _, target := range current.layout.Load().Targets {
		checks.Go(func() {
			for delay := firstIsolationCheckDelay; clock.Sleep(ctx, delay) == nil; delay = isolationCheckInterval {
				if current.storage.IsTargetIsolated(ctx, target.Peer, current.layout.Load().Sources) {
					select {
					case isolated <- target.Peer.ID:
					case <-ctx.Done():
					}
				}
			}
		})
	}
	return isolated
}
