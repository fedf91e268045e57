package budget

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"restripe/internal/base/clock"
)

const (
	probeInterval = 10 * time.Millisecond
	// idleTimeout is the time without a request for a turn after which the probes stop.
	idleTimeout = 2 * time.Second
	// The limit for Raft always applies. Its delay is far below an election timeout, and its burst lets a small wave
	// pass without any wait.
	raftDelayTarget       = 4 * time.Millisecond
	raftBurstTurnsPerCore = 100
	// The limit for clients applies only while the process has some.
	clientDelayTarget       = 250 * time.Microsecond
	clientBurstTurnsPerCore = 4
	// A computation yields its core after each computationSlice.
	computationSlice = 2 * time.Millisecond
)

// WorkKind selects a queue of a ControlBudget.
type WorkKind uint8

// The kinds of control work.
const (
	// RepairWork is the steps of repairs.
	RepairWork WorkKind = iota
	// StepWork is all other steps of volumes.
	StepWork
	// MoveWork is the start and the commit of each row that is packed or compacted.
	MoveWork
	// ScanWork is the pages of garbage collection, lifecycle rules and other scans, and the queries of sweeps.
	ScanWork
	workKindCount
)

// turnOrder gives repairs two thirds of the turns if all queues have waiters. An empty queue is skipped.
var turnOrder = [...]WorkKind{
	RepairWork, RepairWork, StepWork, RepairWork, RepairWork, MoveWork, RepairWork, RepairWork, ScanWork,
}

// ControlBudget gives the control work of a process the CPU time that Raft and clients leave. Go has no goroutine
// priorities, so each unit of work waits for a turn, and the rate of turns follows the measured scheduling delay.
// A turn is not held, so work that hangs delays no other. See journal/control-budget.md.
type ControlBudget struct {
	meter            DelayMeter
	computationSlots *semaphore.Weighted
	clients          clientDetector

	mutex sync.Mutex
	// queues hold a channel for each waiter, the oldest first.
	queues                 [workKindCount]list.List
	orderIndex             int
	raftLimit, clientLimit turnLimit
	// isProbing is true while a timer is set for runProbe, which is always so while there are waiters.
	isProbing   bool
	requestedAt time.Time
}

// NewControlBudget returns the budget of a process that has coreCount cores.
func NewControlBudget(coreCount int, meter DelayMeter) *ControlBudget {
	cores := float64(coreCount)
	return &ControlBudget{
		meter:            meter,
		computationSlots: semaphore.NewWeighted(int64(max(1, coreCount/2))),
		raftLimit: turnLimit{
			coreCount: cores, delayTarget: raftDelayTarget, burstTurnsPerCore: raftBurstTurnsPerCore,
		},
		clientLimit: turnLimit{
			coreCount: cores, delayTarget: clientDelayTarget, burstTurnsPerCore: clientBurstTurnsPerCore,
		},
	}
}

// RecordClientCall makes control work yield to clients until their calls have stopped.
func (budget *ControlBudget) RecordClientCall() { budget.clients.recordCall() }

// WaitForTurn returns once a unit of work may start, which is about one commit. It fails only if ctx ends.
func (budget *ControlBudget) WaitForTurn(ctx context.Context, kind WorkKind) error {
	granted := make(chan struct{})
	element := budget.addWaiter(kind, granted)
	select {
	case <-granted:
	case <-ctx.Done():
		budget.mutex.Lock()
		defer budget.mutex.Unlock()
		budget.queues[kind].Remove(element)
	}
	return ctx.Err()
}

func (budget *ControlBudget) addWaiter(kind WorkKind, granted chan struct{}) *list.Element {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if !budget.isProbing {
		budget.isProbing = true
		budget.raftLimit.resetRate()
		budget.clientLimit.resetRate()
		budget.scheduleProbe()
	}
	budget.requestedAt = time.Now()
	element := budget.queues[kind].PushBack(granted)
	budget.grantTurnsLocked()
	return element
}

func (budget *ControlBudget) hasWaitersLocked() bool {
	for kind := range budget.queues {
		if budget.queues[kind].Len() > 0 {
			return true
		}
	}
	return false
}

func (budget *ControlBudget) grantTurnsLocked() {
	hasClients := budget.clients.hasClients()
	for budget.raftLimit.hasTurn() && (!hasClients || budget.clientLimit.hasTurn()) && budget.hasWaitersLocked() {
		queue := &budget.queues[turnOrder[budget.orderIndex]]
		budget.orderIndex = (budget.orderIndex + 1) % len(turnOrder)
		if queue.Len() > 0 {
			close(queue.Remove(queue.Front()).(chan struct{}))
			budget.raftLimit.takeTurn()
			if hasClients {
				budget.clientLimit.takeTurn()
			}
		}
	}
}

func (budget *ControlBudget) scheduleProbe() {
	dueAt := time.Now().Add(probeInterval)
	time.AfterFunc(probeInterval, func() { budget.runProbe(dueAt) })
}

func (budget *ControlBudget) runProbe(dueAt time.Time) {
	delay := budget.meter.MeasureDelay(dueAt)
	elapsed := probeInterval + time.Since(dueAt)

	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.raftLimit.recordProbe(delay, elapsed)
	budget.clientLimit.recordProbe(delay, elapsed)
	budget.grantTurnsLocked()
	if budget.hasWaitersLocked() {
		budget.requestedAt = time.Now()
	}
	budget.isProbing = time.Since(budget.requestedAt) < idleTimeout
	if budget.isProbing {
		budget.scheduleProbe()
	}
}

// RunComputation calls compute for each index below count, unless ctx ends. compute must wait for no other process.
//
// A computation takes no turn, because reports and the start of repairs wait for it. Instead all of them together use
// at most half of the cores, and the delay that they cause lowers the rate of turns.
func (budget *ControlBudget) RunComputation(ctx context.Context, count int, compute func(index int)) error {
	if err := budget.computationSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer budget.computationSlots.Release(1)
	yieldedAt := time.Now()
	for index := 0; index < count && ctx.Err() == nil; index++ {
		compute(index)
		if time.Since(yieldedAt) < computationSlice {
			continue
		}
		if budget.clients.hasClients() {
			// The runtime polls the network only every 10 ms while a goroutine is runnable.
			_ = clock.Sleep(ctx, timerResolution)
		} else {
			runtime.Gosched()
		}
		yieldedAt = time.Now()
	}
	return ctx.Err()
}

// RunPlan is RunComputation for work that only a command waits for. It leaves its slot after each computationSlice, so
// that other computations wait no longer than that for it.
func (budget *ControlBudget) RunPlan(ctx context.Context, count int, compute func(index int)) error {
	for index := 0; index < count; {
		err := budget.RunComputation(ctx, 1, func(int) {
			for startedAt := time.Now(); index < count && time.Since(startedAt) < computationSlice; index++ {
				compute(index)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

type controlBudgetKey struct{}

// WithControlBudget returns a context in which WaitForScanTurn uses budget.
func WithControlBudget(ctx context.Context, budget *ControlBudget) context.Context {
	return context.WithValue(ctx, controlBudgetKey{}, budget)
}

// WaitForScanTurn precedes each page of a scan but the first, so polling is free. It returns at once if ctx has no
// budget.
func WaitForScanTurn(ctx context.Context) error {
	if budget, exists := ctx.Value(controlBudgetKey{}).(*ControlBudget); exists {
		return budget.WaitForTurn(ctx, ScanWork)
	}
	return nil
}
