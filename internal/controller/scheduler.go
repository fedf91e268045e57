package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"restripe/internal/clock"
	"restripe/internal/cluster"
	"restripe/internal/controller/statemachine"
	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	// idlePassInterval bounds the delay of the steps that only the passing of time makes due.
	idlePassInterval = 2 * time.Second
	minPassInterval  = 10 * time.Millisecond
	minBackoff       = 100 * time.Millisecond
	maxBackoff       = 5 * time.Second
	// scrubIdleFactor is the pause after a batch of a periodic scrub, in multiples of its duration.
	scrubIdleFactor = 9
)

// workerLimits is the number of volumes per tablet on which each class works at once.
var workerLimits = [rpc.ClassCount]int{rpc.ClassControl: 16, rpc.ClassRepair: 4, rpc.ClassConversion: 4, rpc.ClassScrub: 2}

// worker runs the steps of one volume, one at a time.
type worker struct {
	class rpc.Class
	// cancelStep, if not nil, interrupts the step that is running, which was decided for volume in decidedIn.
	cancelStep context.CancelFunc
	volume     *metadata.Volume
	step       statemachine.Step
	decidedIn  *cluster.Map
}

// backoff postpones a volume until a time. After a failure, a new cluster map ends it early. Without one it
// paces a periodic scrub, and holds back no other class.
type backoff struct {
	until      time.Time
	delay      time.Duration
	mapVersion uint64
	failure    error
}

func (delayed backoff) isDue(clusterMap *cluster.Map, class rpc.Class) bool {
	if delayed.failure == nil {
		return class != rpc.ClassScrub || time.Now().After(delayed.until)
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
		if err := c.runPass(ctx, clusterMap, &workers); err != nil && ctx.Err() == nil {
			c.logger.Warn("failed to schedule volumes", "error", err)
		}
		_ = clock.Sleep(ctx, max(minPassInterval, time.Since(startedAt)))
		select {
		case <-ctx.Done():
		case <-mapChanged:
		case <-c.wakeUp:
		case <-time.After(idlePassInterval):
		}
	}
}

// interruptStaleSteps cancels the steps that may be waiting for a node that has gone down, and the
// conversion builds that the policy no longer asks for. A pause lets a batch finish, because its bytes
// would otherwise move twice.
func (c *controller) interruptStaleSteps(clusterMap *cluster.Map) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, running := range c.workers {
		if running.cancelStep == nil {
			continue
		}
		hasNodeFailed := slices.ContainsFunc(running.volume.ListAllShards(), func(entry metadata.Shard) bool {
			return running.decidedIn.Nodes[entry.Node].State == cluster.NodeUp && clusterMap.Nodes[entry.Node].State != cluster.NodeUp
		})
		isObsolete := running.step.Action == statemachine.Build && running.step.Class == rpc.ClassConversion &&
			clusterMap.GetTargetProfile(running.volume) != running.volume.Operation.Profile
		if hasNodeFailed || isObsolete {
			running.cancelStep()
		}
	}
}

// countWorkers returns the number of volumes on which class is working.
func (c *controller) countWorkers(class rpc.Class) (workerCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, running := range c.workers {
		if running.class == class {
			workerCount++
		}
	}
	return workerCount
}

type runnableVolume struct {
	id             shard.VolumeID
	class          rpc.Class
	faultTolerance int
	// startRank is 0 for an operation in progress and 1 otherwise, so that started work finishes first.
	startRank int
}

// runPass starts workers for the volumes that have a step to run, the most endangered first.
func (c *controller) runPass(ctx context.Context, clusterMap *cluster.Map, workers *sync.WaitGroup) error {
	states, err := tablet.View(ctx, c.leader, metadata.ListVolumeStates)
	if err != nil {
		return err
	}
	environment := c.getEnvironment(clusterMap)
	var runnable []runnableVolume
	for _, state := range states {
		if step := statemachine.Decide(state, environment); step.Action != statemachine.Wait {
			volume := runnableVolume{id: state.ID, class: step.Class, faultTolerance: statemachine.GetFaultTolerance(clusterMap, state)}
			if state.Operation == nil {
				volume.startRank = 1
			}
			runnable = append(runnable, volume)
		}
	}
	slices.SortStableFunc(runnable, func(a, b runnableVolume) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.faultTolerance, b.faultTolerance), cmp.Compare(a.startRank, b.startRank))
	})

	c.mutex.Lock()
	defer c.mutex.Unlock()
	var workerCounts [rpc.ClassCount]int
	for _, running := range c.workers {
		workerCounts[running.class]++
	}
	for _, volume := range runnable {
		yieldsToRepair := volume.class > rpc.ClassRepair && workerCounts[rpc.ClassRepair] > 0
		isIdle := c.workers[volume.id] == nil && c.backoffs[volume.id].isDue(clusterMap, volume.class)
		if !isIdle || workerCounts[volume.class] >= workerLimits[volume.class] || yieldsToRepair {
			continue
		}
		started := &worker{class: volume.class}
		c.workers[volume.id] = started
		workerCounts[volume.class]++
		workers.Go(func() { c.runWorker(ctx, volume.id, started) })
	}
	return nil
}

// runWorker runs a volume's steps until it needs none, or one that belongs to another class's workers.
func (c *controller) runWorker(ctx context.Context, id shard.VolumeID, running *worker) {
	var idleTime time.Duration
	var err error
	for more := true; more && err == nil && idleTime == 0; {
		more, idleTime, err = c.runNextStep(ctx, id, running)
	}
	if errors.Is(err, errkind.NotFound) || errors.Is(err, errkind.Conflict) || errors.Is(err, context.Canceled) {
		err = nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.wakeScheduler()
	delete(c.workers, id)
	if err != nil {
		idleTime = min(max(2*c.backoffs[id].delay, minBackoff), maxBackoff)
		c.logger.Warn("volume step failed", "volume", id, "action", running.step.Action, "error", err)
	}
	if delete(c.backoffs, id); idleTime > 0 {
		c.backoffs[id] = backoff{until: time.Now().Add(idleTime), delay: idleTime, mapVersion: c.cluster.GetMap().Version, failure: err}
		time.AfterFunc(idleTime, c.wakeScheduler)
	}
}

func (c *controller) runNextStep(ctx context.Context, id shard.VolumeID, running *worker) (more bool, idleTime time.Duration, err error) {
	state, err := tablet.View(ctx, c.leader, func(reader tablet.Reader) (metadata.VolumeState, error) {
		return metadata.ReadVolumeState(reader, id)
	})
	if err != nil {
		return false, 0, err
	}
	environment := c.getEnvironment(c.cluster.GetMap())
	step := statemachine.Decide(state, environment)
	if step.Action == statemachine.Wait || step.Class != running.class && step.Class != rpc.ClassControl {
		return false, 0, nil
	}
	stepCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mutex.Lock()
	running.cancelStep, running.volume, running.step, running.decidedIn = cancel, &state.Volume, step, environment.Map
	c.mutex.Unlock()
	c.interruptStaleSteps(c.cluster.GetMap())

	err = (&stepRunner{c, state, environment, step}).runStep(ctx, stepCtx)
	isPeriodicScrub := step.Action == statemachine.Scrub && state.Verified.Epoch >= environment.Map.ScrubEpoch && len(state.Retiring) == 0
	if isPeriodicScrub {
		idleTime = scrubIdleFactor * time.Since(environment.Now)
	}
	return true, idleTime, err
}
