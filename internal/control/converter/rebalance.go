package converter

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/control/volumeindex"
	"restripe/internal/tablet"
)

// PlanRebalance plans the moves of one tablet, and begins some of them.
const PlanRebalance tablet.Method[RebalanceRequest, RebalancePlan] = "controller.PlanRebalance"

// RebalanceRequest continues a pass over the tablets.
type RebalanceRequest struct {
	MapVersion uint64
	Balance    planner.Balance
	// MaxBeginCount is 0 for a dry run, which plans every move. Otherwise planning ends once this many have begun.
	MaxBeginCount int
}

// RebalancePlan is the result of a pass, or of one tablet's part of it.
type RebalancePlan struct {
	// Balance is that after the planned moves. A tablet returns only the loads that it has changed.
	Balance planner.Balance
	// Planned holds the volumes that should move, of which BegunCount have begun in this pass.
	Planned      reporting.Backlog
	BegunCount   int
	PlannedBytes int64
}

// listMovableVolumes puts the largest first, so that the small ones can even out what remains.
func (converter *Converter) listMovableVolumes(
	ctx context.Context, mapVersion uint64,
) (entries []*volumeindex.Entry, movingCount int, err error) {
	err = converter.Index.VisitVolumes(ctx, mapVersion,
		func(entry *volumeindex.Entry, environment planner.Environment) {
			rebalance, operation := environment.Map.Rebalance, entry.State.Operation
			if operation.IsMove() && !planner.IsRebalanceMoveStopped(environment.Map, operation) {
				movingCount++
			} else if !rebalance.IsRunning() || entry.State.CreatedAt.Before(rebalance.StartedAt) {
				entries = append(entries, new(*entry))
			}
		})
	slices.SortFunc(entries, func(a, b *volumeindex.Entry) int {
		return cmp.Or(cmp.Compare(b.State.Usage.LogicalBytes, a.State.Usage.LogicalBytes),
			cmp.Compare(a.State.ID, b.State.ID))
	})
	return entries, movingCount, err
}

// PlanRebalance serves the method of that name.
func (converter *Converter) PlanRebalance(
	ctx context.Context, request RebalanceRequest,
) (plan RebalancePlan, err error) {
	entries, movingCount, err := converter.listMovableVolumes(ctx, request.MapVersion)
	if err != nil {
		return plan, err
	}
	environment := converter.Index.GetEnvironment(converter.Cluster.GetMap())
	rebalancer, isDryRun := planner.NewRebalancer(environment, request.Balance), request.MaxBeginCount == 0
	plan.Balance = rebalancer.ChangedLoads
	maxBeginCount := min(request.MaxBeginCount,
		converter.Shares.GetClassLimit(environment.Map, qos.ClassRepair)-movingCount)
	var runners []*stepRunner
	visitErr := converter.Index.VisitEntries(ctx, entries, func(entry *volumeindex.Entry) {
		if !isDryRun && len(runners) >= maxBeginCount {
			return
		}
		if step, byteCount := rebalancer.PlanMove(entry.State); !step.IsIdle() {
			plan.Planned.AddVolume(entry.State.ID, entry.ExplainWait(step))
			plan.PlannedBytes += byteCount
			if !isDryRun && step.Action == planner.Begin && environment.Map.Rebalance.IsRunning() {
				runners = append(runners, converter.newStepRunner(entry.State, environment, step))
			}
		}
	})
	for _, runner := range runners {
		// A volume that has changed meanwhile is planned again in the next pass.
		if err := runner.runStep(ctx, ctx); err != nil && !errors.Is(err, errkind.Conflict) {
			return plan, err
		}
		plan.BegunCount++
		converter.Index.RequestPass()
	}
	return plan, visitErr
}

// RunRebalancePass asks the tablets in turn, so that each sees the moves of the earlier ones. maxBeginCount is that
// of RebalanceRequest. Any other pass than a dry run takes the tablets in random order, to spread the work.
func RunRebalancePass(
	ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, cohorts []string,
	usage reporting.UsageReport, maxBeginCount int,
) (total RebalancePlan, err error) {
	plannedBytes, ids := map[topology.NodeID]int64{}, clusterMap.ListObjectTablets()
	for id, node := range usage.Nodes {
		plannedBytes[id] = node.PlannedBytes
	}
	if maxBeginCount > 0 {
		rand.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	}
	total.Balance = planner.NewBalance(clusterMap, cohorts, plannedBytes)
	for _, id := range ids {
		if maxBeginCount > 0 && total.BegunCount >= maxBeginCount {
			break
		}
		plan, err := PlanRebalance.Call(ctx, client.Router, id,
			RebalanceRequest{clusterMap.Version, total.Balance, maxBeginCount - total.BegunCount})
		if err != nil {
			return total, err
		}
		maps.Copy(total.Balance, plan.Balance)
		total.Planned.AddBacklog(plan.Planned)
		total.BegunCount, total.PlannedBytes = total.BegunCount+plan.BegunCount, total.PlannedBytes+plan.PlannedBytes
	}
	return total, nil
}
