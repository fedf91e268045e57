package build_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/shard"
	"restripe/internal/storage/build"
)

const (
	usedSlots   = 12
	batchBlocks = 1024
	// maxRunningBatches is the load limit of a node that serves no transfers.
	maxRunningBatches = 3
)

// testNode is a real queue whose batches take batchDuration and move no bytes.
type testNode struct {
	*build.Queue
	batchDuration atomic.Int64
	// The cluster's mutex guards these counts.
	batchCount, runningCount, maxRunningCount int
}

// testCluster implements build.Nodes.
type testCluster struct {
	nodes    map[topology.NodeID]*testNode
	builders []topology.NodeID
	// failurePercent of the requests, and as many of the responses, are lost.
	failurePercent int
	layoutDigest   uint64
	// finishedTransferCount is what each batch finishes as soon as it has started.
	finishedTransferCount int
	callCount             atomic.Int64

	mutex  sync.Mutex
	random *rand.Rand
	// written holds what finished batches have covered, and writtenBlocks counts repetitions too.
	written       map[build.Key]shard.Ranges
	writtenBlocks int64
	startedOn     map[int64][]topology.NodeID
}

func runWithCluster(t *testing.T, nodeCount int, batchDuration time.Duration, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			nodes: map[topology.NodeID]*testNode{}, random: rand.New(rand.NewPCG(1, 0)),
			written: map[build.Key]shard.Ranges{}, startedOn: map[int64][]topology.NodeID{},
			finishedTransferCount: build.TransfersPerBatch,
		}
		for id := range topology.NodeID(nodeCount) {
			node := &testNode{Queue: build.NewQueue()}
			node.batchDuration.Store(int64(batchDuration))
			c.nodes[id+1], c.builders = node, append(c.builders, id+1)
			defer node.Close()
		}
		test(t, c)
	})
}

func (c *testCluster) newBatchFunc(id topology.NodeID, key build.Key) build.BatchFunc {
	return func(ctx context.Context, rows shard.RowSet, progress *build.Progress) build.Report {
		progress.FinishTransfers(c.finishedTransferCount)
		node, ranges := c.nodes[id], rows.GetRanges()
		c.mutex.Lock()
		node.runningCount++
		node.maxRunningCount = max(node.maxRunningCount, node.runningCount)
		if len(ranges) > 0 {
			c.startedOn[ranges[0].Start] = append(c.startedOn[ranges[0].Start], id)
		}
		c.mutex.Unlock()
		err := clock.Sleep(ctx, time.Duration(node.batchDuration.Load()))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		node.runningCount--
		if err == nil {
			node.batchCount++
			c.written[key], c.writtenBlocks = c.written[key].AddRanges(ranges), c.writtenBlocks+ranges.CountBlocks()
		}
		return build.Report{Failure: errkind.EncodeError(err)}
	}
}

func runCall[Result any](c *testCluster, call func() (Result, error)) (result Result, err error) {
	c.callCount.Add(1)
	c.mutex.Lock()
	losesRequest, losesResponse := c.random.IntN(100) < c.failurePercent, c.random.IntN(100) < c.failurePercent
	c.mutex.Unlock()
	if !losesRequest {
		result, err = call()
	}
	if losesRequest || losesResponse {
		return *new(Result), errkind.Unavailable.Errorf("the call was lost")
	}
	return result, err
}

func (c *testCluster) PollJob(ctx context.Context, node topology.NodeID, id build.JobID, job *build.Job) (build.Status, error) {
	return runCall(c, func() (build.Status, error) {
		if job != nil {
			submitted := *job
			submitted.LayoutDigest = c.layoutDigest
			if err := c.nodes[node].SubmitJob(id, submitted, c.newBatchFunc(node, id.Key)); err != nil {
				return build.Status{}, err
			}
		}
		return c.nodes[node].PollJob(ctx, id, c.layoutDigest)
	})
}

func (c *testCluster) ShortenJob(_ context.Context, node topology.NodeID, id build.JobID, command build.Command) (build.Status, error) {
	return runCall(c, func() (build.Status, error) { return c.nodes[node].ShortenJob(id, command) })
}

func (c *testCluster) ListJobs(_ context.Context, node topology.NodeID, key build.Key) ([]build.ListedJob, error) {
	return runCall(c, func() ([]build.ListedJob, error) { return c.nodes[node].ListJobs(key), nil })
}

