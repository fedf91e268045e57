package converter

import (
	"context"
	"errors"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
)

// A repair that ends before firstIsolationCheckDelay costs no check.
const (
	firstIsolationCheckDelay = 3 * time.Second
	isolationCheckInterval   = 20 * time.Second
)

// A target's disk is slow once half of all samples, and of at least diskSampleCount, have found a transfer that has run
// for a whole diskSampleInterval. The repair has then waited for about as long as the progress that a replacement
// discards has taken.
const (
	diskSampleInterval = time.Second
	diskSampleCount    = 8
)

// slowLeaseTimeout is the time from which a target's first lease, which creates its file, shows a slow disk.
const slowLeaseTimeout = diskSampleCount / 2 * diskSampleInterval

// reserveOrReplaceTargets is reserveSpace, except that it returns a replacement for a repair whose Begin step has
// selected a target with a slow disk. The samples of watchTargets cover only transfers, which follow the leases.
func (runner *stepRunner) reserveOrReplaceTargets(
	ctx context.Context,
) (replacement *volumemeta.Volume, failedNode topology.NodeID, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go runner.cancelOnTargetFailure(ctx, cancel, runner.environment.Map, runner.state.ListBuildTargets())
	if runner.followsBegin && runner.state.Operation.IsRepair() {
		failedNode, err = runner.reserveSpace(ctx, runner.state, runner.environment.Map, slowLeaseTimeout)
		if !errors.Is(err, context.DeadlineExceeded) {
			return nil, failedNode, err
		}
		if replacement = runner.replaceTarget(targetFault{node: failedNode, isSlow: true}); replacement != nil {
			return replacement, 0, nil
		}
	}
	failedNode, err = runner.reserveSpace(ctx, runner.state, runner.environment.Map, CallTimeout)
	return nil, failedNode, err
}

// cancelOnTargetFailure calls cancel once one of targets that is up in decidedIn is no longer up. It returns when ctx
// ends. interruptStaleSteps exempts a Build step, which follows the map itself only after its reservations.
func (runner *stepRunner) cancelOnTargetFailure(
	ctx context.Context, cancel context.CancelFunc, decidedIn *cluster.Map, targets []volumemeta.Shard,
) {
	for ctx.Err() == nil {
		clusterMap, changed := runner.Cluster.WatchMap()
		for _, entry := range targets {
			if decidedIn.Nodes[entry.Node].GetShardState() == cluster.NodeUp &&
				clusterMap.Nodes[entry.Node].GetShardState() != cluster.NodeUp {
				cancel()
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// targetFault names a target that cannot reach its sources or, with isSlow, has a slow disk.
type targetFault struct {
	node   topology.NodeID
	isSlow bool
}

// replaceTarget returns a record whose repair omits fault.node, or nil if the repair keeps it.
func (runner *stepRunner) replaceTarget(fault targetFault) *volumemeta.Volume {
	replaceNode := planner.ReplaceRepairTarget
	if fault.isSlow {
		replaceNode = planner.ReplaceSlowRepairTarget
	}
	replacement := replaceNode(runner.state, runner.environment, fault.node)
	if replacement != nil {
		runner.Logger.Warn("replacing a repair target that cannot reach its sources or has a slow disk", "volume",
			runner.state.ID, "node", runner.environment.Map.Nodes[fault.node].Name)
	}
	return replacement
}

// watchTargets reports each target of a repair that its sources cannot reach, until ctx ends. The root cannot always
// exclude such a node, and the build itself fails only after every builder has waited for it in turn.
//
// It also reports a target with a slow disk, but only after a Begin step. A replacement has none, so a repair finishes
// even if all disks are slow.
func (current *volumeBuild) watchTargets(ctx context.Context, checks *sync.WaitGroup) <-chan targetFault {
	if !current.state.Operation.IsRepair() || isCollection(current.step) {
		return nil
	}
	isolated := make(chan targetFault)
	for _, target := range current.layout.Load().Targets {
		reportTarget := func(fault targetFault) {
			select {
			case isolated <- fault:
			case <-ctx.Done():
			}
		}
		checks.Go(func() {
			for delay := firstIsolationCheckDelay; clock.Sleep(ctx, delay) == nil; delay = isolationCheckInterval {
				if current.Storage.IsTargetIsolated(ctx, target.Peer, current.layout.Load().Sources) {
					reportTarget(targetFault{node: target.Peer.ID})
				}
			}
		})
		checks.Go(func() {
			// A target that is kept for its rack or host is replaced after further losses.
			for current.followsBegin && current.hasSlowDisk(ctx, target.Peer) {
				reportTarget(targetFault{node: target.Peer.ID, isSlow: true})
			}
		})
	}
	return isolated
}

// hasSlowDisk returns false only once ctx has ended.
func (runner *stepRunner) hasSlowDisk(ctx context.Context, peer topology.Peer) bool {
	for sampleCount, slowCount := 0, 0; 2*slowCount < max(sampleCount, diskSampleCount); sampleCount++ {
		if clock.Sleep(ctx, diskSampleInterval) != nil {
			return false
		}
		if runner.Cluster.RPC.GetDiskDelay(qos.WithClass(ctx, qos.ClassControl), peer) >= diskSampleInterval {
			slowCount++
		}
	}
	return true
}
