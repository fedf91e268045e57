package readpath

import (
	"context"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/qos"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
)

// pieceRead is the bytes [start, end) of a piece.
type pieceRead struct {
	metadata.Piece
	start, end int64
	data       shardclient.ExtentData
}

func (stream *Stream) readConcurrently(reads []*pieceRead) error {
	if len(reads) == 1 {
		return stream.readPiece(stream.ctx, reads[0])
	}
	group, groupCtx := errgroup.WithContext(stream.ctx)
	for _, read := range reads {
		group.Go(func() error { return stream.readPiece(groupCtx, read) })
	}
	return group.Wait()
}

// readPiece looks its piece up again after a failure. It tries again if the extent has been moved, whose old copy may
// be gone, or if the volume's record has changed, whose earlier shards may have been retired.
func (stream *Stream) readPiece(ctx context.Context, read *pieceRead) error {
	for attempt := 1; ; attempt++ {
		volume, readErr := stream.shared.volumes.getVolumeOfPiece(ctx, stream.tabletID, read.Piece)
		if readErr == nil {
			read.VolumeVersion = volume.Version
			readErr = stream.shared.transfers.RunTransfer(ctx, read.end-read.start, func() (err error) {
				read.data, err = stream.readPlaintext(ctx, read, volume)
				return err
			})
		}
		if readErr == nil || attempt == maxPieceAttempts {
			return readErr
		}
		fresh, exists, err := stream.lookUpPiece(ctx, read.Piece)
		if err != nil {
			// Whether the read can succeed is unknown, so its own error would be too final.
			return err
		}
		hasMoved := fresh.Extent.Volume != read.Extent.Volume || fresh.Extent.Block != read.Extent.Block
		if !exists || !hasMoved && fresh.VolumeVersion == read.VolumeVersion {
			return readErr
		}
		if hasMoved {
			stream.hasStalePieces.Store(true)
		}
		read.Piece = fresh
	}
}

func (stream *Stream) readExtent(
	ctx context.Context, read *pieceRead, volume *volumemeta.VersionedVolume,
) (shardclient.ExtentData, error) {
	extent := read.Extent
	return stream.shared.storage.ReadExtent(qos.WithClass(ctx, qos.ClassClient), shardclient.ExtentRequest{
		Extent: extent, Start: read.start, End: read.end, DataSlots: volume.Code.DataSlots,
		Sources:       stream.shared.cluster.GetMap().LocateSources(&volume.Volume),
		ReportCorrupt: func(corrupt shard.ID) { stream.shared.reportDamage(ctx, stream.tabletID, extent, corrupt) },
	})
}

// lookUpPiece returns the current piece with the same object bytes as earlier, unless those have been freed.
func (stream *Stream) lookUpPiece(
	ctx context.Context, earlier metadata.Piece,
) (fresh metadata.Piece, exists bool, err error) {
	request := metadata.PieceRequest{
		Content: stream.address.Content, IsMultipart: stream.isMultipart, IsEncrypted: stream.dataKey != nil,
		Start: earlier.Offset, End: earlier.GetEnd(),
	}
	pieces, err := tabletcall.InvokeView(ctx, stream.shared.cluster, metadata.ListPieces, stream.tabletID, request)
	if err != nil || len(pieces) == 0 || pieces[0].Offset != earlier.Offset || pieces[0].GetEnd() != earlier.GetEnd() {
		return fresh, false, err
	}
	return pieces[0], true, stream.shared.volumes.cacheVolumesOfPieces(ctx, pieces)
}
