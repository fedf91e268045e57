package storage

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/shard"
)

// maxReportAge keeps a gateway from reporting a latency that no longer describes the node.
const maxReportAge = 100 * time.Millisecond

// lastReads holds each node's last client read, until its latency has been reported to that node's throttle.
type lastReads struct {
	mutex sync.Mutex
	reads map[topology.NodeID]timeSpan
}

type timeSpan struct{ start, end time.Time }

func (last *lastReads) recordRead(node topology.NodeID, startTime time.Time) {
	read := timeSpan{startTime, time.Now()}
	last.mutex.Lock()
	defer last.mutex.Unlock()
	last.reads[node] = read
}

// takeLatency returns 0 unless a read from node has just ended.
func (last *lastReads) takeLatency(node topology.NodeID) time.Duration {
	last.mutex.Lock()
	read := last.reads[node]
	delete(last.reads, node)
	last.mutex.Unlock()
	if time.Since(read.end) > maxReportAge {
		return 0
	}
	return read.end.Sub(read.start)
}

// SetCaps takes the shares of the link for conversion and repair. A conversionCap below 1 turns on the throttle of
// background disk I/O, which serves repair first. Until the first call both are 1.
func (service *Service) SetCaps(conversionCap, repairCap, linkBytesPerSecond float64) {
	service.throttle.SetEnabled(conversionCap < 1)
	service.admission.setCaps(conversionCap, repairCap, linkBytesPerSecond)
}

// readShard fills buffer with ranges of a local shard, in the slices that the disk throttle allows.
func (service *Service) readShard(ctx context.Context, id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	return service.runSlices(ctx, true, ranges, buffer, func(ranges shard.Ranges, buffer shard.Buffer) error {
		return service.disk.runTransfer(ctx, func() error { return service.store.Read(ctx, id, ranges, buffer) })
	})
}

// writeShard durably stores buffer at ranges of a local shard, in the slices that the disk throttle allows.
func (service *Service) writeShard(ctx context.Context, id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	return service.runSlices(ctx, false, ranges, buffer, func(ranges shard.Ranges, buffer shard.Buffer) error {
		return service.fence.runWrite(id, qos.GetClass(ctx) == qos.ClassClient, func() error {
			return service.disk.runTransfer(ctx, func() error { return service.store.Write(ctx, id, ranges, buffer) })
		})
	})
}

// runSlices gives each slice a buffer of its own, because the tags of a buffer follow all of its blocks.
func (service *Service) runSlices(
	ctx context.Context, isRead bool, ranges shard.Ranges, buffer shard.Buffer, transfer func(shard.Ranges, shard.Buffer) error,
) error {
	byteCount := int64(len(buffer.GetPayload()))
	return service.throttle.RunTransfer(ctx, isRead, byteCount, func(offset, length int64) error {
		if length == byteCount {
			return transfer(ranges, buffer)
		}
		position, blockCount := offset/shard.BlockSize, length/shard.BlockSize
		_, remaining := ranges.SplitAt(position)
		sliceRanges, _ := remaining.SplitAt(blockCount)
		slice := shard.AllocateBuffer(blockCount)
		defer shard.ReleaseBuffers(slice)
		if isRead {
			defer buffer.CopyBlocks(int(position), slice)
		} else {
			copy(slice.GetPayload(), buffer[offset:])
			copy(slice[length:], buffer[byteCount+position*shard.TagSize:])
		}
		return transfer(sliceRanges, slice)
	})
}
