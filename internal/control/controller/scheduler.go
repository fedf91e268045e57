package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	// idlePassInterval bounds the delay of the steps that only the passing of time makes due.
	idlePassInterval = 2 * time.Second
	// passIdleFactor is the pause after a pass, in multiples of its duration, from minPassPause to maxPassPause.
	passIdleFactor = 4
	minPassPause   = 4 * time.Millisecond
	maxPassPause   = 100 * time.Millisecond
	minBackoff     = 100 * time.Millisecond
	maxBackoff     = 5 * time.Second
	// scrubIdleFactor is the pause after a batch of a periodic scrub, in multiples of its duration.
	scrubIdleFactor = 9
)

// getWorkerLimit returns the number of volumes on which class works at once in one tablet. The nodes queue the
// jobs of builds, so the limit only has to give each node several volumes to choose from.
func getWorkerLimit(clusterMap *cluster.Map, class qos.Class) int {
	switch class {
	case qos.ClassRepair, qos.ClassConversion:
		return min(max(2*len(clusterMap.Nodes)/clusterMap.Settings.TabletCount, 4), 64)
	case qos.ClassScrub:
		return 2
	default:
		return 16
	}
}

// workerPool is a set of workers with one limit. Steps that can hold a worker for long have pools of their own, so that
// the seals, audits and retirements of a repair never wait for them.
type workerPool struct {
	class            qos.Class
	isPunch, isPaced bool
}

// selectPool returns the zero pool for a short step, which any worker may run.
func selectPool(step planner.Step, clusterMap *cluster.Map) workerPool {
	return workerPool{class: step.Class, isPunch: step.Action == planner.Punch, isPaced: isPaced(step, clusterMap)}
}

// worker runs the steps of one volume, one at a time.
type worker struct {
	workerPool
	startedAt time.Time
	// isSalvaging means that the worker began to repair a volume that may have undecodable blocks. Finding those takes long.
	isSalvaging bool
	// cancelStep, if not nil, interrupts the step that is running, which was decided for state in decidedIn.
	cancelStep context.CancelFunc
	state      metadata.VolumeState
	step       planner.Step
	decidedIn  *cluster.Map
}

// backoff postpones a volume until a time. After a failure, a new cluster map ends it early. Without one it
// paces a periodic scrub, and holds back no other class.
type backoff struct {
	until      time.Time
	delay      time.Duration
	mapVersion uint64
	failure    *stepFailure
}

func (delayed backoff) isDue(clusterMap *cluster.Map, class qos.Class) bool {
	if delayed.failure == nil {
		return class != qos.ClassScrub || time.Now().After(delayed.until)
	}
	return delayed.mapVersion != clusterMap.Version || time.Now().After(delayed.until)
}

func (c *controller) runScheduler(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for ctx.Err() == nil {
		clusterMap, mapChanged := c.cluster.WatchMap()
		c.interruptStaleSteps(clusterMap)
		startedAt := time.Now()
		basis := c.publisher.getBasis(clusterMap)
		err := c.pollIndex(nil, func(index *volumeIndex) {
			c.publisher.publishSummary(index, basis)
			c.startWorkers(ctx, index, &workers)
		})
		if err != nil && ctx.Err() == nil {
			c.logger.Warn("failed to schedule volumes", "error", err)
		}
		_ = clock.Sleep(ctx, min(max(passIdleFactor*time.Since(startedAt), minPassPause), maxPassPause))
		select {
		case <-ctx.Done():
		case <-mapChanged:
		case <-c.wakeUp:
		case <-time.After(idlePassInterval):
		}
	}
}

// interruptStaleSteps cancels the steps that may be waiting for a node that has gone down. A build follows the map itself
// once it has its leases, and is cancelled only if its operation ends.
func (c *controller) interruptStaleSteps(clusterMap *cluster.Map) {
	environment := c.getEnvironment(clusterMap)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, running := range c.workers {
		if running.cancelStep == nil || running.decidedIn == clusterMap {
			continue
		}
		hasNodeFailed := slices.ContainsFunc(running.state.ListAllShards(), func(entry metadata.Shard) bool {
			return running.decidedIn.Nodes[entry.Node].GetShardState() == cluster.NodeUp && clusterMap.Nodes[entry.Node].GetShardState() != cluster.NodeUp
		})
		if hasNodeFailed && (running.step.Action != planner.Build || planner.Decide(running.state, environment).Action == planner.Abort) {
			running.cancelStep()
		}
	}
}

// listFailures returns the failure of each volume whose last step has failed.
func (c *controller) listFailures() map[shard.VolumeID]*stepFailure {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failures := map[shard.VolumeID]*stepFailure{}
	for id, delayed := range c.backoffs {
		failures[id] = delayed.failure
	}
	return failures
}

// getVolumeEnvironment returns the present environment of one volume.
func (c *controller) getVolumeEnvironment(id shard.VolumeID) planner.Environment {
	environment := c.getEnvironment(c.cluster.GetMap())
	environment.FailedActions = c.getFailure(id).listYieldingActions()
	return environment
}

