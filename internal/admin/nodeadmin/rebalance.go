package nodeadmin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/control/converter"
	"restripe/internal/control/coordinator"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
)

// planIdleFactor is the interval between the plans of a wait, in multiples of their duration. Each visits every volume.
const planIdleFactor = 10

// RebalanceReport holds the moves that would even out the nodes of some cohorts.
type RebalanceReport struct {
	IsRunning bool `json:"running"`
	// MovingCount volumes are being copied. Planned and PlannedBytes are those that have yet to begin.
	MovingCount  int             `json:"moving_volume_count"`
	Planned      Backlog         `json:"planned"`
	PlannedBytes int64           `json:"planned_bytes"`
	Nodes        []RebalanceNode `json:"nodes"`
}

// RebalanceNode has the bytes on a node now, after the moves, and in proportion to its capacity.
type RebalanceNode struct {
	Name         string `json:"name"`
	Cohort       string `json:"cohort"`
	StoredBytes  int64  `json:"stored_bytes"`
	PlannedBytes int64  `json:"planned_bytes"`
	TargetBytes  int64  `json:"target_bytes"`
}

// PlanRebalance changes nothing. Empty cohorts select those of the running rebalance, or else all.
func (client *Client) PlanRebalance(ctx context.Context, cohorts []string) (*RebalanceReport, error) {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	if err := clusterMap.ValidateCohorts(cohorts); err != nil {
		return nil, err
	}
	if len(cohorts) == 0 && clusterMap.Rebalance.IsRunning() {
		cohorts = clusterMap.Rebalance.Cohorts
	}
	usage, err := reporting.CollectNodeUsage(ctx, client.Cluster, clusterMap)
	if err != nil {
		return nil, err
	}
	plan, err := converter.RunRebalancePass(ctx, client.Cluster, clusterMap, cohorts, usage, 0)
	report := &RebalanceReport{
		IsRunning: clusterMap.Rebalance.IsRunning(), MovingCount: usage.Moves.VolumeCount,
		Planned: newBacklog(plan.Planned), PlannedBytes: plan.PlannedBytes,
	}
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		if load, exists := plan.Balance[node.ID]; exists {
			report.Nodes = append(report.Nodes, RebalanceNode{
				node.Name, node.Cohort, usage.Nodes[node.ID].StoredBytes, load.StoredBytes, load.TargetBytes,
			})
		}
	}
	return report, err
}

// StartRebalance starts or resumes a rebalance of cohorts, or of all if that is empty. They join one that is running.
func (client *Client) StartRebalance(ctx context.Context, cohorts []string) error {
	_, err := adminconn.CallRoot(ctx, client.Conn, coordinator.SetRebalance,
		coordinator.RebalanceRequest{IsRunning: true, Cohorts: cohorts})
	return err
}

// StopRebalance discards the copies in progress in cohorts, or in all if that is empty. What has moved stays where it is.
func (client *Client) StopRebalance(ctx context.Context, cohorts []string) error {
	_, err := adminconn.CallRoot(ctx, client.Conn, coordinator.SetRebalance,
		coordinator.RebalanceRequest{Cohorts: cohorts})
	return err
}

// WaitForRebalance returns once the rebalance of cohorts, or of all if that is empty, has finished, and fails if it is
// stopped or blocked.
func (client *Client) WaitForRebalance(ctx context.Context, cohorts []string, onProgress func(pending string)) error {
	var blockage adminconn.BlockageTimer
	var remainder rebalanceRemainder
	var nextPlanAt time.Time
	return client.WaitUntil(ctx, func() (string, error) {
		clusterMap, err := client.Cluster.SyncMap(ctx)
		if err != nil {
			return "", err
		}
		if clusterMap.Rebalance.IsStopped {
			return "", errkind.Conflict.Errorf("the rebalance has been stopped")
		}
		if len(cohorts) == 0 {
			cohorts = slices.Sorted(maps.Keys(clusterMap.CountCohortNodes()))
		}
		if !clusterMap.Rebalance.IsRunning() || !slices.ContainsFunc(cohorts, clusterMap.Rebalance.HasCohort) {
			if unselected := slices.DeleteFunc(slices.Clone(cohorts), clusterMap.Rebalance.HasCohort); len(unselected) > 0 {
				return "", client.checkCohortsEven(ctx, clusterMap, unselected)
			}
			return "", nil
		}
		progress, err := adminconn.CallRoot(ctx, client.Conn, coordinator.GetRebalanceProgress, metadata.Empty{})
		if err != nil || !progress.StartedAt.Equal(clusterMap.Rebalance.StartedAt) {
			return "the moves are being planned", err
		}
		// The root's backlog covers all cohorts of the rebalance. It says nothing of cohorts without a volume in it.
		hasOtherCohort := hasOtherRebalanceCohort(clusterMap, cohorts)
		isBlocked := blockage.AddObservation(progress.Backlog.IsBlocked() && (!hasOtherCohort || remainder.hasVolumes()),
			progress.ObservedAt) > adminconn.BlockedTimeout
		if startedAt := time.Now(); hasOtherCohort && (isBlocked || startedAt.After(nextPlanAt)) {
			if remainder, err = client.getRebalanceRemainder(ctx, clusterMap, cohorts); err != nil {
				return "", err
			}
			if !remainder.hasVolumes() && !remainder.awaitsNode {
				return "", nil
			}
			isBlocked = isBlocked && remainder.hasVolumes()
			nextPlanAt = time.Now().Add(planIdleFactor * time.Since(startedAt))
		}
		backlog := progress.Backlog
		if hasOtherCohort && !remainder.hasVolumes() {
			backlog = reporting.Backlog{}
		}
		pending := describeRebalance(backlog, listAwaitedCohortNodes(clusterMap, cohorts))
		if isBlocked {
			return "", errors.New("the rebalance is blocked: " + pending)
		}
		onProgress(pending)
		return pending, nil
	})
}

