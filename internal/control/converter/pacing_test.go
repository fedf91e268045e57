package converter

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
)

func TestFanOutIntervalFollowsTheAudits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newFanOutPacer()
		measureWait := func() time.Duration {
			startedAt := time.Now()
			require.NoError(t, pacer.waitForTurn(t.Context(), 1))
			return time.Since(startedAt)
		}
		for range 2 {
			require.Zero(t, measureWait())
			require.Equal(t, initialFanOutInterval, measureWait())
			pacer.recordAudit(time.Minute)
			require.Equal(t, maxFanOutInterval, measureWait())
			pacer.recordAudit(2 * time.Millisecond)
			require.Equal(t, 10*time.Millisecond, measureWait())
			time.Sleep(time.Minute)
		}
	})
}

func TestTabletWithTheLongestBacklogHasShorterFanOutIntervals(t *testing.T) {
	clusterMap := controltest.NewRackMap(12, 20, 20, 20, 20, 20)
	for id, node := range clusterMap.Nodes {
		if id <= 10 {
			node.Roles = []config.Role{config.RoleMetadata}
		} else {
			node.Roles = []config.Role{config.RoleStorage}
		}
		clusterMap.Nodes[id] = node
	}
	for _, test := range []struct {
		tabletCount      int
		backlogFraction  float64
		expectedInterval time.Duration
	}{
		{40, 0, maxFanOutInterval},
		{40, 1.0 / 40, maxFanOutInterval},
		{40, 0.3, maxFanOutInterval / 3},
		{40, 1, maxFanOutInterval / maxFanOutSpeedup},
		// The other servers lead nothing, so their steps are not part of the cluster's rate.
		{1, 1, maxFanOutInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			clusterMap.Settings.TabletCount = test.tabletCount
			pacer, speedup := newFanOutPacer(), getFanOutSpeedup(clusterMap, test.backlogFraction)
			require.NoError(t, pacer.waitForTurn(t.Context(), speedup))
			pacer.recordAudit(time.Minute)
			startedAt := time.Now()
			require.NoError(t, pacer.waitForTurn(t.Context(), speedup))
			require.Equal(t, test.expectedInterval, time.Since(startedAt), "%+v", test)
		})
	}
}

func TestRampDelaysOnlyTheBuildsThatReplaceNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ramp, startedAt := newBuildRamp(4), time.Now()
		for range maxVacancyCount + 1 + 10 {
			require.NoError(t, ramp.waitForTurn(t.Context(), 1))
		}
		require.Equal(t, time.Second, time.Since(startedAt))
		for range 100 {
			ramp.addVacancy()
			require.NoError(t, ramp.waitForTurn(t.Context(), 1))
		}
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}

func TestPacedStepFollowsTheLatestMap(t *testing.T) {
	index := newTestView(3*controltest.RackCount, 1)
	state, healthy := index.Entries[0].State, index.Environment
	degraded := controltest.NewRackEnvironment(healthy, healthy.Map.Nodes[state.Shards[0].Node].Rack, cluster.NodeLost)
	runner := &stepRunner{state: state, environment: degraded, step: planner.Decide(state, degraded)}
	target, draining := runner.step.Next.Operation.Pending[0].Node, degraded
	draining.Map = degraded.Map.PreviewNodes([]topology.NodeID{target}, cluster.NewDrainChange(false))

	require.True(t, runner.refreshStep(draining))
	require.NotEqual(t, target, runner.step.Next.Operation.Pending[0].Node)
	require.False(t, runner.refreshStep(healthy), "the lost node has returned")
}

func TestTabletWithTheLongestBacklogHasAFasterRamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ramp, startedAt := newBuildRamp(4), time.Now()
		for range maxVacancyCount + 1 + 10*maxFanOutSpeedup {
			require.NoError(t, ramp.waitForTurn(t.Context(), maxFanOutSpeedup))
		}
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}

type overloadedMeter struct{}

func (overloadedMeter) MeasureDelay(time.Time) time.Duration { return time.Second }

// measureTurns returns the time for which stepCount concurrent steps wait once the budget is at its minimum rate.
func measureTurns(t *testing.T, size turnSize, stepCount int) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTurnQueue(budget.NewControlBudget(1, overloadedMeter{}))
		for range 200 {
			require.NoError(t, queue.waitForTurn(t.Context(), qos.ClassConversion, wholeTurn))
		}
		startedAt := time.Now()
		var steps sync.WaitGroup
		for range stepCount {
			steps.Go(func() { assert.NoError(t, queue.waitForTurn(t.Context(), qos.ClassConversion, size)) })
		}
		steps.Wait()
		duration = time.Since(startedAt)
		// The budget's timer stops.
		time.Sleep(time.Minute)
	})
	return duration
}

func TestStepsThatOnlySwapARecordShareTurns(t *testing.T) {
	const turnCount = 10
	expected := measureTurns(t, wholeTurn, turnCount)
	require.Greater(t, expected, time.Second)
	require.Equal(t, expected, measureTurns(t, sharedTurn, turnCount*maxSharedTurnSteps))
	require.Greater(t, measureTurns(t, sharedTurn, turnCount*maxSharedTurnSteps+1), expected)
}

func TestPauseInterruptsTheStepsThatWaitForAPacer(t *testing.T) {
	for _, action := range []planner.Action{planner.Seal, planner.Begin} {
		t.Run(action.String(), func(t *testing.T) {
			state, environment := controltest.NewCappedSplit(t)
			steps := controltest.RunStepsUntil(t, state, environment, action)
			if len(steps) > 1 {
				state.Volume = *steps[len(steps)-2].Next
			}
			step := planner.Decide(state, environment)
			require.Equal(t, action, step.Action)
			workers, running := newTestWorkers(), &worker{}
			workers.running[state.ID] = running
			stepCtx, cancel := context.WithCancel(t.Context())
			defer cancel()
			workers.beginStep(running, state, step, environment.Map, cancel)

			environment.Map = new(*environment.Map)
			workers.interruptStaleSteps(environment)
			require.NoError(t, stepCtx.Err(), "a step that is still due keeps its position in the queue")

			environment.Map = new(*environment.Map)
			environment.Map.Wave.State = cluster.WavePaused
			workers.interruptStaleSteps(environment)
			require.ErrorIs(t, stepCtx.Err(), context.Canceled)
		})
	}
}