// decideWorkerStep is planner.Decide for a volume that has a worker.
func (c *controller) decideWorkerStep(state metadata.VolumeState, environment planner.Environment) planner.Step {
	step := planner.Decide(state, environment)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if running := c.workers[state.ID]; running != nil && running.class == qos.ClassScrub || canStartScrub(c.countPoolWorkersLocked(), environment.Map) {
		return planner.PreferRequestedScrub(state, environment, step)
	}
	return step
}

func (c *controller) countPoolWorkersLocked() map[workerPool]int {
	workerCounts := map[workerPool]int{}
	for _, running := range c.workers {
		workerCounts[running.workerPool]++
	}
	return workerCounts
}

func canStartScrub(workerCounts map[workerPool]int, clusterMap *cluster.Map) bool {
	return workerCounts[workerPool{class: qos.ClassRepair}] == 0 && workerCounts[workerPool{class: qos.ClassScrub}] < getWorkerLimit(clusterMap, qos.ClassScrub)
}

// getFailure returns nil unless the last worker of the volume has failed.
func (c *controller) getFailure(id shard.VolumeID) *stepFailure {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.backoffs[id].failure
}

// recordProgress discards the failure of a volume once an action that had failed has advanced.
func (c *controller) recordProgress(id shard.VolumeID, action planner.Action) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delayed := c.backoffs[id]; delayed.failure != nil && slices.Contains(delayed.failure.actions, action) {
		delete(c.backoffs, id)
		c.index.markChanged(id)
	}
}

// countWorkers returns the number of volumes on which class is working.
func (c *controller) countWorkers(class qos.Class) (workerCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, running := range c.workers {
		if running.class == class {
			workerCount++
		}
	}
	return workerCount
}

// countConvertingVolumes returns, by cohort, the number of volumes with a conversion step in flight.
func (c *controller) countConvertingVolumes(index *volumeIndex, clusterMap *cluster.Map) map[string]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	volumeCounts := map[string]int{}
	for id, running := range c.workers {
		entry := index.entries[id]
		if running.class != qos.ClassConversion || entry == nil {
			continue
		}
		cohorts := map[string]bool{}
		for _, node := range entry.state.ListSlotNodes() {
			cohorts[clusterMap.Nodes[node].Cohort] = true
		}
		for cohort := range cohorts {
			volumeCounts[cohort]++
		}
	}
	return volumeCounts
}

// listRunnable returns the volumes that have a step to run, or may have jobs to stop: by class, the most endangered first, and then those
// with an operation in progress, so that started work finishes first.
func (index *volumeIndex) listRunnable() (runnable []*indexEntry) {
	for _, entry := range index.entries {
		if entry.step.Action != planner.Wait || hasUnfinishedBuild(&entry.state) {
			runnable = append(runnable, entry)
		}
	}
	getStartRank := func(entry *indexEntry) int {
		if entry.state.Operation == nil && entry.state.Suspended == nil {
			return 1
		}
		return 0
	}
	slices.SortFunc(runnable, func(a, b *indexEntry) int {
		return cmp.Or(cmp.Compare(a.step.Class, b.step.Class), cmp.Compare(a.layout.faultTolerance, b.layout.faultTolerance),
			cmp.Compare(getStartRank(a), getStartRank(b)), cmp.Compare(a.state.ID, b.state.ID))
	})
	return runnable
}

func (c *controller) startWorkers(ctx context.Context, index *volumeIndex, workers *sync.WaitGroup) {
	c.addWorkers(index, func(id shard.VolumeID, added *worker) {
		workers.Go(func() { c.runWorker(ctx, id, added) })
	})
}