func (c *testCluster) getWrittenBlocks() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writtenBlocks
}

func newPlan(volume shard.VolumeID, class qos.Class, blockCount int64) build.Plan {
	span := shard.Range{Count: blockCount}
	return build.Plan{Key: build.Key{Volume: volume}, Job: build.Job{Class: class, Span: span, Rows: shard.RowSet{usedSlots: {span}}, BatchBlocks: batchBlocks}}
}

func (c *testCluster) startDriver(t *testing.T, plan build.Plan, priority float64) *build.Driver {
	driver := build.NewDriver(t.Context(), c, plan)
	t.Cleanup(driver.Close)
	driver.SetPolicy(build.Policy{Builders: c.builders, GetPriority: func(float64) float64 { return priority }})
	return driver
}

// runDriver handles events until the driver has finished, or for maxDuration.
func runDriver(driver *build.Driver, maxDuration time.Duration) {
	for timeout := time.After(maxDuration); !driver.IsFinished(); {
		select {
		case event := <-driver.GetEvents():
			driver.HandleEvent(event)
		case <-timeout:
			return
		}
	}
}

func (c *testCluster) requireBuilt(t *testing.T, driver *build.Driver, plan build.Plan) {
	t.Helper()
	require.Empty(t, driver.GetReports())
	require.Equal(t, shard.Ranges{plan.Span}, driver.GetBuiltSpans())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Equal(t, plan.Rows.GetRanges(), c.written[plan.Key])
}

func TestFullVolumeBuildsForHoursWithoutTimeoutOrRepetition(t *testing.T) {
	runWithCluster(t, 9, time.Minute, func(t *testing.T, c *testCluster) {
		plan, startTime := newPlan(1, qos.ClassConversion, 64<<30/usedSlots/shard.BlockSize), time.Now()
		driver := c.startDriver(t, plan, 0)
		runDriver(driver, 24*time.Hour)
		c.requireBuilt(t, driver, plan)
		require.Equal(t, plan.Span.Count, c.getWrittenBlocks())
		// 1,366 batches on 9 builders take 152 minutes.
		require.InDelta(t, 152, time.Since(startTime).Minutes(), 2)
	})
}

func TestJobThatStopsAdvancingFails(t *testing.T) {
	runWithCluster(t, 1, time.Hour, func(t *testing.T, c *testCluster) {
		driver := c.startDriver(t, newPlan(1, qos.ClassConversion, batchBlocks), 0)
		runDriver(driver, 10*time.Minute)
		require.Len(t, driver.GetReports(), 1)
		require.ErrorContains(t, driver.GetReports()[0].Failure.DecodeError(), "stopped advancing")
		require.Empty(t, driver.GetBuiltSpans())
	})
}

func TestNewLeaderAdoptsJobsAndRepeatsNothing(t *testing.T) {
	runWithCluster(t, 9, time.Second, func(t *testing.T, c *testCluster) {
		plan := newPlan(1, qos.ClassConversion, 900*batchBlocks)
		for range 4 {
			// No leader records any progress.
			driver := c.startDriver(t, plan, 0)
			runDriver(driver, 11500*time.Millisecond)
			driver.Close()
			blocksAtFailure := c.getWrittenBlocks()
			time.Sleep(3 * time.Second)
			require.Greater(t, c.getWrittenBlocks(), blocksAtFailure, "the jobs run without a leader")
			plan.FormerBuilders = c.builders
		}
		driver := c.startDriver(t, plan, 0)
		runDriver(driver, time.Hour)
		c.requireBuilt(t, driver, plan)
		require.Equal(t, plan.Span.Count, c.getWrittenBlocks())
	})
}

func TestNewLeaderCountsRowsThatWereBuiltAndThenFreed(t *testing.T) {
	runWithCluster(t, 9, time.Second, func(t *testing.T, c *testCluster) {
		plan := newPlan(1, qos.ClassConversion, 900*batchBlocks)
		driver := c.startDriver(t, plan, 0)
		runDriver(driver, 11500*time.Millisecond)
		driver.Close()
		// The first batch is built, and no job has been given the last.
		plan.Rows, plan.FormerBuilders = shard.RowSet{usedSlots: shard.NewRanges(batchBlocks, 898*batchBlocks)}, c.builders
		driver = c.startDriver(t, plan, 0)
		runDriver(driver, time.Hour)
		require.Equal(t, shard.RowSet{usedSlots: shard.NewRanges(0, 899*batchBlocks)}, driver.GetBuiltRows())
		require.Equal(t, driver.GetBuiltRows().CountBlocks(), c.getWrittenBlocks())
	})
}

