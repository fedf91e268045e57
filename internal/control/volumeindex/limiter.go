package volumeindex

import (
	"context"

	"restripe/internal/base/budget"
)

// bulkVolumeCount is the number of volumes from which their decisions are a computation of the budget.
const bulkVolumeCount = 32

// bulkLimiter runs the computations of one term of leadership within the budget, and skips them once it has ended.
type bulkLimiter struct {
	term   context.Context
	budget *budget.ControlBudget
}

// runBulkWork requires that work waits for no other process.
func (limiter bulkLimiter) runBulkWork(work func()) {
	_ = limiter.budget.RunComputation(limiter.term, 1, func(int) { work() })
}

func (limiter bulkLimiter) runBulkVisit(entries []*Entry, visit func(*Entry)) {
	if len(entries) >= bulkVolumeCount {
		_ = limiter.budget.RunComputation(limiter.term, len(entries), func(index int) { visit(entries[index]) })
		return
	}
	for _, entry := range entries {
		visit(entry)
	}
}
