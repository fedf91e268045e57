package controller

import (
	"context"

	"restripe/internal/base/budget"
	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

// bulkVolumeCount is the number of volumes from which their decisions are a computation of the budget.
const bulkVolumeCount = 32

// processLimits are shared by all leaders of a process. The budget protects the cores of this process, and the pacer
// and the ramps protect the storage nodes.
type processLimits struct {
	budget                *budget.ControlBudget
	waveFanOuts           *fanOutPacer
	repairRamp, otherRamp *buildRamp
}

// newProcessLimits returns the limits of a process with coreCount cores.
func newProcessLimits(controlBudget *budget.ControlBudget, coreCount int) *processLimits {
	return &processLimits{
		budget:      controlBudget,
		waveFanOuts: newFanOutPacer(), repairRamp: newBuildRamp(coreCount), otherRamp: newBuildRamp(coreCount),
	}
}

// waitForStep returns once a worker of class may decide and run its next step.
func (limits *processLimits) waitForStep(ctx context.Context, class qos.Class) error {
	if class == qos.ClassRepair {
		return limits.budget.WaitForTurn(ctx, budget.RepairWork)
	}
	return limits.budget.WaitForTurn(ctx, budget.StepWork)
}

// isPaced reports whether step waits for waveFanOuts. No step of a repair does.
func isPaced(step planner.Step, clusterMap *cluster.Map) bool {
	return step.IsConversion && clusterMap.Wave.IsActive() && clusterMap.Settings.ConversionCap < 1
}

// isSealBeforeSplit selects the seals for which disks and links are waiting. They need little spacing, because the
// builds that follow them have the ramp.
func isSealBeforeSplit(step planner.Step, clusterMap *cluster.Map) bool {
	if step.Action != planner.Seal {
		return false
	}
	return clusterMap.GetTargetProfile(step.Next).DataCount < step.Next.Profile.DataCount
}

// selectPacer returns the wait that precedes step, or nil.
func (converter *volumeConverter) selectPacer(step planner.Step, clusterMap *cluster.Map) func(context.Context) error {
	switch {
	case isPaced(step, clusterMap):
		speedup := getFanOutSpeedup(clusterMap, converter.shares.getFraction(workKind(step.Class)))
		if isSealBeforeSplit(step, clusterMap) {
			speedup = maxFanOutSpeedup
		}
		return func(ctx context.Context) error { return converter.limits.waveFanOuts.waitForTurn(ctx, speedup) }
	case beginsCappedBuild(step, clusterMap):
		return converter.limits.selectRamp(step).waitForTurn
	}
	return nil
}

// bulkLimiter runs the computations of one term of leadership within the budget, and skips them once it has ended.
type bulkLimiter struct {
	term   context.Context
	budget *budget.ControlBudget
}

// runBulkWork requires that work waits for no other process.
func (limiter bulkLimiter) runBulkWork(work func()) {
	_ = limiter.budget.RunComputation(limiter.term, 1, func(int) { work() })
}

func (limiter bulkLimiter) runBulkVisit(entries []*indexEntry, visit func(*indexEntry)) {
	if len(entries) >= bulkVolumeCount {
		_ = limiter.budget.RunComputation(limiter.term, len(entries), func(index int) { visit(entries[index]) })
		return
	}
	for _, entry := range entries {
		visit(entry)
	}
}
