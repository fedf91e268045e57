// Package converter runs the steps that package planner decides for a tablet's volumes: conversion, repair,
// relocation, audit, punch, scrub and deletion.
//
// A volume has at most one worker. A step does its I/O, then swaps the record by its version, and only then deletes
// the files that the new record omits, so a step that is interrupted anywhere leaves only garbage.
package converter

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fencing"
	"restripe/internal/control/planner"
	"restripe/internal/control/sweeper"
	"restripe/internal/control/verifier"
	"restripe/internal/control/volumeindex"
	"restripe/internal/control/workload"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

const (
	// passIdleFactor is the pause after a pass, in multiples of its duration, from minPassPause to maxPassPause.
	passIdleFactor = 4
	minPassPause   = 4 * time.Millisecond
	maxPassPause   = 100 * time.Millisecond
	// scrubIdleFactor is the pause after a batch of a periodic scrub, in multiples of its duration.
	scrubIdleFactor = 9
)

// Dependencies are the components that the steps of volumes use.
type Dependencies struct {
	Leader    *tablet.Leader
	Cluster   *mapclient.Client
	Storage   *shardclient.Client
	Lineage   *fencing.Keeper
	Logger    *slog.Logger
	Limits    *ProcessLimits
	Index     *volumeindex.Index
	Shares    *workload.Shares
	Deletions *sweeper.DeletionTracker
	Verifier  *verifier.Verifier
	// OnDamagedRows follows a Decode step that has queued packed rows for a move.
	OnDamagedRows func()
}

// Converter schedules and runs the steps of one tablet's volumes for one term of leadership.
type Converter struct {
	*Dependencies
	workers *workerTable
	turns   *turnQueue
}

// New returns a converter without workers.
func New(dependencies Dependencies) *Converter {
	return &Converter{
		Dependencies: &dependencies, turns: newTurnQueue(dependencies.Limits.budget),
		workers: newWorkerTable(dependencies.Shares, &dependencies.Index.Backoffs),
	}
}

func (converter *Converter) newStepRunner(
	state volumemeta.VolumeState, environment planner.Environment, step planner.Step,
) *stepRunner {
	return &stepRunner{
		Dependencies: converter.Dependencies, workers: converter.workers,
		state: state, environment: environment, step: step,
	}
}

// CountConvertingVolumes returns, by cohort, the number of volumes with a conversion step in flight.
func (converter *Converter) CountConvertingVolumes(view *volumeindex.View, clusterMap *cluster.Map) map[string]int {
	return converter.workers.countConvertingVolumes(view, clusterMap)
}

// CancelStepsOnShards interrupts the running steps of the volumes that have a shard for which isSelected holds.
func (converter *Converter) CancelStepsOnShards(isSelected func(volumemeta.Shard) bool) {
	converter.workers.cancelSteps(isSelected)
}

// GetStepState reports whether a step is running or postponed, and whether one has failed.
func (converter *Converter) GetStepState() (hasSteps, hasFailures bool) {
	hasWorkers := converter.workers.hasWorkers()
	postponedCount, failedCount := converter.Index.Backoffs.CountVolumes()
	return hasWorkers || postponedCount > 0, failedCount > 0
}

// Run starts workers until ctx ends, and then waits for them.
func (converter *Converter) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	startWorker := func(id shard.VolumeID, added *worker) {
		tasks.Go(func() { converter.runWorker(ctx, id, added) })
	}
	for ctx.Err() == nil {
		clusterMap, mapChanged := converter.Cluster.WatchMap()
		converter.workers.interruptStaleSteps(converter.Index.GetEnvironment(clusterMap))
		startedAt := time.Now()
		err := converter.Index.RunPass(func(view *volumeindex.View) { converter.workers.addWorkers(view, startWorker) })
		if err != nil && ctx.Err() == nil {
			converter.Logger.Warn("failed to schedule volumes", "error", err)
		}
		_ = clock.Sleep(ctx, min(max(passIdleFactor*time.Since(startedAt), minPassPause), maxPassPause))
		select {
		case <-ctx.Done():
		case <-mapChanged:
		case <-converter.Index.GetPassRequests():
		case <-time.After(volumeindex.MaxPassInterval):
		}
	}
}

