package diskthrottle_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/storage/diskthrottle"
)

const (
	pieceBytes = 4 << 20
	readBytes  = 88 << 10
	networkCap = 125e6
)

type diskModel struct {
	seekTime       time.Duration
	bytesPerSecond float64
}

var (
	hardDisk       = diskModel{5 * time.Millisecond, 150 << 20}
	solidStateDisk = diskModel{50 * time.Microsecond, 2500 << 20}
)

// simulatedDisk serves one transfer at a time, in the order of arrival.
type simulatedDisk struct {
	diskModel
	mutex     sync.Mutex
	busyUntil time.Time
}

func (disk *simulatedDisk) transferBytes(_, length int64) error {
	disk.mutex.Lock()
	wait := max(0, time.Until(disk.busyUntil)) + disk.seekTime + time.Duration(float64(length)/disk.bytesPerSecond*1e9)
	disk.busyUntil = time.Now().Add(wait)
	disk.mutex.Unlock()
	time.Sleep(wait)
	return nil
}

type scenario struct {
	disk diskModel
	// processCount throttles share the disk. The first has the clients.
	processCount   int
	isDisabled     bool
	readsPerSecond float64
	classes        []qos.Class
	duration       time.Duration
}

type outcome struct {
	readP99 time.Duration
	// bytesPerSecond is the mean of the processes.
	bytesPerSecond [qos.ClassCount]float64
}

// runScenario has clients read for a tenth of the duration before the background classes start.
func runScenario(t *testing.T, setup scenario) (result outcome) {
	synctest.Test(t, func(t *testing.T) {
		disk, throttles := &simulatedDisk{diskModel: setup.disk}, make([]diskthrottle.Throttle, max(1, setup.processCount))
		for index := range throttles {
			throttles[index].SetEnabled(!setup.isDisabled)
		}
		runReads(t.Context(), &throttles[0], disk, setup.readsPerSecond, setup.duration/10)
		ctx, cancel := context.WithTimeout(t.Context(), setup.duration)
		defer cancel()
		var byteCounts [qos.ClassCount]atomic.Int64
		var workers sync.WaitGroup
		for index := range throttles {
			for _, class := range setup.classes {
				network := rate.NewLimiter(networkCap, pieceBytes)
				for range 8 {
					workers.Go(func() {
						for network.WaitN(ctx, pieceBytes) == nil {
							_ = throttles[index].RunTransfer(qos.WithClass(ctx, class), true, pieceBytes, func(offset, length int64) error {
								byteCounts[class].Add(length)
								return disk.transferBytes(offset, length)
							})
						}
					})
				}
			}
		}
		result.readP99 = runReads(t.Context(), &throttles[0], disk, setup.readsPerSecond, setup.duration)
		workers.Wait()
		for class := range byteCounts {
			result.bytesPerSecond[class] = float64(byteCounts[class].Load()) / setup.duration.Seconds() / float64(len(throttles))
		}
	})
	t.Logf("%+v: p99 %s, bytes/s %.3g", setup, result.readP99, result.bytesPerSecond[qos.ClassRepair:])
	return result
}

// runReads issues Poisson arrivals and returns their p99 latency.
func runReads(ctx context.Context, throttle *diskthrottle.Throttle, disk *simulatedDisk, readsPerSecond float64, duration time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(qos.WithClass(ctx, qos.ClassClient), duration)
	defer cancel()
	random, latencies := rand.New(rand.NewPCG(1, 2)), []*time.Duration{new(time.Duration)}
	var reads sync.WaitGroup
	for clock.Sleep(ctx, time.Duration(min(random.ExpFloat64()/readsPerSecond, duration.Seconds()+1)*1e9)) == nil {
		latency, startTime := new(time.Duration), time.Now()
		latencies = append(latencies, latency)
		reads.Go(func() {
			_ = throttle.RunTransfer(ctx, true, readBytes, disk.transferBytes)
			*latency = time.Since(startTime)
		})
	}
	reads.Wait()
	slices.SortFunc(latencies, func(a, b *time.Duration) int { return int(*a - *b) })
	return *latencies[len(latencies)*99/100]
}

var conversion = []qos.Class{qos.ClassConversion}

func TestWaveKeepsReadLatencyOnHardDisk(t *testing.T) {
	for _, readsPerSecond := range []float64{5, 30, 90} {
		setup := scenario{disk: hardDisk, readsPerSecond: readsPerSecond, duration: 5 * time.Minute}
		baseline := runScenario(t, setup)
		setup.classes = conversion
		throttled := runScenario(t, setup)
		assert.Less(t, throttled.readP99, min(50*time.Millisecond, baseline.readP99*3/2))
		assert.Greater(t, throttled.bytesPerSecond[qos.ClassConversion], 5e6)
		setup.isDisabled = true
		assert.Greater(t, runScenario(t, setup).readP99, baseline.readP99*3/2)
	}
}