// hasOtherRebalanceCohort reports whether the latest rebalance has a cohort that cohorts lacks.
func hasOtherRebalanceCohort(clusterMap *cluster.Map, cohorts []string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(clusterMap.CountCohortNodes())), func(cohort string) bool {
		return clusterMap.Rebalance.HasCohort(cohort) && !slices.Contains(cohorts, cohort)
	})
}

func listAwaitedCohortNodes(clusterMap *cluster.Map, cohorts []string) []cluster.Node {
	return clusterMap.ListNodes(func(node cluster.Node) bool {
		return slices.Contains(cohorts, node.Cohort) && node.IsAwaitedByRebalance()
	})
}

// rebalanceRemainder is what keeps the rebalance of some cohorts from finishing, by the criteria of the root.
type rebalanceRemainder struct {
	// awaitsNode means that the plan omits a node, whose moves are therefore unknown.
	awaitsNode, hasPlannedMove, hasRunningMove bool
}

func (remainder rebalanceRemainder) hasVolumes() bool {
	return remainder.hasPlannedMove || remainder.hasRunningMove
}

func (client *Client) getRebalanceRemainder(
	ctx context.Context, clusterMap *cluster.Map, cohorts []string,
) (rebalanceRemainder, error) {
	plan, err := client.PlanRebalance(ctx, cohorts)
	if err != nil {
		return rebalanceRemainder{}, err
	}
	// The plan omits the moves that have begun, so they are counted after it. Moves covers all cohorts.
	usage, err := reporting.CollectNodeUsage(ctx, client.Cluster, clusterMap)
	if err != nil {
		return rebalanceRemainder{}, err
	}
	changingNodes := clusterMap.ListNodes(func(node cluster.Node) bool {
		return slices.Contains(cohorts, node.Cohort) && clusterMap.Rebalance.HasCohort(node.Cohort) &&
			usage.Nodes[node.ID].PlannedBytes != usage.Nodes[node.ID].StoredBytes
	})
	// The plan may have seen a later map than clusterMap, in which a node has left service.
	awaitedNodes := slices.Concat(listAwaitedCohortNodes(clusterMap, cohorts),
		listAwaitedCohortNodes(client.Cluster.GetMap(), cohorts))
	return rebalanceRemainder{
		awaitsNode: len(awaitedNodes) > 0, hasPlannedMove: plan.Planned.VolumeCount > 0,
		hasRunningMove: usage.Moves.VolumeCount > 0 && len(changingNodes) > 0,
	}, nil
}

// checkCohortsEven fails if work remains in cohorts, which the latest rebalance lacks. The map does not record whether
// their own was stopped, or had finished before that of other cohorts began.
func (client *Client) checkCohortsEven(ctx context.Context, clusterMap *cluster.Map, cohorts []string) error {
	remainder, err := client.getRebalanceRemainder(ctx, clusterMap, cohorts)
	if err != nil {
		return err
	}
	if remainder.hasVolumes() || remainder.awaitsNode {
		return errkind.Conflict.Errorf("the rebalance of cohort %s has been stopped", describe.JoinNames(cohorts))
	}
	return nil
}

func describeRebalance(backlog reporting.Backlog, awaited []cluster.Node) string {
	description := describe.FormatBacklog(backlog, "a move")
	if len(awaited) > 0 {
		description += fmt.Sprintf("; node %s is down or in maintenance", awaited[0].Name)
	}
	return description
}
