package controller

import (
	"context"
	"sync"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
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