func TestFastDiskReachesNetworkCap(t *testing.T) {
	for _, setup := range []scenario{{}, {readsPerSecond: 2000}, {processCount: 18}} {
		setup.disk, setup.classes, setup.duration = solidStateDisk, conversion, 30*time.Second
		result := runScenario(t, setup)
		assert.Greater(t, result.bytesPerSecond[qos.ClassConversion], 0.97*networkCap)
		assert.Less(t, result.readP99, 2*time.Millisecond)
	}
}

func TestIdleHardDiskIsKeptBusy(t *testing.T) {
	result := runScenario(t, scenario{disk: hardDisk, classes: conversion, duration: time.Minute})
	require.Greater(t, result.bytesPerSecond[qos.ClassConversion], 50e6)
}

var backgroundClasses = []qos.Class{qos.ClassRepair, qos.ClassConversion, qos.ClassScrub}

func TestClassesHavePriorities(t *testing.T) {
	rates := runScenario(t, scenario{disk: hardDisk, classes: backgroundClasses, duration: 5 * time.Minute}).bytesPerSecond
	assert.Greater(t, rates[qos.ClassRepair], rates[qos.ClassConversion])
	assert.Greater(t, rates[qos.ClassConversion], rates[qos.ClassScrub])
}

func TestOverloadedDiskStarvesNoClass(t *testing.T) {
	rates := runScenario(t, scenario{disk: hardDisk, readsPerSecond: 165, classes: backgroundClasses, duration: 5 * time.Minute}).bytesPerSecond
	assert.Greater(t, slices.Min(rates[qos.ClassRepair:]), 5e5)
}

func TestCancelledTransferLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, disk := &diskthrottle.Throttle{}, &simulatedDisk{diskModel: diskModel{time.Minute, 1 << 30}}
		throttle.SetEnabled(true)
		ctx := qos.WithClass(t.Context(), qos.ClassScrub)
		go func() { _ = throttle.RunTransfer(ctx, true, 2*pieceBytes, disk.transferBytes) }()
		synctest.Wait()
		timeoutCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		require.ErrorIs(t, throttle.RunTransfer(timeoutCtx, true, 1, disk.transferBytes), context.DeadlineExceeded)
		var nextOffset int64
		require.NoError(t, throttle.RunTransfer(ctx, false, pieceBytes-1, func(offset, length int64) error {
			require.Equal(t, nextOffset, offset)
			nextOffset += length
			return disk.transferBytes(offset, length)
		}))
		require.EqualValues(t, pieceBytes-1, nextOffset)
	})
}

// TestReportedLatencyPacesFastDisk has a disk whose own reads are always fast.
func TestReportedLatencyPacesFastDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, disk := &diskthrottle.Throttle{}, &simulatedDisk{diskModel: solidStateDisk}
		throttle.SetEnabled(true)
		measureWave := func(reportedLatency time.Duration) (bytesPerSecond int64) {
			const seconds = 20
			ctx, cancel := context.WithTimeout(qos.WithClass(t.Context(), qos.ClassConversion), seconds*time.Second)
			defer cancel()
			var byteCount atomic.Int64
			var workers sync.WaitGroup
			for range 2 {
				workers.Go(func() {
					for ctx.Err() == nil {
						_ = throttle.RunTransfer(ctx, true, pieceBytes, func(offset, length int64) error {
							byteCount.Add(length)
							return disk.transferBytes(offset, length)
						})
					}
				})
			}
			for clock.Sleep(ctx, time.Millisecond) == nil {
				throttle.ReportLatency(reportedLatency)
				_ = throttle.RunTransfer(qos.WithClass(ctx, qos.ClassClient), true, readBytes, func(_, _ int64) error { return nil })
			}
			workers.Wait()
			return byteCount.Load() / seconds
		}
		runReads(t.Context(), throttle, disk, 100, time.Second)
		require.InDelta(t, 8e6, measureWave(time.Second/10), 4e6, "delayed reads leave only the minimum")
		require.Greater(t, measureWave(time.Millisecond), int64(networkCap))
	})
}

func TestBacksOffOnlyWhileClientsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := &diskthrottle.Throttle{}
		throttle.SetEnabled(true)
		require.False(t, throttle.IsBackingOff())
		runReads(t.Context(), throttle, &simulatedDisk{diskModel: solidStateDisk}, 100, time.Second)
		require.True(t, throttle.IsBackingOff())
		time.Sleep(time.Minute)
		require.False(t, throttle.IsBackingOff())
	})
}
