package object

import (
	"context"
	"net"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/control/controller"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

// rowSlice is the bytes [start, end) of a piece's row.
type rowSlice struct {
	metadata.Piece
	start, end int64
}

// chunkRead is the same bytes [start, end) of consecutive chunks of a row. If one of its chunks has to be
// decoded, the others serve as inputs.
type chunkRead struct {
	metadata.Piece
	shape      shard.RowShape
	slots      []int
	start, end int64
	buffers    []shard.Buffer
}

// divideSlice returns at most three reads: a partial first chunk, whole chunks, and a partial last chunk.
// The last chunk of a row counts as whole up to its padding.
func divideSlice(slice rowSlice, dataSlots int) (reads []*chunkRead) {
	shape := shard.GetRowShape(slice.Extent.Length, dataSlots)
	chunkSize := shape.ChunkBlocks * shard.BlockSize
	for slot := slice.start / chunkSize; slot*chunkSize < slice.end; slot++ {
		start, end := max(slice.start-slot*chunkSize, 0), min(slice.end-slot*chunkSize, chunkSize)
		if last := len(reads) - 1; last >= 0 && reads[last].start == start && (end == chunkSize || slice.end == slice.Extent.Length) {
			reads[last].slots = append(reads[last].slots, int(slot))
		} else {
			reads = append(reads, &chunkRead{Piece: slice.Piece, shape: shape, slots: []int{int(slot)}, start: start, end: end})
		}
	}
	return reads
}

func (read *chunkRead) getBlocks() shard.Range {
	first := read.start / shard.BlockSize
	return shard.Range{Start: read.Extent.Block + first, Count: shard.CountCoveringBlocks(read.end) - first}
}

func (read *chunkRead) appendParts(parts net.Buffers) net.Buffers {
	for index, slot := range read.slots {
		end := min(read.end, read.Extent.Length-int64(slot)*read.shape.ChunkBlocks*shard.BlockSize)
		parts = append(parts, read.buffers[index].GetPayload()[read.start%shard.BlockSize:][:end-read.start])
	}
	return parts
}

// window is verified object bytes in memory.
type window struct {
	parts net.Buffers
	reads []*chunkRead
	grant budget.Grant
	// tail is nil unless parts holds only the first read, in which case the window is a full one.
	tail *windowTail
	// start is the object offset of the first byte, and pieces locates the bytes from there on.
	start  int64
	pieces []metadata.Piece
}

// releaseWindow accepts a nil window. It waits for the tail, whose context the caller should have cancelled.
func (loaded *window) releaseWindow() {
	if loaded == nil {
		return
	}
	if loaded.tail != nil {
		<-loaded.tail.done
	}
	for _, read := range loaded.reads {
		shard.ReleaseBuffers(read.buffers...)
	}
	loaded.grant.ReleaseBytes()
}

// readWindow fills a planned window, or releases it.
func (store *Store) readWindow(ctx context.Context, id tablet.ID, loaded *window) (*window, error) {
	if err := store.readConcurrently(ctx, id, loaded.reads); err != nil {
		loaded.releaseWindow()
		return nil, err
	}
	for _, read := range loaded.reads {
		loaded.parts = read.appendParts(loaded.parts)
	}
	return loaded, nil
}

func (store *Store) readConcurrently(ctx context.Context, id tablet.ID, reads []*chunkRead) error {
	if len(reads) == 1 {
		return store.readChunks(ctx, id, reads[0])
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, read := range reads {
		group.Go(func() error { return store.readChunks(groupCtx, id, read) })
	}
	return group.Wait()
}

// readChunks tries again whenever the volume's record has changed, because the shards that it used may
// have been retired in between.
func (store *Store) readChunks(ctx context.Context, id tablet.ID, read *chunkRead) error {
	volume, isCached := store.volumes.Get(read.Extent.Volume)
	if !isCached || volume.Version < read.VolumeVersion {
		var err error
		if volume, err = store.fetchVolume(ctx, id, read.Extent.Volume); err != nil {
			return err
		}
	}
	for attempt := 1; ; attempt++ {
		var readErr error
		read.buffers, readErr = store.storage.ReadData(qos.WithClass(ctx, qos.ClassClient), storage.DataRequest{
			Sources: store.cluster.GetMap().LocateSources(&volume.Volume), Slots: read.slots, UsedSlots: read.shape.UsedSlots, Blocks: read.getBlocks(),
			Chunk: shard.Range{Start: read.Extent.Block, Count: read.shape.ChunkBlocks}, Digest: read.Extent.Digest,
			ReportCorrupt: func(corrupt shard.ID) { store.reportDamage(ctx, id, read.Extent, corrupt) },
		})
		if readErr == nil || attempt == maxOpenAttempts {
			return readErr
		}
		fresh, err := store.fetchVolume(ctx, id, volume.ID)
		if err != nil || fresh.Version == volume.Version {
			return readErr
		}
		volume = fresh
	}
}

func (store *Store) fetchVolume(ctx context.Context, tabletID tablet.ID, id shard.VolumeID) (*metadata.VersionedVolume, error) {
	volume, err := callTablet(ctx, store, metadata.GetVolume, tabletID, id)
	if errkind.GetKind(err) == errkind.NotFound {
		return nil, errkind.Conflict.Errorf("the version that was being read has been freed: %w", err)
	} else if err != nil {
		return nil, err
	}
	store.cacheVolume(ctx, &volume)
	return &volume, nil
}

func (store *Store) cacheVolume(ctx context.Context, volume *metadata.VersionedVolume) {
	store.cluster.SyncMapForAddresses(ctx, &volume.Volume)
	store.volumes.Add(volume.ID, volume)
}

// cacheVolumesOfPieces takes the records that came with a page of pieces, so that reading them needs no further tablet call.
func (store *Store) cacheVolumesOfPieces(ctx context.Context, pieces []metadata.Piece) error {
	for _, piece := range pieces {
		if cached, isCached := store.volumes.Get(piece.Extent.Volume); len(piece.VolumeRecord) == 0 || isCached && cached.Version >= piece.VolumeVersion {
			continue
		}
		volume, err := piece.DecodeVolume()
		if err != nil {
			return err
		}
		store.cacheVolume(ctx, volume)
	}
	return nil
}

// reportDamage does not delay the read. A report that is lost is repeated by the next read or scrub.
func (store *Store) reportDamage(ctx context.Context, id tablet.ID, extent metadata.Extent, corrupt shard.ID) {
	if _, isBeingReported := store.reportedShards.LoadOrStore(corrupt, nil); isBeingReported {
		return
	}
	go func() {
		defer store.reportedShards.Delete(corrupt)
		ctx, cancel := newCleanupContext(ctx)
		defer cancel()
		_, _ = callTablet(ctx, store, controller.ReportDamage, id, controller.DamageReport{Extent: extent, ShardNumber: corrupt.Number})
	}()
}
