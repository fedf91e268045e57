package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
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

// SetRebalance starts the rebalance of some cohorts, or stops it and discards their copies in progress.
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

// RebalanceRequest adds cohorts to the rebalance that is running, or removes them from it.
type RebalanceRequest struct {
	IsRunning bool
	// Cohorts is empty to select all of them.
	Cohorts []string
}

func setRebalance(editor mapstore.Editor, request RebalanceRequest) error {
	next := editor.Config
	if request.IsRunning {
		next.Rebalance = addRebalanceCohorts(next.Rebalance, request.Cohorts, editor.Transaction.GetTime())
	} else {
		next.Rebalance = removeRebalanceCohorts(editor.Map, request.Cohorts)
	}
	editor.PutConfig(next)
	return editor.ValidateCohorts(request.Cohorts)
}

// addRebalanceCohorts takes an empty cohorts for all of them.
func addRebalanceCohorts(current cluster.Rebalance, cohorts []string, now time.Time) cluster.Rebalance {
	switch {
	case !current.IsRunning() || len(cohorts) == 0:
	case len(current.Cohorts) == 0:
		cohorts = nil
	default:
		cohorts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Cohorts, cohorts))))
	}
	return cluster.Rebalance{StartedAt: now, Cohorts: cohorts}
}

// removeRebalanceCohorts takes an empty cohorts for all of them.
func removeRebalanceCohorts(clusterMap *cluster.Map, cohorts []string) cluster.Rebalance {
	next := clusterMap.Rebalance
	if !next.IsRunning() {
		return next
	}
	next.Cohorts = slices.DeleteFunc(slices.Sorted(maps.Keys(clusterMap.CountCohortNodes())), func(cohort string) bool {
		return !clusterMap.Rebalance.HasCohort(cohort) || len(cohorts) == 0 || slices.Contains(cohorts, cohort)
	})
	if len(next.Cohorts) == 0 {
		return cluster.Rebalance{IsStopped: true}
	}
	return next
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
			next.Rebalance.StartedAt = time.Time{}
			editor.PutConfig(next)
		}
		return nil
	})
}
