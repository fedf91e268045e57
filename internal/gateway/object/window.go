package object

import (
	"context"
	"net"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/control/volumeapi"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// window is verified object bytes in memory.
type window struct {
	parts net.Buffers
	reads []*pieceRead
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
		read.data.ReleaseBuffers()
	}
	loaded.grant.ReleaseBytes()
}

// readWindow fills a planned window, or releases it.
func (stream *reader) readWindow(loaded *window) (*window, error) {
	if err := stream.readConcurrently(loaded.reads); err != nil {
		loaded.releaseWindow()
		return nil, err
	}
	loaded.appendParts(loaded.reads)
	return loaded, nil
}

func (loaded *window) appendParts(reads []*pieceRead) {
	for _, read := range reads {
		loaded.parts = append(loaded.parts, read.data.Parts...)
	}
}

// getVolumeOfPiece returns a record that is at least as new as the piece.
func (store *Store) getVolumeOfPiece(ctx context.Context, tabletID tablet.ID, piece metadata.Piece) (*metadata.VersionedVolume, error) {
	if cached, isCached := store.volumes.Get(piece.Extent.Volume); isCached && cached.Version >= piece.VolumeVersion {
		return cached, nil
	}
	volume, err := callTablet(ctx, store, metadata.GetVolume, tabletID, piece.Extent.Volume)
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
		_, _ = callTablet(ctx, store, volumeapi.ReportDamage, id, volumeapi.DamageReport{Extent: extent, ShardNumber: corrupt.Number})
	}()
}