func TestFailedCallsDoNotRaiseTheLoadOfANode(t *testing.T) {
	runWithCluster(t, 5, time.Second, func(t *testing.T, c *testCluster) {
		c.failurePercent = 20
		var leaders sync.WaitGroup
		var checks []func()
		for volume := range shard.VolumeID(20) {
			plan := newPlan(volume, qos.ClassConversion, 40*batchBlocks)
			driver := c.startDriver(t, plan, 0)
			leaders.Go(func() { runDriver(driver, time.Hour) })
			checks = append(checks, func() { c.requireBuilt(t, driver, plan) })
		}
		leaders.Wait()
		for _, check := range checks {
			check()
		}
		require.EqualValues(t, 20*40*batchBlocks, c.getWrittenBlocks())
		for _, node := range c.nodes {
			require.Equal(t, maxRunningBatches, node.maxRunningCount)
		}
	})
}

func TestNodeRunsBatchesUpToItsBatchCountAndItsLoadLimit(t *testing.T) {
	for _, test := range []struct{ batchCount, finishedTransferCount, servedCount, expectedCount int }{
		{5, build.TransfersPerBatch, 0, 5},
		{1, build.TransfersPerBatch, 0, 1},
		// The limit is a load of 24, and a batch starts with 9.
		{5, 0, 0, 3},
		{5, 3, 0, 4},
		{5, 3, 18, 1},
	} {
		runWithCluster(t, 1, time.Second, func(t *testing.T, c *testCluster) {
			plan := newPlan(1, qos.ClassConversion, 40*batchBlocks)
			plan.BatchCount, c.finishedTransferCount = test.batchCount, test.finishedTransferCount
			for range test.servedCount {
				defer c.nodes[1].TrackTransfer(qos.ClassConversion)()
			}
			driver := c.startDriver(t, plan, 0)
			runDriver(driver, time.Hour)
			c.requireBuilt(t, driver, plan)
			require.Equal(t, test.expectedCount, c.nodes[1].maxRunningCount, "%+v", test)
		})
	}
}

// measureBuild returns the duration of a build of one batch per builder, behind 10 long builds of busyClass.
func measureBuild(t *testing.T, busyClass, class qos.Class, priority float64) (duration time.Duration) {
	runWithCluster(t, 9, time.Second, func(t *testing.T, c *testCluster) {
		var leaders sync.WaitGroup
		defer leaders.Wait()
		for volume := range shard.VolumeID(10) {
			driver := c.startDriver(t, newPlan(volume, busyClass, 900*batchBlocks), 0)
			leaders.Go(func() { runDriver(driver, time.Hour) })
		}
		time.Sleep(2500 * time.Millisecond)
		plan, startTime := newPlan(10, class, 9*batchBlocks), time.Now()
		driver := c.startDriver(t, plan, priority)
		runDriver(driver, time.Hour)
		duration = time.Since(startTime)
		c.requireBuilt(t, driver, plan)
	})
	return duration
}

func TestRepairWaitsForNoConversion(t *testing.T) {
	require.Equal(t, time.Second, measureBuild(t, qos.ClassConversion, qos.ClassRepair, -3))
}

func TestMostEndangeredRepairWaitsForOneBatchOnly(t *testing.T) {
	require.Equal(t, 1500*time.Millisecond, measureBuild(t, qos.ClassRepair, qos.ClassRepair, 1))
	require.Greater(t, measureBuild(t, qos.ClassRepair, qos.ClassRepair, 0), time.Minute)
}

func TestBlocksFlowAwayFromBusyBuilders(t *testing.T) {
	runWithCluster(t, 9, time.Second, func(t *testing.T, c *testCluster) {
		c.nodes[1].batchDuration.Store(int64(10 * time.Second))
		for range 100 {
			defer c.nodes[2].TrackTransfer(qos.ClassConversion)()
		}
		plan, startTime := newPlan(1, qos.ClassConversion, 710*batchBlocks), time.Now()
		driver := c.startDriver(t, plan, 0)
		runDriver(driver, time.Hour)
		c.requireBuilt(t, driver, plan)
		require.Zero(t, c.nodes[2].batchCount, "the node is the bottleneck of other builders")
		require.LessOrEqual(t, time.Since(startTime), 110*time.Second, "the builders finish 7.1 batches per second")
		require.Less(t, c.callCount.Load(), int64(710/2))
	})
}

