package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// modelTurnCost is the CPU time of a turn, so a modelCore can serve modelCapacity turns per second.
	modelTurnCost = 2 * time.Millisecond
	modelCapacity = int64(time.Second / modelTurnCost)
)

// modelCore serves work in order, in virtual time.
type modelCore struct {
	mutex  sync.Mutex
	idleAt time.Time
	// maxDelay is the longest sample since takeMaxDelay.
	maxDelay time.Duration
}

func (core *modelCore) runWork(cost time.Duration) {
	core.mutex.Lock()
	duration := max(0, time.Until(core.idleAt)) + cost
	core.idleAt = time.Now().Add(duration)
	core.mutex.Unlock()
	time.Sleep(duration)
}

func (core *modelCore) MeasureDelay(time.Time) time.Duration {
	core.mutex.Lock()
	defer core.mutex.Unlock()
	delay := max(0, time.Until(core.idleAt))
	core.maxDelay = max(core.maxDelay, delay)
	return delay
}

func (core *modelCore) takeMaxDelay() time.Duration {
	core.mutex.Lock()
	defer core.mutex.Unlock()
	maxDelay := core.maxDelay
	core.maxDelay = 0
	return maxDelay
}

type constantDelay time.Duration

func (delay constantDelay) MeasureDelay(time.Time) time.Duration { return time.Duration(delay) }

// countTurns runs the workers of each kind for duration. Each calls work in every turn.
func countTurns(
	budget *ControlBudget, workerCounts map[WorkKind]int, duration time.Duration, work func(),
) (turnCounts *[workKindCount]atomic.Int64) {
	turnCounts = &[workKindCount]atomic.Int64{}
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var workers sync.WaitGroup
	for kind, workerCount := range workerCounts {
		for range workerCount {
			workers.Go(func() {
				for budget.WaitForTurn(ctx, kind) == nil {
					turnCounts[kind].Add(1)
					work()
				}
			})
		}
	}
	workers.Wait()
	return turnCounts
}

func TestThroughputAndDelayAreIndependentOfTheBacklog(t *testing.T) {
	for _, workerCount := range []int{100, 1000} {
		synctest.Test(t, func(t *testing.T) {
			core := &modelCore{}
			workers := map[WorkKind]int{MoveWork: workerCount}
			budget, work := NewControlBudget(1, core), func() { core.runWork(modelTurnCost) }
			countTurns(budget, workers, time.Second, work)
			require.LessOrEqual(t, core.takeMaxDelay(), raftBurstTurnsPerCore*modelTurnCost)
			turnCounts := countTurns(budget, workers, 20*time.Second, work)
			require.Greater(t, turnCounts[MoveWork].Load(), 20*modelCapacity*8/10, "%d workers", workerCount)
			require.Less(t, core.takeMaxDelay(), 50*time.Millisecond, "%d workers", workerCount)
		})
	}
}

func TestNoKindOfWorkStarvesInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := map[WorkKind]int{RepairWork: 2, StepWork: 1000, MoveWork: 1000, ScanWork: 1}
		budget := NewControlBudget(1, constantDelay(time.Second))
		// This uses up the burst.
		countTurns(budget, workers, time.Second, func() {})
		turnCounts := countTurns(budget, workers, 90*time.Second, func() {})
		const totalCount = 90 * minTurnsPerCoreSecond
		require.InDelta(t, totalCount*2/3, turnCounts[RepairWork].Load(), 10)
		for _, kind := range []WorkKind{StepWork, MoveWork, ScanWork} {
			require.InDelta(t, totalCount/9, turnCounts[kind].Load(), 10)
		}
	})
}

func TestSmallDelayLimitsWorkOnlyBesideClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, workers := NewControlBudget(1, constantDelay(2*clientDelayTarget)), map[WorkKind]int{StepWork: 1}
		serveClient := func() {
			budget.RecordClientCall()
			time.Sleep(time.Millisecond)
		}
		countTurns(budget, workers, 5*time.Second, serveClient)
		turnCounts := countTurns(budget, workers, 10*time.Second, serveClient)
		require.InDelta(t, 10*minTurnsPerCoreSecond, turnCounts[StepWork].Load(), 2)

		work := func() { time.Sleep(time.Millisecond) }
		countTurns(budget, workers, 5*time.Second, work)
		require.InDelta(t, 1000, countTurns(budget, workers, time.Second, work)[StepWork].Load(), 2)
	})
}

func TestUnusedRateAdmitsNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewControlBudget(1, constantDelay(0))
		countTurns(budget, map[WorkKind]int{StepWork: 1}, time.Minute, func() {
			budget.RecordClientCall()
			time.Sleep(time.Second)
		})
		turnCounts := countTurns(budget, map[WorkKind]int{MoveWork: 1000}, 10*probeInterval, func() {})
		require.Less(t, turnCounts[MoveWork].Load(), int64(15))
	})
}

func TestSmallWaveWithoutClientsWaitsForNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewControlBudget(1, constantDelay(0))
		for range 100 {
			budget.RecordClientCall()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(minClientTimeout)
		startedAt := time.Now()
		for range 100 {
			require.NoError(t, budget.WaitForTurn(t.Context(), StepWork))
		}
		require.Zero(t, time.Since(startedAt))
	})
}

func TestComputationsUseHalfOfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewControlBudget(4, constantDelay(0))
		ctx, cancel := context.WithCancel(t.Context())
		var callCount atomic.Int64
		errs := make(chan error)
		for range 10 {
			go func() {
				errs <- budget.RunComputation(ctx, 5, func(int) {
					callCount.Add(1)
					<-ctx.Done()
				})
			}()
		}
		synctest.Wait()
		cancel()
		for range 10 {
			require.ErrorIs(t, <-errs, context.Canceled)
		}
		require.EqualValues(t, 2, callCount.Load())
	})
}

func TestPlanLeavesItsSlotToAComputationAndEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewControlBudget(1, constantDelay(0))
		ctx, cancel := context.WithCancel(t.Context())
		var plannedCount atomic.Int64
		errs := make(chan error)
		go func() {
			errs <- budget.RunPlan(ctx, 1000, func(int) {
				plannedCount.Add(1)
				time.Sleep(computationSlice)
			})
		}()
		synctest.Wait()
		require.NoError(t, budget.RunComputation(t.Context(), 10, func(int) { time.Sleep(computationSlice) }))
		synctest.Wait()
		require.EqualValues(t, 2, plannedCount.Load(), "one slice before the computation, and one after it")
		cancel()
		require.ErrorIs(t, <-errs, context.Canceled)
		require.EqualValues(t, 2, plannedCount.Load())
	})
}
