package controller

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/metadata"
)

func TestJobsAreStoppedOnceBeforeEachStepThatNeedsIt(t *testing.T) {
	restartSource := func(state *metadata.VolumeState, clusterMap *cluster.Map) {
		node := clusterMap.Nodes[state.Shards[0].Node]
		node.Epoch++
		clusterMap.Nodes[node.ID] = node
	}
	for name, test := range map[string]struct {
		change           func(*metadata.VolumeState, *cluster.Map)
		action           planner.Action
		expectCollection bool
	}{
		"punch": {func(state *metadata.VolumeState, _ *cluster.Map) { state.HasFreedRows = true }, planner.Punch, true},
		"deletion": {func(state *metadata.VolumeState, _ *cluster.Map) {
			state.HasFreedRows, state.Usage = true, metadata.Usage{}
		}, planner.Delete, true},
		"pause":                    {func(_ *metadata.VolumeState, clusterMap *cluster.Map) { clusterMap.Wave.State = cluster.WavePaused }, planner.Wait, true},
		"audit that trims nothing": {restartSource, planner.Audit, false},
	} {
		t.Run(name, func(t *testing.T) {
			state, environment := newCappedSplit(t)
			steps := runStepsUntil(t, state, environment, planner.Begin)
			state.Volume = *steps[len(steps)-1].Next
			building, buildingState := environment, state
			environment.Map = new(*environment.Map)
			environment.Map.Nodes = maps.Clone(environment.Map.Nodes)
			test.change(&state, environment.Map)
			workers := newTestWorkers()
			// Each Build step may leave jobs behind.
			for range 2 {
				step, _, _ := workers.decideStep(&state, environment)
				require.Equal(t, test.expectCollection, isCollection(step))
				workers.recordStoppedBuild(state.ID)
				step, _, mayHaveJobs := workers.decideStep(&state, environment)
				require.Equal(t, test.action, step.Action)
				require.False(t, mayHaveJobs)
				step, _, _ = workers.decideStep(&buildingState, building)
				require.Equal(t, planner.Build, step.Action)
			}
		})
	}
}

// A repair audits restarted nodes before it punches, and that audit trims the freed rows.
func TestAuditThatTrimsFreedRowsRequiresStoppedJobs(t *testing.T) {
	state := &metadata.VolumeState{HasFreedRows: true}
	state.Operation = &metadata.Operation{}
	step, _ := newTestWorkers().selectStepLocked(state, planner.Step{Action: planner.Audit}, &cluster.Map{})
	require.True(t, isCollection(step))
}
