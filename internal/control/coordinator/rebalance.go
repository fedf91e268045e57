package coordinator

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/control/converter"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const (
	// minMoveLimit is the least number of volumes that may move at once. A cluster with more nodes may move one per
	// node.
	minMoveLimit = 16
	// rebalanceIdleFactor is the pause after a pass, in multiples of its duration.
	rebalanceIdleFactor = 2
	// maxIdlePassDuration is the longest duration of a pass that counts for that pause.
	maxIdlePassDuration    = 2 * time.Second
	rebalanceCheckInterval = 500 * time.Millisecond
)

// SetRebalance starts a rebalance, or stops it and discards the copies in progress.
const SetRebalance tablet.Method[RebalanceRequest, metadata.Empty] = "coordinator.SetRebalance"

// GetRebalanceProgress returns the result of this leader's latest pass, or the zero value.
const GetRebalanceProgress tablet.Method[metadata.Empty, RebalanceProgress] = "coordinator.GetRebalanceProgress"

// RebalanceProgress is what one pass of a rebalance has found.
type RebalanceProgress struct {
	// StartedAt identifies the rebalance.
	StartedAt time.Time
	// Backlog holds the volumes that are moving, and those that the pass has planned. A pass stops at its limit of
	// moves.
	Backlog reporting.Backlog
	// ObservedAt is the end of the pass.
	ObservedAt time.Time
}

// rebalancer advances the rebalance during one term.
type rebalancer struct {
	root     mapstore.Root
	progress atomic.Pointer[RebalanceProgress]
}

func (r *rebalancer) getRebalanceProgress(context.Context, metadata.Empty) (RebalanceProgress, error) {
	return *cmp.Or(r.progress.Load(), &RebalanceProgress{}), nil
}

// RebalanceRequest replaces any rebalance that is running.
type RebalanceRequest struct {
	IsRunning bool
	// Cohorts is empty to select all of them.
	Cohorts []string
}

func setRebalance(editor mapstore.Editor, request RebalanceRequest) error {
	next := editor.Config
	next.Rebalance = (cluster.Rebalance{IsStopped: true})
	if request.IsRunning {
		next.Rebalance = cluster.Rebalance{StartedAt: editor.Transaction.GetTime(), Cohorts: request.Cohorts}
	}
	editor.PutConfig(next)
	return editor.ValidateCohorts(request.Cohorts)
}

// advanceRebalance begins further moves, and ends the rebalance once none is in progress and none would help. Each
// pass starts from the volume records, so it needs no state of its own.
func (r *rebalancer) advanceRebalance(ctx context.Context, clusterMap *cluster.Map) error {
	rebalance, startedAt := clusterMap.Rebalance, time.Now()
	if !rebalance.IsRunning() {
		return nil
	}
	defer func() { _ = clock.Sleep(ctx, rebalanceIdleFactor*min(time.Since(startedAt), maxIdlePassDuration)) }()
	usage, err := reporting.CollectNodeUsage(ctx, r.root.Client, clusterMap)
	if err != nil {
		return err
	}
	backlog := usage.Moves
	if maxBeginCount := max(minMoveLimit, len(clusterMap.Nodes)) - backlog.VolumeCount; maxBeginCount > 0 {
		plan, err := converter.RunRebalancePass(ctx, r.root.Client, clusterMap, rebalance.Cohorts, usage, maxBeginCount)
		if err != nil {
			return err
		}
		backlog.AddBacklog(plan.Planned)
	}
	r.progress.Store(&RebalanceProgress{rebalance.StartedAt, backlog, r.root.GetTime()})
	if backlog.VolumeCount > 0 || len(clusterMap.ListAwaitedNodes()) > 0 {
		return nil
	}
	return r.root.EditMap(ctx, func(editor mapstore.Editor) error {
		if next := editor.Config; next.Rebalance.StartedAt.Equal(rebalance.StartedAt) {
			next.Rebalance = cluster.Rebalance{}
			editor.PutConfig(next)
		}
		return nil
	})
}
