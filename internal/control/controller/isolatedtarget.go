package controller

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

// A repair that ends before firstIsolationCheckDelay costs no check.
const (
	firstIsolationCheckDelay = 3 * time.Second
	isolationCheckInterval   = 20 * time.Second
)

// A target's disk is slow once half of all samples, and of at least diskSampleCount, have found a transfer that has run for a whole
// diskSampleInterval. The repair has then waited for about as long as the progress that a replacement discards has taken.
const (
	diskSampleInterval = time.Second
	diskSampleCount    = 8
)

// watchTargets reports each target of a repair that its sources cannot reach, until ctx ends. The root cannot always exclude
// such a node, and the build itself fails only after every builder has waited for it in turn.
//
// It also reports a target with a slow disk, but only after a Begin step. A replacement has none, so a repair finishes even if all disks are slow.
func (current *volumeBuild) watchTargets(ctx context.Context, checks *sync.WaitGroup) <-chan topology.NodeID {
	if !current.state.Operation.IsRepair() || isCollection(current.step) {
		return nil
	}
	isolated := make(chan topology.NodeID)
	for _, target := range current.layout.Load().Targets {
		reportTarget := func() {
			select {
			case isolated <- target.Peer.ID:
			case <-ctx.Done():
			}
		}
		checks.Go(func() {
			for delay := firstIsolationCheckDelay; clock.Sleep(ctx, delay) == nil; delay = isolationCheckInterval {
				if current.storage.IsTargetIsolated(ctx, target.Peer, current.layout.Load().Sources) {
					reportTarget()
				}
			}
		})
		checks.Go(func() {
			if current.followsBegin && current.hasSlowDisk(ctx, target.Peer) {
				reportTarget()
			}
		})
	}
	return isolated
}

// hasSlowDisk returns false only once ctx has ended.
func (c *controller) hasSlowDisk(ctx context.Context, peer topology.Peer) bool {
	for sampleCount, slowCount := 0, 0; 2*slowCount < max(sampleCount, diskSampleCount); sampleCount++ {
		if clock.Sleep(ctx, diskSampleInterval) != nil {
			return false
		}
		if c.cluster.RPC.GetDiskDelay(qos.WithClass(ctx, qos.ClassControl), peer) >= diskSampleInterval {
			slowCount++
		}
	}
	return true
}
