package controller

import (
	"context"
	"sync"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
)

// collectPausedJobsLocked runs one Build step per pause for each volume that is half converted. Such a step submits
// nothing. It stops the jobs that an earlier leader has left, and commits their progress, which a node keeps only for a time.
func (c *controller) collectPausedJobsLocked(ctx context.Context, index *volumeIndex, workers *sync.WaitGroup) {
	if index.environment.Map.Wave.State != cluster.WavePaused {
		clear(c.collectedVolumes)
		return
	}
	for _, entry := range index.entries {
		id, operation := entry.state.ID, entry.state.Operation
		isHalfConverted := operation != nil && operation.Class == qos.ClassConversion && !operation.IsBuilt
		if !isHalfConverted || entry.step.Action != statemachine.Wait || c.collectedVolumes[id] || c.workers[id] != nil {
			continue
		}
		started := &worker{workerPool: workerPool{class: qos.ClassConversion}, collectsJobs: true}
		c.workers[id], c.collectedVolumes[id] = started, true
		workers.Go(func() { c.runWorker(ctx, id, started) })
	}
}

// mustCollectJobs reports whether a Build step that only stops and collects jobs has to precede step. A worker does that
// before its first punch of a volume that is being built: the jobs of an earlier leader or step would meet the holes, and
// would read many times their bytes to decode around them.
func (running *worker) mustCollectJobs(state metadata.VolumeState, step statemachine.Step) bool {
	if state.Operation == nil || state.Operation.IsBuilt {
		return false
	}
	if step.Action == statemachine.Punch {
		return running.step.Action != statemachine.Build && running.step.Action != statemachine.Punch
	}
	return running.collectsJobs && step.Action == statemachine.Wait
}
