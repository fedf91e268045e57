package converter

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/control/sweeper"
	"restripe/internal/control/volumeindex"
	"restripe/internal/control/workload"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

func TestJobsAreStoppedOnceBeforeEachStepThatNeedsIt(t *testing.T) {
	restartSource := func(state *volumemeta.VolumeState, clusterMap *cluster.Map) {
		node := clusterMap.Nodes[state.Shards[0].Node]
		node.Epoch++
		clusterMap.Nodes[node.ID] = node
	}
	for name, test := range map[string]struct {
		change           func(*volumemeta.VolumeState, *cluster.Map)
		action           planner.Action
		expectCollection bool
	}{
		"punch": {func(state *volumemeta.VolumeState, _ *cluster.Map) {
			state.HasFreedRows = true
		}, planner.Punch, true},
		"deletion": {func(state *volumemeta.VolumeState, _ *cluster.Map) {
			state.HasFreedRows, state.Usage = true, volumemeta.Usage{}
		}, planner.Delete, true},
		"pause": {func(_ *volumemeta.VolumeState, clusterMap *cluster.Map) {
			clusterMap.Wave.State = cluster.WavePaused
		}, planner.Wait, true},
		"audit that trims nothing": {restartSource, planner.Audit, false},
	} {
		t.Run(name, func(t *testing.T) {
			state, environment := controltest.NewCappedSplit(t)
			steps := controltest.RunStepsUntil(t, state, environment, planner.Begin)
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
	state := &volumemeta.VolumeState{HasFreedRows: true}
	state.Operation = &volumemeta.Operation{}
	step, _ := newTestWorkers().selectStepLocked(state, planner.Step{Action: planner.Audit}, &cluster.Map{})
	require.True(t, isCollection(step))
}

// No worker ever ends, as on a very slow disk.
func TestWorkersOnASlowNodeBlockNoOtherRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeCount = 40
		index := newTestView(2*controltest.RackCount*controltest.CohortCount, volumeCount)
		index.Environment.Map.Settings.TabletCount = 100
		// The first half of the volumes have the nodes of one volume of cohort 0, and the others those of one of cohort
		// 1.
		slowShards, otherShards := index.Entries[0].State.Shards, index.Entries[1].State.Shards
		for id, entry := range index.Entries {
			entry.State.Shards = otherShards
			if id < volumeCount/2 {
				entry.State.Shards = slowShards
			}
		}
		environment := index.Environment
		lost := []cluster.Node{environment.Map.Nodes[slowShards[0].Node], environment.Map.Nodes[otherShards[0].Node]}
		lost[0].State, lost[1].State = cluster.NodeLost, cluster.NodeLost
		environment.Map = environment.Map.ApplyDelta(cluster.Delta{Version: 2, Nodes: lost})
		index.UpdateDecisions(environment, nil)

		workers, workerLimit := newTestWorkers(), workload.GetEqualWorkerLimit(environment.Map, qos.ClassRepair)
		addWorkers := func() (slowCount, otherCount int) {
			workers.addWorkers(index, func(id shard.VolumeID, added *worker) {
				added.state = index.Entries[id].State
				if id < volumeCount/2 {
					slowCount++
				} else {
					otherCount++
				}
			})
			return slowCount, otherCount
		}
		for _, expectedCounts := range [][2]int{{workerLimit, 0}, {0, workerLimit}, {0, 0}} {
			slowCount, otherCount := addWorkers()
			require.Equal(t, expectedCounts, [2]int{slowCount, otherCount})
			slowCount, otherCount = addWorkers()
			require.Zero(t, slowCount+otherCount, "new workers count towards the limit")
			time.Sleep(10 * time.Second)
		}
	})
}

func TestOnlyAnOverdueScrubStartsBesideARepairWorker(t *testing.T) {
	index := newTestView(2*controltest.RackCount*controltest.CohortCount, 3)
	environment := index.Environment
	environment.Map.Settings.TabletCount = 4
	interval := environment.Map.Settings.ScrubInterval
	index.Entries[1].State.Verified.Time = environment.Now.Add(-interval / 10)
	environment.Now = environment.Now.Add(interval / 100 * 95)
	index.UpdateDecisions(environment, nil)
	workers := newTestWorkers()
	workers.running[2] = &worker{workerPool: workerPool{class: qos.ClassRepair}}
	var started []shard.VolumeID
	workers.addWorkers(index, func(id shard.VolumeID, _ *worker) { started = append(started, id) })
	require.Equal(t, []shard.VolumeID{1}, started)
}

