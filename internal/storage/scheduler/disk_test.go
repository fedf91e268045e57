package scheduler_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage/scheduler"
)

const (
	runBytes    = 4 << 20
	sliceBlocks = 128
	chunkBytes  = 44 << 10
	measureTime = 10 * time.Minute
)

var defaultCaps = scheduler.Caps{Conversion: 125e6, Repair: 375e6}

func newCappedScheduler() *scheduler.Scheduler {
	capped := scheduler.New()
	capped.SetCaps(defaultCaps)
	return capped
}

func newTransfer(isRead bool, byteCount int64) scheduler.Transfer {
	return scheduler.Transfer{Ranges: shard.NewRanges(0, byteCount/shard.BlockSize), IsRead: isRead}
}

// simulatedDisk serves operations in the order of their arrival.
type simulatedDisk struct {
	bytesPerSecond float64
	// hasSeeks charges 2 to 22 ms for an operation that does not continue the stream of the previous one.
	hasSeeks bool

	mutex      sync.Mutex
	random     *rand.Rand
	freeAt     time.Time
	lastStream *int
}

func newHardDisk() *simulatedDisk {
	return &simulatedDisk{bytesPerSecond: 150e6, hasSeeks: true, random: rand.New(rand.NewPCG(1, 1))}
}

func (disk *simulatedDisk) transferBytes(stream *int, byteCount int64) {
	disk.mutex.Lock()
	seconds := float64(byteCount) / disk.bytesPerSecond
	if disk.hasSeeks && stream != disk.lastStream {
		seconds += 0.002 + 0.012*disk.random.Float64() + 0.00833*disk.random.Float64()
	}
	delay := max(0, time.Until(disk.freeAt)) + time.Duration(seconds*float64(time.Second))
	disk.freeAt, disk.lastStream = time.Now().Add(delay), stream
	disk.mutex.Unlock()
	time.Sleep(delay)
}

// transferRunner is a policy for background I/O.
type transferRunner interface {
	RunTransfer(ctx context.Context, transfer scheduler.Transfer, runSlice scheduler.SliceFunc) error
}

// dutyCycle is the alternative to the scheduler: slices for a fixed share of the time, whatever clients do.
type dutyCycle struct {
	share float64
	turn  chan struct{}
}

func (cycle dutyCycle) RunTransfer(ctx context.Context, transfer scheduler.Transfer, runSlice scheduler.SliceFunc) error {
	if qos.GetClass(ctx) == qos.ClassClient {
		return runSlice(0, transfer.Ranges.CountBlocks())
	}
	cycle.turn <- struct{}{}
	defer func() { <-cycle.turn }()
	for position := int64(0); position < transfer.Ranges.CountBlocks(); position += sliceBlocks {
		startedAt := time.Now()
		_ = runSlice(position, sliceBlocks)
		time.Sleep(time.Duration(float64(time.Since(startedAt)) * (1/cycle.share - 1)))
	}
	return nil
}

// clientLoad is in operations per second on one disk.
type clientLoad struct{ readRate, writeRate float64 }

// These loads are those of 4,000 disks with 2,500 gets/s, and 4,400 or 13,000 puts/s.
var (
	meanLoad = clientLoad{7.5, 16.5}
	peakLoad = clientLoad{7.5, 48.75}
)

type diskResult struct {
	bytesPerSecond [qos.ClassCount]float64
	// getP99 is that of the slowest of 12 reads.
	getP99 time.Duration
}

// runDiskLoad runs three streams for each of classes beside the clients.
func runDiskLoad(runner transferRunner, disk *simulatedDisk, load clientLoad, duration time.Duration, classes ...qos.Class) (result diskResult) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	runTransfer := func(ctx context.Context, isRead bool, stream *int, byteCount int64) {
		startedAt, class := time.Now(), qos.GetClass(ctx)
		err := runner.RunTransfer(ctx, newTransfer(isRead, byteCount), func(_, blockCount int64) error {
			disk.transferBytes(stream, blockCount*shard.BlockSize)
			return nil
		})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			result.bytesPerSecond[class] += float64(byteCount) / duration.Seconds()
		}
		if class == qos.ClassClient && isRead {
			latencies = append(latencies, time.Since(startedAt))
		}
	}
	for _, class := range slices.Repeat(classes, 3) {
		tasks.Go(func() {
			for stream := new(int); ctx.Err() == nil; {
				runTransfer(qos.WithClass(ctx, class), true, stream, runBytes)
			}
		})
	}
	random, clientRate := rand.New(rand.NewPCG(2, 2)), load.readRate+load.writeRate
	for clientRate > 0 && clock.Sleep(ctx, time.Duration(random.ExpFloat64()/clientRate*float64(time.Second))) == nil {
		isRead := random.Float64()*clientRate < load.readRate
		tasks.Go(func() { runTransfer(qos.WithClass(ctx, qos.ClassClient), isRead, new(int), chunkBytes) })
	}
	tasks.Wait()
	if len(latencies) > 0 {
		slices.Sort(latencies)
		result.getP99 = latencies[len(latencies)-1-len(latencies)/1200]
	}
	return result
}