// runWorker runs a volume's steps until it needs none, or one that belongs to another pool.
func (converter *Converter) runWorker(ctx context.Context, id shard.VolumeID, running *worker) {
	var idleTime time.Duration
	var err error
	var stepStartedAt time.Time
	for more := true; more && err == nil && idleTime == 0; {
		stepStartedAt = time.Now()
		more, idleTime, err = converter.runNextStep(ctx, id, running)
	}
	if isStaleDecision(err) {
		err = nil
	}
	// The backoff precedes the worker's removal, so no pass finds the volume with neither.
	if err != nil {
		converter.Index.RecordFailure(id, running.step, err, time.Since(stepStartedAt))
		converter.Logger.Warn("volume step failed", "volume", id, "action", running.step.Action, "error", err)
	} else {
		converter.Index.RecordSuccess(id, idleTime)
	}
	isPassDue := converter.workers.removeWorker(id)
	converter.Index.MarkChanged(id)
	if isPassDue {
		converter.Index.RequestPass()
	}
}

// isStaleDecision reports whether err only means that the record or the map has changed since the step was decided. The
// answer of a storage node never does, because the next step would get it again.
func isStaleDecision(err error) bool {
	return errors.Is(err, context.Canceled) ||
		!volumeindex.IsStorageError(err) && (errors.Is(err, errkind.NotFound) || errors.Is(err, errkind.Conflict))
}

// readVolumeState asks no quorum. Only a former leader can find a stale state, and each step commits or confirms a read
// before it changes a shard.
func readVolumeState(leader *tablet.Leader, id shard.VolumeID) (volumemeta.VolumeState, error) {
	return tablet.ViewUnconfirmed(leader, func(reader tablet.Reader) (volumemeta.VolumeState, error) {
		return volumemeta.ReadVolumeState(reader, id)
	})
}

// runNextStep runs a step only if it was decided after its turn. A worker that has no further step takes none.
func (converter *Converter) runNextStep(
	ctx context.Context, id shard.VolumeID, running *worker,
) (more bool, idleTime time.Duration, err error) {
	turn := running.requiredTurn
	if turn != noTurn {
		if err := converter.turns.waitForTurn(ctx, running.class, turn); err != nil {
			return false, 0, err
		}
	}
	state, err := readVolumeState(converter.Leader, id)
	if err != nil {
		return false, 0, err
	}
	environment := converter.Index.GetVolumeEnvironment(id)
	state = running.selectState(state, environment)
	step, pool, mayHaveJobs := converter.workers.decideStep(&state, environment)
	if step.Action == planner.Wait || !running.acceptsPool(pool) || converter.workers.mustYield(step) {
		return false, 0, nil
	}
	if getTurnSize(step.Action) > turn {
		running.requiredTurn = getTurnSize(step.Action)
		return true, 0, nil
	}
	running.requiredTurn = noTurn
	stepCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	runner := converter.newStepRunner(state, environment, step)
	runner.mayHaveJobs = mayHaveJobs
	runner.followsBegin = converter.workers.beginStep(running, state, step, environment.Map, cancel)
	converter.workers.interruptStaleSteps(converter.Index.GetEnvironment(converter.Cluster.GetMap()))
	if waitForTurn := converter.selectPacer(step, environment.Map); waitForTurn != nil {
		if err := waitForTurn(stepCtx); err != nil || !runner.refreshStep(converter.Index.GetVolumeEnvironment(id)) {
			return true, 0, err
		}
	}
	err = runner.runStep(ctx, stepCtx)
	running.defersPunch = err == nil && runner.hasPunchedAllRows
	if err == nil && !isCollection(step) {
		converter.Index.RecordProgress(id, step.Action)
	}
	if step.Action == planner.Commit && err == nil {
		converter.Limits.selectRamp(step).addVacancy()
	}
	if step.IsPeriodic {
		idleTime = scrubIdleFactor * converter.Leader.GetClock().GetTime().Sub(environment.Now)
	}
	// Many undecodable blocks must not keep a worker from the repairs of other volumes.
	return step.Action != planner.Decode, idleTime, err
}

// refreshStep decides a step again after its pacing, which can outlast a drain, a node's return or a cancellation.
// It reports whether a step of the same action and class is still due.
func (runner *stepRunner) refreshStep(environment planner.Environment) bool {
	if environment.Map == runner.environment.Map {
		return true
	}
	previous := runner.step
	runner.environment, runner.step = environment, planner.Decide(runner.state, environment)
	return runner.step.Action == previous.Action && runner.step.Class == previous.Class
}