func TestRepairSharesNoLimiterAndNoWorkersWithAWave(t *testing.T) {
	state, environment := controltest.NewCappedSplit(t)
	slowPools := map[workerPool]bool{selectPool(planner.Step{Action: planner.Punch}, environment.Map): true}
	for _, step := range controltest.RunStepsUntil(t, state, environment, planner.Begin) {
		require.Equal(t, step.Action == planner.Seal, isPaced(step, environment.Map), "the wave's %s", step.Action)
		slowPools[selectPool(step, environment.Map)] = true
	}

	environment = controltest.LoseFirstRack(state, environment)
	steps := controltest.RunStepsUntil(t, state, environment, planner.Commit)
	require.Equal(t, planner.Seal, steps[0].Action)
	// The split would precede the retirement. The wave stays active for other volumes.
	environment.Map.Policies, environment.Map.Wave.Targets = nil, nil
	state.Volume = *steps[len(steps)-1].Next
	for _, step := range append(steps, controltest.RunStepsUntil(t, state, environment, planner.Retire)...) {
		require.False(t, isPaced(step, environment.Map), "the repair's %s", step.Action)
		require.NotContains(t, slowPools, selectPool(step, environment.Map), "the repair's %s", step.Action)
	}
}

func TestRepairCommitsBeforeThePunchBacklog(t *testing.T) {
	state, environment := controltest.NewCappedSplit(t)
	state.HasFreedRows = true
	environment = controltest.LoseFirstRack(state, environment)
	steps := controltest.RunStepsUntil(t, state, environment, planner.Commit)
	commit := steps[len(steps)-1]
	require.Equal(t, qos.ClassRepair, commit.Class)
	state.Volume = *commit.Next
	require.Equal(t, planner.Punch, planner.Decide(state, environment).Action)
}

// newTestView returns a decided view of NewVolumes.
func newTestView(nodeCount, volumeCount int) *volumeindex.View {
	states, environment := controltest.NewVolumes(nodeCount, volumeCount)
	view := volumeindex.NewView(context.Background(), controltest.NewBudget())
	for _, state := range states {
		view.Entries[state.ID] = &volumeindex.Entry{State: state}
	}
	view.UpdateDecisions(environment, nil)
	return view
}

func newTestWorkers() *workerTable {
	return newWorkerTable(workload.NewShares(), &volumeindex.BackoffTable{})
}

// newTestConverter has an index only for its backoffs, unless term has a leader.
func newTestConverter(t *testing.T, term *controltest.Term) *Converter {
	return New(Dependencies{
		Leader: term.Leader, Cluster: term.Cluster, Storage: term.Storage, Lineage: term.Lineage,
		Logger: slog.Default(),
		Limits: NewProcessLimits(controltest.NewBudget(), 1), Shares: workload.NewShares(),
		Index:     volumeindex.New(t.Context(), term.Leader, term.Cluster, controltest.NewBudget()),
		Deletions: sweeper.NewDeletionTracker(newSweeperDependencies(term)),
	})
}

func newSweeperDependencies(term *controltest.Term) sweeper.Dependencies {
	return sweeper.Dependencies{
		Leader: term.Leader, Cluster: term.Cluster, Storage: term.Storage, Lineage: term.Lineage,
		Budget: controltest.NewBudget(),
	}
}

// newTestRunner returns a runner without a volume.
func newTestRunner(t *testing.T, term *controltest.Term) *stepRunner {
	return newTestConverter(t, term).newStepRunner(volumemeta.VolumeState{}, planner.Environment{}, planner.Step{})
}

func TestMostEndangeredVolumesAreRepairedFirst(t *testing.T) {
	index := newTestView(3*controltest.RackCount, 100)
	index.UpdateDecisions(controltest.NewRackEnvironment(controltest.NewRackEnvironment(index.Environment, "0",
		cluster.NodeLost), "1", cluster.NodeLost), nil)
	var tolerances []int
	for _, entry := range listRunnable(index) {
		require.Equal(t, qos.ClassRepair, entry.Step.Class)
		tolerances = append(tolerances, entry.GetFaultTolerance())
	}
	require.Equal(t, []int{1, 2}, slices.Compact(tolerances))
}

