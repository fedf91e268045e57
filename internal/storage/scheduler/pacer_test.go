package scheduler_test

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/storage/scheduler"
)

const tickInterval = 10 * time.Millisecond

// simulatedMachine has nodes that send at their rates into one queue, which drains at bytesPerSecond.
type simulatedMachine struct {
	bytesPerSecond float64
	hasClients     bool
	// foreignDelay is part of the queueing delay whatever the nodes send.
	foreignDelay time.Duration
	// A hypervisor takes stealShare of the time.
	stealShare float64

	mutex       sync.Mutex
	nodes       []*simulatedNode
	queuedBytes float64
}

type simulatedNode struct {
	machine    *simulatedMachine
	scheduler  *scheduler.Scheduler
	rates      [qos.ClassCount]int64
	byteCounts [qos.ClassCount]int64
}

func (node *simulatedNode) SetRate(class qos.Class, bytesPerSecond int64) {
	node.machine.mutex.Lock()
	defer node.machine.mutex.Unlock()
	node.rates[class] = bytesPerSecond
}

func (node *simulatedNode) GetByteCounts(class qos.Class) (sent, received int64) {
	node.machine.mutex.Lock()
	defer node.machine.mutex.Unlock()
	return node.byteCounts[class], 0
}

func (node *simulatedNode) GetQueueingDelay() time.Duration {
	machine := node.machine
	machine.mutex.Lock()
	defer machine.mutex.Unlock()
	return machine.foreignDelay + time.Duration(machine.queuedBytes/machine.bytesPerSecond*float64(time.Second))
}

func (machine *simulatedMachine) startNodes(t *testing.T, nodeCount int) {
	ctx, cancel := context.WithCancel(t.Context())
	var pacers sync.WaitGroup
	t.Cleanup(pacers.Wait)
	t.Cleanup(cancel)
	startedAt := time.Now()
	readStealTime := func() time.Duration { return time.Duration(machine.stealShare * float64(time.Since(startedAt))) }
	for range nodeCount {
		node := &simulatedNode{machine: machine, scheduler: newCappedScheduler()}
		machine.nodes = append(machine.nodes, node)
		pacers.Go(func() { node.scheduler.RunPacer(ctx, node, readStealTime) })
	}
	synctest.Wait()
}

type machineResult struct {
	// bytesPerSecond is the sum over all nodes.
	bytesPerSecond      [qos.ClassCount]float64
	meanDelay, maxDelay time.Duration
}

func (machine *simulatedMachine) runBuilds(duration time.Duration, classes ...qos.Class) (result machineResult) {
	caps := [qos.ClassCount]int64{qos.ClassConversion: defaultCaps.Conversion, qos.ClassRepair: defaultCaps.Repair}
	tickCount := duration / tickInterval
	for range tickCount {
		for _, node := range machine.nodes {
			_ = node.scheduler.RunOperation(context.Background(), func() error { return nil })
			if machine.hasClients {
				_ = node.scheduler.RunTransfer(qos.WithClass(context.Background(), qos.ClassClient), newTransfer(true, chunkBytes), func(_, _ int64) error { return nil })
			}
		}
		machine.mutex.Lock()
		for _, node := range machine.nodes {
			for _, class := range classes {
				rate := node.rates[class]
				if rate == 0 {
					rate = caps[class]
				}
				byteCount := float64(rate) * tickInterval.Seconds()
				node.byteCounts[class] += int64(byteCount)
				machine.queuedBytes += byteCount
				result.bytesPerSecond[class] += byteCount / duration.Seconds()
			}
		}
		machine.queuedBytes = max(0, machine.queuedBytes-machine.bytesPerSecond*tickInterval.Seconds())
		machine.mutex.Unlock()
		delay := machine.nodes[0].GetQueueingDelay()
		result.meanDelay, result.maxDelay = result.meanDelay+delay/tickCount, max(result.maxDelay, delay)
		_ = clock.Sleep(context.Background(), tickInterval)
	}
	return result
}

func TestPacerStartsSlowlyAndReachesTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := &simulatedMachine{bytesPerSecond: 1e10, hasClients: true}
		machine.startNodes(t, 1)
		for range 2 {
			require.Less(t, machine.runBuilds(200*time.Millisecond, qos.ClassConversion).bytesPerSecond[qos.ClassConversion], 0.2*float64(defaultCaps.Conversion))
			machine.runBuilds(1500*time.Millisecond, qos.ClassConversion)
			require.InEpsilon(t, defaultCaps.Conversion, machine.runBuilds(time.Second, qos.ClassConversion).bytesPerSecond[qos.ClassConversion], 0.001)
			// Work that moves no bytes over the link does not replace the next slow start.
			machine.runBuilds(time.Minute)
		}
	})
}

// The target of a write uses its disk only once the whole request has arrived.
func TestLinkTrafficAloneEndsSlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := &simulatedMachine{bytesPerSecond: 1e10}
		machine.startNodes(t, 1)
		node := machine.nodes[0]
		for range 3 * time.Second / tickInterval {
			machine.mutex.Lock()
			node.byteCounts[qos.ClassConversion]++
			machine.mutex.Unlock()
			time.Sleep(tickInterval)
		}
		machine.mutex.Lock()
		defer machine.mutex.Unlock()
		require.Zero(t, node.rates[qos.ClassConversion], "expected no pace below the cap")
	})
}

func TestPacerFindsWhatTheMachineCarries(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount                  int
		classes                    []qos.Class
		maxMeanDelay, maxPeakDelay time.Duration
	}{
		"a split at 4 times the capacity":              {4, []qos.Class{qos.ClassConversion}, 20 * time.Millisecond, 100 * time.Millisecond},
		"a split and a repair at 4 times the capacity": {1, []qos.Class{qos.ClassConversion, qos.ClassRepair}, 20 * time.Millisecond, 100 * time.Millisecond},
		"20 nodes at 80 times the capacity":            {20, []qos.Class{qos.ClassConversion, qos.ClassRepair}, 200 * time.Millisecond, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				machine := &simulatedMachine{bytesPerSecond: 125e6, hasClients: true}
				machine.startNodes(t, test.nodeCount)
				t.Logf("start: %+v", machine.runBuilds(time.Minute, test.classes...))
				result := machine.runBuilds(time.Minute, test.classes...)
				t.Logf("steady state: %+v", result)
				require.Greater(t, result.bytesPerSecond[qos.ClassConversion]+result.bytesPerSecond[qos.ClassRepair], 0.7*machine.bytesPerSecond)
				require.Less(t, result.meanDelay, test.maxMeanDelay)
				require.Less(t, result.maxDelay, test.maxPeakDelay)
			})
		})
	}
}

func TestForeignDelaySlowsOnlyItsMachineAndStopsNothing(t *testing.T) {
	for _, test := range []struct {
		delay         time.Duration
		hasClients    bool
		expectedShare float64
	}{{0, true, 1}, {50 * time.Millisecond, false, 1}, {50 * time.Millisecond, true, 1.0 / 16}, {2 * time.Second, false, 1.0 / 256}} {
		synctest.Test(t, func(t *testing.T) {
			machine := &simulatedMachine{bytesPerSecond: 1e10, hasClients: test.hasClients, foreignDelay: test.delay}
			machine.startNodes(t, 1)
			machine.runBuilds(10*time.Second, qos.ClassConversion, qos.ClassRepair)
			rates := machine.runBuilds(time.Second, qos.ClassConversion, qos.ClassRepair).bytesPerSecond
			require.InEpsilon(t, test.expectedShare*float64(defaultCaps.Conversion), rates[qos.ClassConversion], 0.01, "%+v", test)
			require.InEpsilon(t, min(1, 2*test.expectedShare)*float64(defaultCaps.Repair), rates[qos.ClassRepair], 0.01, "%+v", test)

			machine.mutex.Lock()
			machine.foreignDelay = 0
			machine.mutex.Unlock()
			machine.runBuilds(15*time.Second, qos.ClassConversion)
			require.EqualValues(t, 1, machine.nodes[0].scheduler.GetShare())
		})
	}
}