// addWorkers starts no move during a repair, and only overdue scrubs. Conversions yield to repair on the nodes instead.
func (c *controller) addWorkers(index *volumeIndex, startWorker func(shard.VolumeID, *worker)) {
	runnable, clusterMap := index.listRunnable(), index.environment.Map
	c.recordBacklogs(runnable, clusterMap)
	c.hasDueRepairs.Store(slices.ContainsFunc(runnable, (*indexEntry).isRepairDue))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	workerCounts, salvagingCount := c.countPoolWorkersLocked(), 0
	for _, running := range c.workers {
		if running.isSalvaging {
			salvagingCount++
		}
	}
	congestions := map[workerPool]congestion{}
	for pool := range workerCounts {
		congestions[pool] = c.findCongestionLocked(pool, clusterMap)
	}
	for _, entry := range runnable {
		step := entry.step
		if entry.summary.scrub.VolumeCount > 0 && canStartScrub(workerCounts, clusterMap) {
			environment := index.environment
			environment.FailedActions = c.backoffs[entry.state.ID].failure.listYieldingActions()
			step = planner.PreferRequestedScrub(entry.state, environment, step)
		}
		step, pool := c.selectStepLocked(&entry.state, step, clusterMap)
		if step.Action == planner.Wait {
			continue
		}
		id, class := entry.state.ID, step.Class
		canScrubWait := class == qos.ClassScrub && !planner.IsScrubOverdue(&entry.state.Volume, index.environment)
		yieldsToRepair := canScrubWait && workerCounts[workerPool{class: qos.ClassRepair}] > 0 || c.mustYield(step)
		workerLimit := congestions[pool].extendLimit(c.getWorkerLimit(clusterMap, class), &entry.state.Volume)
		if workerCounts[pool] >= workerLimit || yieldsToRepair || c.workers[id] != nil || !c.backoffs[id].isDue(clusterMap, class) {
			continue
		}
		started := &worker{workerPool: pool, startedAt: time.Now()}
		started.isSalvaging = pool == workerPool{class: qos.ClassRepair} && (entry.layout.faultTolerance < 0 || step.Action == planner.Decode)
		if started.isSalvaging {
			// Half of the workers remain for the volumes that a repair is certain to save.
			if salvagingCount++; salvagingCount > c.getWorkerLimit(clusterMap, class)/2 {
				continue
			}
		}
		c.workers[id], entry.hasTriedRepair = started, entry.hasTriedRepair || class == qos.ClassRepair
		workerCounts[pool]++
		startWorker(id, started)
	}
}

// runWorker runs a volume's steps until it needs none, or one that belongs to another pool.
func (c *controller) runWorker(ctx context.Context, id shard.VolumeID, running *worker) {
	var idleTime time.Duration
	var err error
	var stepStartedAt time.Time
	for more := true; more && err == nil && idleTime == 0; {
		stepStartedAt = time.Now()
		more, idleTime, err = c.runNextStep(ctx, id, running)
	}
	if errors.Is(err, errkind.NotFound) || errors.Is(err, errkind.Conflict) || errors.Is(err, context.Canceled) {
		err = nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.wakeScheduler()
	defer c.index.markChanged(id)
	delete(c.workers, id)
	var failure *stepFailure
	if err != nil {
		idleTime = min(max(2*c.backoffs[id].delay, minBackoff), maxBackoff)
		yieldDuration := idleTime + min(max(time.Since(stepStartedAt), minYieldDuration), maxYieldDuration)
		failure = c.backoffs[id].failure.addFailure(running.step, err, time.Now().Add(yieldDuration), c.cluster.GetMap())
		time.AfterFunc(yieldDuration, func() { c.noteChanges(id) })
		c.logger.Warn("volume step failed", "volume", id, "action", running.step.Action, "error", err)
	}
	if delete(c.backoffs, id); idleTime > 0 {
		c.backoffs[id] = backoff{until: time.Now().Add(idleTime), delay: idleTime, mapVersion: c.cluster.GetMap().Version, failure: failure}
		time.AfterFunc(idleTime, c.wakeScheduler)
	}
}

// readVolumeState asks no quorum. Only a former leader can find a stale state, and each step commits or confirms a read
// before it changes a shard.
func (c *controller) readVolumeState(id shard.VolumeID) (metadata.VolumeState, error) {
	return tablet.ViewUnconfirmed(c.leader, func(reader tablet.Reader) (metadata.VolumeState, error) {
		return metadata.ReadVolumeState(reader, id)
	})
}

func (c *controller) runNextStep(ctx context.Context, id shard.VolumeID, running *worker) (more bool, idleTime time.Duration, err error) {
	if err := c.limits.waitForStep(ctx, running.class); err != nil {
		return false, 0, err
	}
	state, err := c.readVolumeState(id)
	if err != nil {
		return false, 0, err
	}
	environment := c.getVolumeEnvironment(id)
	step, pool, mayHaveJobs := c.decideStep(&state, environment)
	if step.Action == planner.Wait || pool != running.workerPool && pool != (workerPool{}) || c.mustYield(step) {
		return false, 0, nil
	}
	stepCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mutex.Lock()
	followsBegin := running.step.Action == planner.Begin && running.state.ShardCount < state.ShardCount
	running.cancelStep, running.state, running.step, running.decidedIn = cancel, state, step, environment.Map
	c.mutex.Unlock()
	c.interruptStaleSteps(c.cluster.GetMap())

	runner := &stepRunner{c, state, environment, step, followsBegin, mayHaveJobs}
	if waitForTurn := c.selectPacer(step, environment.Map); waitForTurn != nil {
		if err := waitForTurn(stepCtx); err != nil || !runner.refreshStep(c.getVolumeEnvironment(id)) {
			return true, 0, err
		}
	}
	err = runner.runStep(ctx, stepCtx)
	if err == nil && !isCollection(step) {
		c.recordProgress(id, step.Action)
	}
	if step.Action == planner.Commit && err == nil {
		c.limits.selectRamp(step).addVacancy()
	}
	if step.IsPeriodic {
		idleTime = scrubIdleFactor * c.leader.GetClock().GetTime().Sub(environment.Now)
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
