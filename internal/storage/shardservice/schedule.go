package shardservice

import (
	"context"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/scheduler"
)

// punchBatchRanges is the number of ranges that one turn on the disk punches, with one sync.
const punchBatchRanges = 128

// GetScheduler returns the scheduler of the node's background work. Its owner must run its pacer.
func (service *Service) GetScheduler() *scheduler.Scheduler { return service.scheduler }

// SetCaps takes the shares of the link for conversion and repair. A conversionCap below 1 turns on the scheduling of
// background disk I/O. Until the first call both are 1.
func (service *Service) SetCaps(conversionCap, repairCap, linkBytesPerSecond float64) {
	getCapRate := func(share float64) int64 {
		if share >= 1 {
			return 0
		}
		return max(1, int64(share*linkBytesPerSecond))
	}
	service.scheduler.SetCaps(scheduler.Caps{Conversion: getCapRate(conversionCap), Repair: getCapRate(repairCap)})
}

// readShard fills buffer with ranges of a local shard, in the slices that the scheduler allows.
func (service *Service) readShard(ctx context.Context, id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	return service.readSlices(ctx, id, ranges, buffer, service.store.Read)
}

// readSlices gives each slice a buffer of its own, because the tags of a buffer follow all of its blocks.
func (service *Service) readSlices(
	ctx context.Context,
	id shard.ID,
	ranges shard.Ranges,
	buffer shard.Buffer,
	read func(context.Context, shard.ID, shard.Ranges, shard.Buffer) error,
) error {
	if err := service.slowErrors.findError(qos.GetClass(ctx), id, ranges); err != nil {
		return err
	}
	return service.runTransfer(
		ctx,
		scheduler.Transfer{Shard: id, Ranges: ranges, IsRead: true},
		func(position, blockCount int64) error {
			sliceRanges, slice := ranges, buffer
			if blockCount < int64(buffer.CountBlocks()) {
				_, remaining := ranges.SplitAt(position)
				sliceRanges, _ = remaining.SplitAt(blockCount)
				slice = shard.AllocateBuffer(blockCount)
				defer shard.ReleaseBuffers(slice)
				defer buffer.CopyBlocks(int(position), slice)
			}
			return service.disk.runTransfer(ctx, func() error {
				return service.slowErrors.runRead(id, sliceRanges, func() error { return read(ctx, id, sliceRanges, slice) })
			})
		},
	)
}

// writeShard durably stores buffer at request.Ranges of a local shard, in the slices that the scheduler allows.
func (service *Service) writeShard(
	ctx context.Context,
	id shard.ID,
	request storage.WriteRequest,
	buffer shard.Buffer,
) error {
	kind, ranges := getWriteKind(request, qos.GetClass(ctx)), request.Ranges
	write := service.store.NewSlicedWrite(id, ranges, buffer)
	return service.runTransfer(ctx, scheduler.Transfer{Shard: id, Ranges: ranges}, func(position, blockCount int64) error {
		return service.fence.runWrite(id, kind, ranges, func() error {
			if err := service.refuseStaleCreation(id, request.Generation); err != nil {
				return err
			}
			return service.disk.runTransfer(ctx, func() error { return write.WriteSlice(ctx, position, blockCount) })
		})
	})
}

// readTimedSlice reads from the store, and updates hasSlowReads in a repair.
func (service *Service) readTimedSlice(
	ctx context.Context,
	id shard.ID,
	ranges shard.Ranges,
	buffer shard.Buffer,
) error {
	if qos.GetClass(ctx) == qos.ClassRepair {
		defer func(startedAt time.Time) {
			service.hasSlowReads.Store(time.Since(startedAt) >= storage.SlowReadDuration)
		}(time.Now())
	}
	return service.store.Read(ctx, id, ranges, buffer)
}