func TestStealTimeDiscountsTheQueueingDelay(t *testing.T) {
	const stallDelay = 40 * time.Millisecond
	for name, test := range map[string]struct {
		machine      *simulatedMachine
		minRate      float64
		maxMeanDelay time.Duration
	}{
		"stalls alone do not slow the work": {
			&simulatedMachine{bytesPerSecond: 1e10, stealShare: 0.65, foreignDelay: stallDelay},
			0.99 * float64(defaultCaps.Conversion), 2 * stallDelay,
		},
		"a queue beside the stalls stays short": {
			&simulatedMachine{bytesPerSecond: 30e6, stealShare: 0.65, foreignDelay: stallDelay}, 21e6, 2 * stallDelay,
		},
		"little steal time allows little more delay": {
			&simulatedMachine{bytesPerSecond: 30e6, stealShare: 0.15}, 21e6, 20 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test.machine.hasClients = true
				test.machine.startNodes(t, 1)
				test.machine.runBuilds(10*time.Second, qos.ClassConversion)
				result := test.machine.runBuilds(time.Minute, qos.ClassConversion)
				t.Logf("%+v", result)
				require.Greater(t, result.bytesPerSecond[qos.ClassConversion], test.minRate)
				require.Less(t, result.meanDelay, test.maxMeanDelay)
			})
		})
	}
}

// startOnBusyProcessor returns a scheduler whose timers are late. The Go runtime preempts a goroutine after 10 ms, so
// the run queue delays each one for several times the target.
func startOnBusyProcessor(t *testing.T, readStealTime func() time.Duration) *scheduler.Scheduler {
	processorCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(processorCount) })
	ctx := t.Context()
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	capped := newCappedScheduler()
	tasks.Go(func() {
		capped.RunPacer(ctx, &simulatedNode{machine: &simulatedMachine{bytesPerSecond: 1}}, readStealTime)
	})
	var spinCount atomic.Int64
	for range 20 {
		tasks.Go(func() {
			for ctx.Err() == nil {
				spinCount.Add(1)
			}
		})
	}
	return capped
}

// Steal time from before the work began explains no lateness.
func TestBusyProcessorLowersTheShareWithoutALinkDelay(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	capped := startOnBusyProcessor(t, func() time.Duration { return time.Hour })
	require.Eventually(t, func() bool {
		return capped.RunOperation(t.Context(), func() error { return nil }) == nil && capped.GetShare() < 0.5
	}, time.Minute, tickInterval)
}

// All elapsed time counts as steal time, which thus explains any lateness.
func TestStealTimeDoesNotLowerTheShare(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	startedAt := time.Now()
	var readCount atomic.Int64
	capped := startOnBusyProcessor(t, func() time.Duration {
		readCount.Add(1)
		return time.Since(startedAt)
	})
	require.Eventually(t, func() bool {
		return capped.RunOperation(t.Context(), func() error { return nil }) == nil && readCount.Load() > 4
	}, time.Minute, tickInterval)
	require.EqualValues(t, 1, capped.GetShare())
}

// The machine carries a split at its cap, and a third of a repair beside it.
func TestRepairBesideASplitStartsSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := &simulatedMachine{bytesPerSecond: 250e6, hasClients: true}
		machine.startNodes(t, 1)
		machine.runBuilds(time.Minute, qos.ClassConversion)
		result := machine.runBuilds(10*time.Second, qos.ClassConversion, qos.ClassRepair)
		t.Logf("%+v", result)
		require.Less(t, result.maxDelay, 200*time.Millisecond)
		require.Greater(t, result.bytesPerSecond[qos.ClassRepair], 0.6*machine.bytesPerSecond)
	})
}