func TestHardDiskRunsBackgroundWorkInItsIdleTime(t *testing.T) {
	for _, class := range []qos.Class{qos.ClassConversion, qos.ClassRepair} {
		synctest.Test(t, func(t *testing.T) {
			baseline := runDiskLoad(newCappedScheduler(), newHardDisk(), meanLoad, measureTime)
			result := runDiskLoad(newCappedScheduler(), newHardDisk(), meanLoad, measureTime, class)
			require.Greater(t, result.bytesPerSecond[class], 50e6)
			require.Less(t, result.getP99, baseline.getP99+26*time.Millisecond, "the longest seek and one slice take 26 ms")
		})
	}
}

// A duty cycle that is harmless at the peak load wastes the disk at the mean load, and the reverse.
func TestNoDutyCycleMatchesTheScheduler(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	synctest.Test(t, func(t *testing.T) {
		measureRunner := func(name string, runner transferRunner) (meanRate float64, peakP99 time.Duration) {
			mean := runDiskLoad(runner, newHardDisk(), meanLoad, measureTime, qos.ClassConversion)
			peak := runDiskLoad(runner, newHardDisk(), peakLoad, measureTime, qos.ClassConversion)
			t.Logf("%s: mean load %.1f MB/s, p99 %s; peak load %.1f MB/s, p99 %s", name,
				mean.bytesPerSecond[qos.ClassConversion]/1e6, mean.getP99, peak.bytesPerSecond[qos.ClassConversion]/1e6, peak.getP99)
			return mean.bytesPerSecond[qos.ClassConversion], peak.getP99
		}
		t.Logf("no background work: p99 %s at the mean load, %s at the peak load",
			runDiskLoad(scheduler.New(), newHardDisk(), meanLoad, measureTime).getP99, runDiskLoad(scheduler.New(), newHardDisk(), peakLoad, measureTime).getP99)
		expectedRate, expectedP99 := measureRunner("scheduler", newCappedScheduler())
		for _, share := range []float64{0.1, 0.3, 0.6, 1} {
			rate, p99 := measureRunner(fmt.Sprint("duty cycle ", share), dutyCycle{share, make(chan struct{}, 1)})
			require.True(t, rate < expectedRate/2 || p99 > expectedP99, "duty cycle %v", share)
		}
	})
}

func TestSolidStateDiskExceedsTheCapsBesideClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result := runDiskLoad(newCappedScheduler(), &simulatedDisk{bytesPerSecond: 1e9}, clientLoad{2000, 200}, 5*time.Second, qos.ClassConversion)
		require.Greater(t, result.bytesPerSecond[qos.ClassConversion], float64(defaultCaps.Conversion+defaultCaps.Repair))
		require.Less(t, result.getP99, 10*time.Millisecond)
	})
}

func TestWindowShrinksWhenTheDiskSlowsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		capped := newCappedScheduler()
		runDiskLoad(capped, &simulatedDisk{bytesPerSecond: 5e9}, clientLoad{}, time.Second, qos.ClassRepair)
		runDiskLoad(capped, newHardDisk(), clientLoad{readRate: 7.5}, 5*time.Second, qos.ClassRepair)
		require.Less(t, runDiskLoad(capped, newHardDisk(), clientLoad{readRate: 7.5}, time.Minute, qos.ClassRepair).getP99, 70*time.Millisecond)
	})
}

func TestRepairGoesFirstAndNoClassStarves(t *testing.T) {
	for _, load := range []clientLoad{{}, meanLoad, {readRate: 75}} {
		synctest.Test(t, func(t *testing.T) {
			rates := runDiskLoad(newCappedScheduler(), newHardDisk(), load, 2*time.Minute, qos.ClassRepair, qos.ClassConversion, qos.ClassScrub, qos.ClassPacking).bytesPerSecond
			require.GreaterOrEqual(t, rates[qos.ClassRepair], rates[qos.ClassConversion], "load %v", load)
			require.GreaterOrEqual(t, rates[qos.ClassConversion], rates[qos.ClassPacking], "load %v", load)
			require.Greater(t, slices.Min(rates[qos.ClassRepair:qos.ClassPacking+1]), 1e5, "load %v", load)
			if load.readRate < 75 {
				require.Greater(t, rates[qos.ClassRepair], 4*rates[qos.ClassConversion], "load %v", load)
			}
		})
	}
}

