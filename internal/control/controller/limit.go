package controller

import (
	"context"
	"runtime"

	"golang.org/x/time/rate"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
)

// The leaders of one process share the limits in this file. Without them, a wave or a failover would occupy all its
// cores, delay clients and Raft's timers, and so move its tablets to leaders that start the same work again.
// See journal/metadata-at-size.md.

const (
	// stepsPerCoreSecond limits repair, and separately all other classes. A merge moves no data, so nothing else does.
	stepsPerCoreSecond = 50
	// bulkVolumeCount is the number of decisions from which on they need a slot, and after which they yield the core.
	bulkVolumeCount = 32
)

type processLimits struct {
	repairSteps, otherSteps *rate.Limiter
	waveFanOuts             *fanOutPacer
	repairRamp, otherRamp   *buildRamp
	// bulkSlots is a semaphore for the work on many volumes of a tablet.
	bulkSlots chan struct{}
}

func newProcessLimits() processLimits {
	coreCount := runtime.GOMAXPROCS(0)
	newLimiter := func() *rate.Limiter {
		return rate.NewLimiter(rate.Limit(stepsPerCoreSecond*coreCount), 2*stepsPerCoreSecond*coreCount)
	}
	return processLimits{
		repairSteps: newLimiter(), otherSteps: newLimiter(), bulkSlots: make(chan struct{}, max(1, coreCount/2)),
		waveFanOuts: newFanOutPacer(), repairRamp: newBuildRamp(coreCount), otherRamp: newBuildRamp(coreCount),
	}
}

// waitForStep returns once a worker of class may decide and run its next step.
func (limits processLimits) waitForStep(ctx context.Context, class qos.Class) error {
	if class == qos.ClassRepair {
		return limits.repairSteps.Wait(ctx)
	}
	return limits.otherSteps.Wait(ctx)
}

// isPaced reports whether step waits for waveFanOuts. No step of a repair does.
func isPaced(step statemachine.Step, clusterMap *cluster.Map) bool {
	return step.IsConversion && clusterMap.Wave.IsActive() && clusterMap.Settings.ConversionCap < 1
}

// selectPacer returns the wait that precedes step, or nil.
func (limits processLimits) selectPacer(step statemachine.Step, clusterMap *cluster.Map) (waitForTurn func(context.Context) error) {
	switch {
	case isPaced(step, clusterMap):
		return limits.waveFanOuts.waitForTurn
	case beginsCappedBuild(step, clusterMap):
		return limits.selectRamp(step).waitForTurn
	}
	return nil
}

// bulkLimiter runs the bulk work of one term of leadership, and skips it once that has ended.
type bulkLimiter struct {
	term  context.Context
	slots chan struct{}
}

// runBulkWork requires that work waits for no other process.
func (limiter bulkLimiter) runBulkWork(work func()) {
	select {
	case limiter.slots <- struct{}{}:
		defer func() { <-limiter.slots }()
		work()
	case <-limiter.term.Done():
	}
}

func (limiter bulkLimiter) visitEntries(entries []*indexEntry, visit func(*indexEntry)) {
	visitAll := func() {
		for index, entry := range entries {
			if visit(entry); (index+1)%bulkVolumeCount == 0 {
				runtime.Gosched()
			}
		}
	}
	if len(entries) < bulkVolumeCount {
		visitAll()
	} else {
		limiter.runBulkWork(visitAll)
	}
}
