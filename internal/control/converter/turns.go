package converter

import (
	"context"
	"sync"

	"restripe/internal/base/budget"
	"restripe/internal/base/qos"
	"restripe/internal/control/planner"
)

// maxSharedTurnSteps bounds the steps that share one turn of the budget.
const maxSharedTurnSteps = 8

// turnSize is the part of the control budget that a step needs. A larger one covers a smaller one.
type turnSize uint8

const (
	noTurn turnSize = iota
	// sharedTurn is for a step that only swaps a record. Concurrent commits of one tablet share Raft's messages and
	// syncs.
	sharedTurn
	// wholeTurn is for a step that calls the nodes of its volume.
	wholeTurn
)

func getTurnSize(action planner.Action) turnSize {
	switch action {
	case planner.Seal, planner.Begin, planner.Abort, planner.Commit:
		return sharedTurn
	default:
		return wholeTurn
	}
}

// turnQueue takes the turns of one tablet's steps from the budget of the process. The tablet with the most volumes
// decides when a wave ends, and its leader is the likeliest to be at the budget's minimum rate. See
// journal/wave-tail.md.
type turnQueue struct {
	budget *budget.ControlBudget

	mutex sync.Mutex
	// openGroups holds the latest group of each kind that still waits for its turn.
	openGroups map[budget.WorkKind]*turnGroup
}

// turnGroup is the steps that wait for one shared turn.
type turnGroup struct {
	stepCount int
	granted   chan struct{}
}

func newTurnQueue(controlBudget *budget.ControlBudget) *turnQueue {
	return &turnQueue{budget: controlBudget, openGroups: map[budget.WorkKind]*turnGroup{}}
}

// waitForTurn returns once a worker of class may run a step of size. All calls must have the same ctx.
func (queue *turnQueue) waitForTurn(ctx context.Context, class qos.Class, size turnSize) error {
	kind := budget.StepWork
	if class == qos.ClassRepair {
		kind = budget.RepairWork
	}
	if size == wholeTurn {
		return queue.budget.WaitForTurn(ctx, kind)
	}
	group, isFirst := queue.joinGroup(kind)
	if !isFirst {
		<-group.granted
		return ctx.Err()
	}
	defer queue.releaseGroup(kind, group)
	return queue.budget.WaitForTurn(ctx, kind)
}

func (queue *turnQueue) joinGroup(kind budget.WorkKind) (group *turnGroup, isFirst bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	group = queue.openGroups[kind]
	if group == nil || group.stepCount == maxSharedTurnSteps {
		group = &turnGroup{granted: make(chan struct{})}
		queue.openGroups[kind] = group
	}
	group.stepCount++
	return group, group.stepCount == 1
}

func (queue *turnQueue) releaseGroup(kind budget.WorkKind, group *turnGroup) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.openGroups[kind] == group {
		delete(queue.openGroups, kind)
	}
	close(group.granted)
}
