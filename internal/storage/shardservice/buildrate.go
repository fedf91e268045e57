package shardservice

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage/scheduler"
)

const (
	// hardDiskReadRate stands for the rate of a hard disk until one has been measured. A synced write takes it
	// hardDiskWriteCost times as long as a read. See journal/durations.md.
	hardDiskReadRate  = 115e6
	hardDiskWriteCost = 2.5
	rateWindow        = 3 * time.Second
	// A window in which builds have used the disk for less than minBusyFraction says little about its limit, because
	// a low cap makes the transfers short.
	minBusyFraction = 0.5
)

// buildRateMeter measures the bytes per second that a disk reads and writes for conversions and repairs, while at least
// one of their transfers runs or waits for it. The time that clients take thus lowers the rate. A write counts as the
// bytes that the disk could have read instead.
type buildRateMeter struct {
	mutex sync.Mutex
	// bytesPerSecond is 0 while the disk has not been a limit.
	bytesPerSecond float64
	transferCount  int
	// The other fields describe the window from startedAt to updatedAt.
	startedAt, updatedAt time.Time
	busyDuration         time.Duration
	byteCount            int64
}

func (meter *buildRateMeter) startTransfer() {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if meter.transferCount == 0 && time.Since(meter.updatedAt) > rateWindow {
		meter.startWindowLocked()
	}
	meter.addTransfersLocked(1)
}

func (meter *buildRateMeter) finishTransfer(byteCount int64) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.addTransfersLocked(-1)
	meter.byteCount += byteCount
	seconds := time.Since(meter.startedAt).Seconds()
	if seconds < rateWindow.Seconds() {
		return
	}
	isBusy := meter.busyDuration.Seconds() >= minBusyFraction*seconds
	// A disk that has become faster is never that busy.
	isTooLow := meter.bytesPerSecond > 0 && float64(meter.byteCount) > meter.bytesPerSecond*seconds*minBusyFraction
	if meter.byteCount > 0 && meter.busyDuration > 0 && (isBusy || isTooLow) {
		sample := float64(meter.byteCount) / meter.busyDuration.Seconds()
		if meter.bytesPerSecond == 0 {
			meter.bytesPerSecond = sample
		}
		meter.bytesPerSecond += (sample - meter.bytesPerSecond) / 4
	}
	meter.startWindowLocked()
}

func (meter *buildRateMeter) startWindowLocked() {
	meter.startedAt, meter.busyDuration, meter.byteCount = time.Now(), 0, 0
}

func (meter *buildRateMeter) addTransfersLocked(count int) {
	now := time.Now()
	if meter.transferCount > 0 {
		meter.busyDuration += now.Sub(meter.updatedAt)
	}
	meter.transferCount += count
	meter.updatedAt = now
}

func (meter *buildRateMeter) getRate() float64 {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	return meter.bytesPerSecond
}

// GetBuildRates returns the bytes per second that the disk reads, or else writes, for conversions and repairs. Both are
// 0 if no limit is known.
func (service *Service) GetBuildRates() (readRate, writeRate int64, isMeasured bool) {
	rate := service.buildRate.getRate()
	isMeasured = rate > 0
	if !isMeasured && service.store.IsOnHardDisk() {
		rate = hardDiskReadRate
	}
	return int64(rate), int64(rate / service.getWriteCost()), isMeasured
}

func (service *Service) getWriteCost() float64 {
	if service.store.IsOnHardDisk() {
		return hardDiskWriteCost
	}
	return 1
}

// runTransfer passes transfer to the scheduler.
func (service *Service) runTransfer(
	ctx context.Context, transfer scheduler.Transfer, runSlice scheduler.SliceFunc,
) error {
	if class := qos.GetClass(ctx); class != qos.ClassConversion && class != qos.ClassRepair {
		return service.scheduler.RunTransfer(ctx, transfer, runSlice)
	}
	service.buildRate.startTransfer()
	err := service.scheduler.RunTransfer(ctx, transfer, runSlice)
	var byteCount int64
	if err == nil {
		byteCount = transfer.Ranges.CountBlocks() * shard.BlockSize
	}
	if !transfer.IsRead {
		byteCount = int64(float64(byteCount) * service.getWriteCost())
	}
	service.buildRate.finishTransfer(byteCount)
	return err
}
