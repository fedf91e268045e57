package controller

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
	Planned      Backlog
	BegunCount   int
	PlannedBytes int64
}

// listMovableVolumes puts the largest first, so that the small ones can even out what remains.
func (converter *volumeConverter) listMovableVolumes(ctx context.Context, mapVersion uint64) (entries []*indexEntry, movingCount int, err error) {
	err = converter.index.visitVolumes(ctx, mapVersion, func(entry *indexEntry, environment planner.Environment) {
		if rebalance := environment.Map.Rebalance; entry.state.Operation.IsMove() {
			movingCount++
		} else if !rebalance.IsRunning() || entry.state.CreatedAt.Before(rebalance.StartedAt) {
			entries = append(entries, new(*entry))
		}
	})
	slices.SortFunc(entries, func(a, b *indexEntry) int {
		return cmp.Or(cmp.Compare(b.state.Usage.LogicalBytes, a.state.Usage.LogicalBytes), cmp.Compare(a.state.ID, b.state.ID))
	})
	return entries, movingCount, err
}

func (converter *volumeConverter) planRebalance(ctx context.Context, request RebalanceRequest) (plan RebalancePlan, err error) {
	entries, movingCount, err := converter.listMovableVolumes(ctx, request.MapVersion)
	if err != nil {
		return plan, err
	}
	environment := converter.index.getEnvironment(converter.cluster.GetMap())
	rebalancer, isDryRun := planner.NewRebalancer(environment, request.Balance), request.MaxBeginCount == 0
	plan.Balance = rebalancer.ChangedLoads
	maxBeginCount := min(request.MaxBeginCount, converter.shares.getClassLimit(environment.Map, qos.ClassRepair)-movingCount)
	var runners []*stepRunner
	visitErr := converter.index.visitEntries(entries, func(entry *indexEntry) {
		if !isDryRun && len(runners) >= maxBeginCount {
			return
		}
		if step, byteCount := rebalancer.PlanMove(entry.state); !step.IsIdle() {
			plan.Planned.addVolume(entry.state.ID, entry.explainWait(step))
			plan.PlannedBytes += byteCount
			if !isDryRun && step.Action == planner.Begin && environment.Map.Rebalance.IsRunning() {
				runners = append(runners, converter.newStepRunner(entry.state, environment, step))
			}
		}
	})
	for _, runner := range runners {
		// A volume that has changed meanwhile is planned again in the next pass.
		if err := runner.runStep(ctx, ctx); err != nil && !errors.Is(err, errkind.Conflict) {
			return plan, err
		}
		plan.BegunCount++
		converter.index.requestPass()
	}
	return plan, visitErr
}

// RunRebalancePass asks the tablets in turn, so that each sees the moves of the earlier ones. maxBeginCount is that
// of RebalanceRequest. Any other pass than a dry run takes the tablets in random order, to spread the work.
func RunRebalancePass(
	ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, cohorts []string, usage UsageReport, maxBeginCount int,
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
		plan, err := PlanRebalance.Call(ctx, client.Router, id, RebalanceRequest{clusterMap.Version, total.Balance, maxBeginCount - total.BegunCount})
		if err != nil {
			return total, err
		}
		maps.Copy(total.Balance, plan.Balance)
		total.Planned.AddBacklog(plan.Planned)
		total.BegunCount, total.PlannedBytes = total.BegunCount+plan.BegunCount, total.PlannedBytes+plan.PlannedBytes
	}
	return total, nil
}

// explainWait adds to a move that cannot begin the reason why the volume's other work stands still, if it does.
func (entry *indexEntry) explainWait(move planner.Step) planner.Step {
	if move.Action == planner.Wait && !move.IsBlocked && entry.step.Reason != "" && entry.step.Reason != move.Reason {
		move.Reason, move.IsBlocked = move.Reason+": "+entry.step.Reason, entry.step.IsBlocked
	}
	return move
}

// isRepairDue is true for a repair that has not failed. Moves stand still while their tablet has one.
func (entry *indexEntry) isRepairDue() bool {
	return entry.step.Class == qos.ClassRepair && !entry.step.IsMove && entry.step.Reason == ""
}
