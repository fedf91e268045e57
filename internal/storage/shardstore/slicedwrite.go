package shardstore

import (
	"context"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

// SlicedWrite is a Write whose disk I/O the caller spreads over time. It needs only one sync, which costs a hard disk
// as much as several slices, and it holds no lock between slices.
type SlicedWrite struct {
	store  *Store
	id     shard.ID
	ranges shard.Ranges
	buffer shard.Buffer
	// cached is set by the first slice, which puts all of buffer into the page cache.
	cached cacheState
	// flushedOffset is the offset in the file up to which the earlier slices have been written back.
	flushedOffset int64
}

// NewSlicedWrite takes the arguments of Write.
func (store *Store) NewSlicedWrite(id shard.ID, ranges shard.Ranges, buffer shard.Buffer) *SlicedWrite {
	return &SlicedWrite{store: store, id: id, ranges: ranges, buffer: buffer}
}

// WriteSlice writes the next blockCount blocks, which start at position in the buffer. Its errors are those of Write.
// Nothing is durable until the last slice has succeeded.
func (write *SlicedWrite) WriteSlice(ctx context.Context, position, blockCount int64) error {
	store, isLast := write.store, position+blockCount == int64(write.buffer.CountBlocks())
	if position == 0 && isLast {
		return store.Write(ctx, write.id, write.ranges, write.buffer)
	}
	if position == 0 {
		if err := store.writeShard(ctx, write.id, write.ranges, write.buffer, &write.cached); err != nil {
			return err
		}
		write.flushedOffset = getSegmentOffset(write.ranges[0].Start)
	}
	if isLast {
		return write.syncBlocks(ctx)
	}
	_, remaining := write.ranges.SplitAt(position + blockCount)
	endOffset := GetBlockOffset(remaining[0].Start)
	store.writeBack(write.id, write.flushedOffset, endOffset)
	write.flushedOffset = endOffset
	return nil
}

// writeBack sends the cached writes to the file offsets [start, end) of a shard to the disk, and waits for them.
// It uses a descriptor of its own. The kernel reports a writeback error once per descriptor, so the
// shard's descriptor still gets it from its next sync. Any failure here thus only leaves more work to that sync.
func (store *Store) writeBack(id shard.ID, start, end int64) {
	if file, err := store.directory.OpenFile(GetFileName(id), OpenExisting); err == nil {
		file.WriteBack(start, end-start)
		_ = file.Close()
	}
}

func (write *SlicedWrite) syncBlocks(ctx context.Context) error {
	store, isSameFile := write.store, false
	err := store.handles.runWithFile(write.id, false, func(file *shardFile) error {
		isSameFile = file == write.cached.file
		if !isSameFile {
			return nil
		}
		err := file.waitForSync(write.cached.failedCount)
		if isBackgroundClass(qos.GetClass(ctx)) {
			for _, part := range write.ranges {
				file.DropCache(
					GetBlockOffset(part.Start),
					GetBlockOffset(part.Start+part.Count-1)+shard.BlockSize-GetBlockOffset(part.Start),
				)
			}
		}
		return err
	})
	if err == nil && !isSameFile {
		// The file has been reopened, and the new descriptor may not learn of an earlier writeback error.
		return store.Write(ctx, write.id, write.ranges, write.buffer)
	}
	return wrapError("write shard", write.id, store.health.observeError(err))
}
