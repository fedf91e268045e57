package controller

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestPacedStepFollowsTheLatestMap(t *testing.T) {
	index := newTestView(3*rackCount, 1)
	state, healthy := index.entries[0].state, index.environment
	degraded := newRackEnvironment(healthy, healthy.Map.Nodes[state.Shards[0].Node].Rack, cluster.NodeLost)
	runner := &stepRunner{state: state, environment: degraded, step: planner.Decide(state, degraded)}
	target, draining := runner.step.Next.Operation.Pending[0].Node, degraded
	draining.Map = degraded.Map.PreviewNodes([]topology.NodeID{target}, cluster.NewDrainChange(false))

	require.True(t, runner.refreshStep(draining))
	require.NotEqual(t, target, runner.step.Next.Operation.Pending[0].Node)
	require.False(t, runner.refreshStep(healthy), "the lost node has returned")
}

// newCappedSplit returns an open volume, and an environment in which a capped wave splits it.
func newCappedSplit(t *testing.T) (metadata.VolumeState, planner.Environment) {
	states, environment := newTestVolumes(2*rackCount*cohortCount, 1)
	state := states[0]
	state.IsSealed = false
	environment.Map.Settings.ConversionCap, environment.Map.Settings.RepairCap = 0.1, 0.3
	config, err := reconfig.PlanWave(environment.Map, cluster.WaveRequest{Profile: erasure.Profile{DataCount: 6, ParityCount: 3}, Cohorts: []string{"0"}}, environment.Now)
	require.NoError(t, err)
	environment.Map.Config = config
	return state, environment
}

// runStepsUntil applies the volume's steps, and returns them up to the first one of lastAction.
func runStepsUntil(t *testing.T, state metadata.VolumeState, environment planner.Environment, lastAction planner.Action) (steps []planner.Step) {
	for {
		step := planner.Decide(state, environment)
		steps = append(steps, step)
		switch step.Action {
		case lastAction:
			return steps
		case planner.Build:
			state.Volume = *planner.ApplyBuild(&state.Volume, nil, metadata.BuildProgress{IsComplete: true})
		default:
			require.NotNil(t, step.Next, "step %d is %s, expected %s first", len(steps), step.Action, lastAction)
			state.Volume = *step.Next
		}
	}
}

func loseFirstRack(state metadata.VolumeState, environment planner.Environment) planner.Environment {
	return newRackEnvironment(environment, environment.Map.Nodes[state.Shards[0].Node].Rack, cluster.NodeLost)
}

func TestRepairSharesNoLimiterAndNoWorkersWithAWave(t *testing.T) {
	state, environment := newCappedSplit(t)
	slowPools := map[workerPool]bool{selectPool(planner.Step{Action: planner.Punch}, environment.Map): true}
	for _, step := range runStepsUntil(t, state, environment, planner.Begin) {
		require.Equal(t, step.Action == planner.Seal, isPaced(step, environment.Map), "the wave's %s", step.Action)
		slowPools[selectPool(step, environment.Map)] = true
	}

	environment = loseFirstRack(state, environment)
	steps := runStepsUntil(t, state, environment, planner.Commit)
	require.Equal(t, planner.Seal, steps[0].Action)
	// The split would precede the retirement. The wave stays active for other volumes.
	environment.Map.Policies, environment.Map.Wave.Targets = nil, nil
	state.Volume = *steps[len(steps)-1].Next
	for _, step := range append(steps, runStepsUntil(t, state, environment, planner.Retire)...) {
		require.False(t, isPaced(step, environment.Map), "the repair's %s", step.Action)
		require.NotContains(t, slowPools, selectPool(step, environment.Map), "the repair's %s", step.Action)
	}
}

func TestRepairCommitsBeforeThePunchBacklog(t *testing.T) {
	state, environment := newCappedSplit(t)
	state.HasFreedRows = true
	environment = loseFirstRack(state, environment)
	steps := runStepsUntil(t, state, environment, planner.Commit)
	commit := steps[len(steps)-1]
	require.Equal(t, qos.ClassRepair, commit.Class)
	state.Volume = *commit.Next
	require.Equal(t, planner.Punch, planner.Decide(state, environment).Action)
}

// newTestView returns a decided view of newTestVolumes.
func newTestView(nodeCount, volumeCount int) *indexView {
	states, environment := newTestVolumes(nodeCount, volumeCount)
	view := newIndexView(context.Background(), newTestBudget())
	for _, state := range states {
		view.entries[state.ID] = &indexEntry{state: state}
	}
	view.updateDecisions(environment, nil)
	return view
}

func newTestWorkers() *workerTable { return newWorkerTable(newWorkShares(), &backoffTable{}) }

// newTestConverter has an index only for its backoffs, unless term has a leader.
func newTestConverter(t *testing.T, term *testTerm) *volumeConverter {
	return newVolumeConverter(converterDependencies{
		leader: term.leader, cluster: term.cluster, storage: term.storage, lineage: term.lineage, logger: slog.Default(),
		limits: newProcessLimits(newTestBudget(), 1), shares: newWorkShares(),
		index:     newVolumeIndex(t.Context(), term.leader, term.cluster, newTestBudget()),
		deletions: newDeletionTracker(newSweeperDependencies(term)),
	})
}

func newSweeperDependencies(term *testTerm) sweeperDependencies {
	return sweeperDependencies{
		leader: term.leader, cluster: term.cluster, storage: term.storage, lineage: term.lineage, budget: newTestBudget(),
	}
}

// newTestRunner returns a runner without a volume.
func newTestRunner(t *testing.T, term *testTerm) *stepRunner {
	return newTestConverter(t, term).newStepRunner(metadata.VolumeState{}, planner.Environment{}, planner.Step{})
}
func TestMostEndangeredVolumesAreRepairedFirst(t *testing.T) {
	index := newTestView(3*rackCount, 100)
	index.updateDecisions(newRackEnvironment(newRackEnvironment(index.environment, "0", cluster.NodeLost), "1", cluster.NodeLost), nil)
	var tolerances []int
	for _, entry := range listRunnable(index) {
		require.Equal(t, qos.ClassRepair, entry.step.Class)
		tolerances = append(tolerances, entry.getFaultTolerance())
	}
	require.Equal(t, []int{1, 2}, slices.Compact(tolerances))
}