func TestOperationWaitsForAClientButNotForever(t *testing.T) {
	for clientDuration, expectedDelay := range map[time.Duration]time.Duration{time.Millisecond: time.Millisecond, time.Hour: 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			capped := newCappedScheduler()
			var client sync.WaitGroup
			defer client.Wait()
			client.Go(func() {
				_ = capped.RunTransfer(qos.WithClass(t.Context(), qos.ClassClient), newTransfer(true, chunkBytes), func(_, _ int64) error { return clock.Sleep(t.Context(), clientDuration) })
			})
			synctest.Wait()
			startedAt := time.Now()
			require.NoError(t, capped.RunOperation(t.Context(), func() error { return nil }))
			require.Equal(t, expectedDelay, time.Since(startedAt))
		})
	}
}

func TestFailedAndCancelledRequestsLeaveTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		capped, ctx, failure := newCappedScheduler(), qos.WithClass(t.Context(), qos.ClassScrub), errors.New("disk failure")
		var isRunning atomic.Bool
		go func() {
			_ = capped.RunTransfer(ctx, newTransfer(true, runBytes), func(_, _ int64) error {
				isRunning.Store(true)
				defer isRunning.Store(false)
				time.Sleep(time.Minute)
				return failure
			})
		}()
		synctest.Wait()
		timeoutCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		require.ErrorIs(t, capped.RunOperation(timeoutCtx, func() error { return nil }), context.DeadlineExceeded)
		var nextPosition int64
		require.NoError(t, capped.RunTransfer(ctx, newTransfer(false, runBytes-shard.BlockSize), func(position, blockCount int64) error {
			require.False(t, isRunning.Load())
			require.Equal(t, nextPosition, position)
			nextPosition += blockCount
			return nil
		}))
		require.EqualValues(t, runBytes/shard.BlockSize-1, nextPosition)
	})
}

func TestAdjacentTransfersRunInTheOrderOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		capped, startBlocks := newCappedScheduler(), make(chan int64, 5)
		var transfers sync.WaitGroup
		for _, startBlock := range []int64{0, 21, 50, 1, 20} {
			transfers.Go(func() {
				_ = capped.RunTransfer(qos.WithClass(t.Context(), qos.ClassRepair), scheduler.Transfer{Ranges: shard.NewRanges(startBlock, 1)}, func(_, _ int64) error {
					startBlocks <- startBlock
					return clock.Sleep(t.Context(), time.Second)
				})
			})
			time.Sleep(time.Millisecond)
		}
		transfers.Wait()
		for _, expected := range []int64{0, 1, 20, 21, 50} {
			require.Equal(t, expected, <-startBlocks)
		}
	})
}

// F1096: the disk has 5 operations a second, so its queue takes over 2 minutes, and a leader waits for 1.
func TestShortRequestsAndTransfersShareAVerySlowDisk(t *testing.T) {
	const sliceDuration, transferCount, shortCount = 200 * time.Millisecond, 280, 40
	synctest.Test(t, func(t *testing.T) {
		capped := newCappedScheduler()
		ctx, cancel := context.WithTimeout(t.Context(), measureTime)
		defer cancel()
		var transferSliceCount, shortSliceCount, timeoutCount atomic.Int64
		newSliceFunc := func(sliceCount *atomic.Int64) scheduler.SliceFunc {
			return func(_, _ int64) error {
				time.Sleep(sliceDuration)
				sliceCount.Add(1)
				return nil
			}
		}
		var callers sync.WaitGroup
		for range transferCount {
			callers.Go(func() {
				for ctx.Err() == nil {
					_ = capped.RunTransfer(qos.WithClass(ctx, qos.ClassRepair), newTransfer(true, 1<<20),
						newSliceFunc(&transferSliceCount))
				}
			})
		}
		synctest.Wait()
		runSlice := newSliceFunc(&shortSliceCount)
		for index := range shortCount {
			callers.Go(func() {
				for ctx.Err() == nil {
					callCtx, cancelCall := context.WithTimeout(qos.WithClass(ctx, qos.ClassConversion), time.Minute)
					var err error
					if index%2 == 0 {
						err = capped.RunOperation(callCtx, func() error { return runSlice(0, 0) })
					} else {
						err = capped.RunTransfer(callCtx, newTransfer(true, 2*shard.BlockSize), runSlice)
					}
					cancelCall()
					if err != nil && ctx.Err() == nil {
						timeoutCount.Add(1)
					}
				}
			})
		}
		callers.Wait()
		require.Zero(t, timeoutCount.Load())
		require.GreaterOrEqual(t, transferSliceCount.Load(), shortSliceCount.Load())
	})
}