// Each pass visits all volumes, so their product is the scheduler's cost.
func TestPassesOfAWaveDoNotGrowWithItsVolumes(t *testing.T) {
	countPasses := func(volumeCount int, change func(*cluster.Node)) (passCount int) {
		view := newTestView(2*controltest.RackCount*controltest.CohortCount, volumeCount)
		environment := view.Environment
		changed := environment.Map.Nodes[view.Entries[0].State.Shards[0].Node]
		change(&changed)
		environment.Map = environment.Map.ApplyDelta(cluster.Delta{Version: 2, Nodes: []cluster.Node{changed}})
		environment.Map.Settings.TabletCount = 1
		environment.Map.Settings.DefaultProfile.DataCount = 6
		view.UpdateDecisions(environment, nil)
		workers := newTestWorkers()
		var running []shard.VolumeID
		isPassDue := true
		for range 100 {
			if isPassDue {
				passCount++
				workers.addWorkers(view, func(id shard.VolumeID, added *worker) {
					if added.class == qos.ClassConversion {
						running = append(running, id)
					}
				})
			}
			require.GreaterOrEqual(t, len(running), 48, "three quarters of the workers")
			require.Equal(t, 64, workers.countWorkers(qos.ClassConversion), "the wave is not in its tail")
			isPassDue, running = workers.removeWorker(running[0]), running[1:]
		}
		return passCount
	}
	keepNode := func(*cluster.Node) {}
	require.Equal(t, 100, countPasses(200, keepNode))
	require.Equal(t, 20, countPasses(1024, keepNode))
	require.Equal(t, 10, countPasses(2304, keepNode))
	require.Equal(t, 100, countPasses(1024, func(node *cluster.Node) { node.State = cluster.NodeLost }), "in a repair")
}

// F534: a row is freed before each decision.
func TestConstantDeletionsStarveNeitherAConversionNorItsPunches(t *testing.T) {
	state, environment := controltest.NewCappedSplit(t)
	state.Volume, state.HasFreedRows = *planner.Decide(state, environment).Next, true
	environment.Map.Settings.TabletCount = 1
	workers := newTestWorkers()
	var actions []planner.Action
	for passCount := 0; passCount < 20 && !slices.Contains(actions, planner.Commit); passCount++ {
		view := volumeindex.NewView(t.Context(), controltest.NewBudget())
		view.Entries[state.ID] = &volumeindex.Entry{State: state}
		view.UpdateDecisions(environment, nil)
		var running *worker
		workers.addWorkers(view, func(_ shard.VolumeID, added *worker) { running = added })
		require.NotNil(t, running)
		for len(actions) < 20 && !slices.Contains(actions, planner.Commit) {
			decided := running.selectState(state, environment)
			step, pool, _ := workers.decideStep(&decided, environment)
			if !running.acceptsPool(pool) {
				break
			}
			workers.beginStep(running, decided, step, environment.Map, nil)
			running.defersPunch, actions = step.Action == planner.Punch, append(actions, step.Action)
			if step.Action == planner.Build {
				progress := volumemeta.BuildProgress{IsComplete: !isCollection(step)}
				state.Volume = *planner.ApplyBuild(&state.Volume, nil, progress)
				workers.recordStoppedBuild(state.ID)
			} else if step.Next != nil {
				state.Volume = *step.Next
			}
		}
		workers.removeWorker(state.ID)
	}
	require.Equal(t, []planner.Action{
		planner.Punch, planner.Begin, planner.Build, planner.Punch, planner.Build, planner.Punch, planner.Commit,
	}, actions, "the first Build only collects jobs")
}

func TestPunchIsNotDeferredForAStepWithoutAWorker(t *testing.T) {
	state, environment := controltest.NewCappedSplit(t)
	state.Volume, state.HasFreedRows = *planner.Decide(state, environment).Next, true
	environment.Map.Settings.TabletCount = 1
	view, workers := volumeindex.NewView(t.Context(), controltest.NewBudget()), newTestWorkers()
	view.Entries[state.ID] = &volumeindex.Entry{State: state}
	view.UpdateDecisions(environment, nil)
	for index := range workload.GetEqualWorkerLimit(environment.Map, qos.ClassConversion) {
		workers.running[state.ID+1+shard.VolumeID(index)] = &worker{
			workerPool: workerPool{class: qos.ClassConversion}, startedAt: time.Now(),
		}
	}
	workers.deferredPunches[state.ID] = true
	for range 2 {
		workers.addWorkers(view, func(shard.VolumeID, *worker) {})
	}
	require.Contains(t, workers.running, state.ID)
	require.True(t, workers.running[state.ID].isPunch)
}

// F534: such a step was repeated at once, without a log or a reason in the status.
func TestRefusalOfAStorageNodeIsAFailure(t *testing.T) {
	for _, kind := range []errkind.Kind{errkind.NotFound, errkind.Conflict} {
		require.True(t, isStaleDecision(kind.Errorf("the record has changed")))
		require.False(t, isStaleDecision(volumeindex.MarkStorageError(kind.Errorf("the node refuses"))))
	}
	require.True(t, isStaleDecision(volumeindex.MarkStorageError(context.Canceled)))
}