func TestJobsEndWithoutRepeatingBatches(t *testing.T) {
	for name, endJobs := range map[string]func(*testCluster, *build.Driver){
		"stop": func(_ *testCluster, driver *build.Driver) {
			driver.SetPolicy(build.Policy{})
			runDriver(driver, time.Second)
		},
		"cancel": func(_ *testCluster, driver *build.Driver) { driver.CancelJobs() },
		"pause without a leader": func(c *testCluster, _ *build.Driver) {
			for _, node := range c.nodes {
				node.SetPaused(qos.ClassConversion, func(*build.Job) bool { return true })
			}
			time.Sleep(time.Second)
		},
		"no leader": func(_ *testCluster, driver *build.Driver) {
			driver.Close()
			time.Sleep(3 * build.PollDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			// No batch ends at the instant of a timeout, where it could be written and yet count as cancelled.
			runWithCluster(t, 9, 1001*time.Millisecond, func(t *testing.T, c *testCluster) {
				plan := newPlan(1, qos.ClassConversion, 1800*batchBlocks)
				driver := c.startDriver(t, plan, 0)
				runDriver(driver, 3500*time.Millisecond)
				endJobs(c, driver)
				driver.Close()
				writtenBlocks := c.getWrittenBlocks()
				time.Sleep(time.Minute)
				require.Equal(t, writtenBlocks, c.getWrittenBlocks())

				for _, node := range c.nodes {
					node.SetPaused(qos.ClassConversion, nil)
				}
				plan.FormerBuilders = c.builders
				driver = c.startDriver(t, plan, 0)
				runDriver(driver, time.Hour)
				c.requireBuilt(t, driver, plan)
				require.Equal(t, plan.Span.Count, c.getWrittenBlocks())
				for startBlock, nodes := range c.startedOn {
					require.Equal(t, nodes[0], nodes[len(nodes)-1], "the interrupted batch at block %d returns to the node with its inputs", startBlock)
				}
			})
		})
	}
}

func TestJobWithAnOutdatedLayoutIsReplacedAtOnce(t *testing.T) {
	runWithCluster(t, 1, time.Hour, func(t *testing.T, c *testCluster) {
		plan := newPlan(1, qos.ClassConversion, batchBlocks)
		driver := c.startDriver(t, plan, 0)
		runDriver(driver, time.Second)
		driver.Close()
		c.nodes[1].batchDuration.Store(int64(time.Second))
		c.layoutDigest, plan.FormerBuilders = 1, c.builders
		driver = c.startDriver(t, plan, 0)
		runDriver(driver, 2*time.Second)
		c.requireBuilt(t, driver, plan)
	})
}

func TestJobOfADownBuilderIsAssignedAgainLast(t *testing.T) {
	runWithCluster(t, 9, time.Second, func(t *testing.T, c *testCluster) {
		c.nodes[9].batchDuration.Store(int64(time.Hour))
		plan := newPlan(1, qos.ClassRepair, 400*batchBlocks)
		driver := c.startDriver(t, plan, 0)
		driver.SetPolicy(build.Policy{Builders: c.builders[:8], DownNodes: c.builders[8:], GetPriority: func(float64) float64 { return 0 }})
		runDriver(driver, time.Minute)
		c.requireBuilt(t, driver, plan)
	})
}

func TestJobsCoverExactlyTheLiveBlocksOfASparseVolume(t *testing.T) {
	runWithCluster(t, 3, time.Second, func(t *testing.T, c *testCluster) {
		random := rand.New(rand.NewPCG(2, 0))
		plan := newPlan(1, qos.ClassConversion, 0)
		plan.Rows = shard.RowSet{}
		for range 2000 {
			row, slots := shard.Range{Start: plan.Span.Count + random.Int64N(3)*random.Int64N(2000), Count: 1 + random.Int64N(256)}, 1+random.IntN(usedSlots)
			plan.Rows[slots], plan.Span.Count = plan.Rows[slots].AppendRange(row), row.GetEnd()
		}
		driver := c.startDriver(t, plan, 0)
		runDriver(driver, time.Hour)
		c.requireBuilt(t, driver, plan)
		require.Equal(t, plan.Rows.CountBlocks(), c.getWrittenBlocks())
	})
}
