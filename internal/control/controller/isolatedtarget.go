package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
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

// slowLeaseTimeout is the time from which a target's first lease, which creates its file, shows a slow disk.
const slowLeaseTimeout = diskSampleCount / 2 * diskSampleInterval

// reserveOrReplaceTargets is reserveSpace, except that it returns a replacement for a repair whose Begin step has selected
// a target with a slow disk. The samples of watchTargets cover only transfers, which follow the leases.
func (runner *stepRunner) reserveOrReplaceTargets(ctx context.Context) (replacement *metadata.Volume, failedNode topology.NodeID, err error) {
	if runner.followsBegin && runner.state.Operation.IsRepair() {
		failedNode, err = runner.reserveSpace(ctx, runner.state, runner.environment.Map, slowLeaseTimeout)
		if !errors.Is(err, context.DeadlineExceeded) {
			return nil, failedNode, err
		}
		if replacement = runner.replaceTarget(failedNode); replacement != nil {
			return replacement, 0, nil
		}
	}
	failedNode, err = runner.reserveSpace(ctx, runner.state, runner.environment.Map, callTimeout)
	return nil, failedNode, err
}

// replaceTarget logs a successful statemachine.ReplaceRepairTarget.
func (runner *stepRunner) replaceTarget(node topology.NodeID) *metadata.Volume {
	replacement := statemachine.ReplaceRepairTarget(runner.state, runner.environment, node)
	if replacement != nil {
		runner.logger.Warn("replacing a repair target that cannot reach its sources or has a slow disk", "volume", runner.state.ID, "node", runner.environment.Map.Nodes[node].Name)
	}
	return replacement
}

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
