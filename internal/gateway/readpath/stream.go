package readpath

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/gateway/tabletcall"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// Stream streams a range of one content. It fetches one window of pieces at a time.
type Stream struct {
	shared      *Downloader
	ctx         context.Context
	cancel      context.CancelFunc
	tabletID    tablet.ID
	address     metadata.ContentAddress
	isMultipart bool
	// dataKey is nil unless the content is encrypted.
	dataKey *datakey.Key
	// unread selects the bytes that no window has taken, and pieces holds its next page.
	unread metadata.PieceRequest
	pieces []metadata.Piece
	// hasStalePieces is set by a read that finds its extent moved. The rest of the page has usually moved too.
	hasStalePieces atomic.Bool
	current        *window
	// maxRevocableBytes is the size of the next window if that is not a full one.
	maxRevocableBytes int64
	// unpin is nil unless the content is pinned. While pinning has a task, only that task may use it.
	unpin   func()
	pinning sync.WaitGroup
}

// openContent fetches the first window. A read that has all of its bytes before it sends any can start again
// if its version is freed, and needs no pin. With isPinnedFirst, a failure other than errkind.Conflict is final.
func (stream *Stream) openContent(isPinnedFirst bool) error {
	if isPinnedFirst && stream.unread.Start < stream.unread.End {
		if err := stream.pinContent(); err != nil {
			return err
		}
	}
	next, err := stream.planWindow(firstWindow)
	if next == nil {
		return err
	}
	isWholeRange := stream.unread.Start == stream.unread.End
	if !isPinnedFirst && isWholeRange && stream.mayStartEarly(next) {
		return stream.startEarly(next)
	}
	var pinErr error
	if !isPinnedFirst && !isWholeRange {
		stream.pinning.Go(func() { pinErr = stream.pinContent() })
	}
	stream.current, err = stream.readWindow(next)
	stream.pinning.Wait()
	return errors.Join(pinErr, err)
}

func (stream *Stream) pinContent() (err error) {
	stream.unpin, err = stream.shared.pins.acquirePin(stream.ctx, stream.tabletID, stream.address)
	return err
}

// planWindow takes memory for the next bytes and locates them. It returns nil at the end of the range.
func (stream *Stream) planWindow(purpose windowPurpose) (_ *window, err error) {
	unread := &stream.unread
	if unread.Start == unread.End {
		return nil, nil
	}
	isStale := stream.hasStalePieces.Swap(false)
	if len(stream.pieces) == 0 || isStale {
		if stream.pieces, err = tabletcall.InvokeView(
			stream.ctx, stream.shared.cluster, metadata.ListPieces, stream.tabletID, *unread,
		); err != nil {
			return nil, err
		}
	}
	if err := stream.shared.volumes.cacheVolumesOfPieces(stream.ctx, stream.pieces); err != nil {
		return nil, err
	}
	next := &window{start: unread.Start, pieces: stream.pieces}
	if next.grant, err = stream.shared.memory.acquireWindow(
		stream.ctx, unread.End-unread.Start, stream.maxRevocableBytes, purpose,
	); err != nil {
		return nil, err
	}
	for windowEnd := unread.Start + next.grant.ByteCount; len(stream.pieces) > 0; {
		piece := stream.pieces[0]
		end := min(piece.GetEnd(), windowEnd)
		// Only the first piece of a window is cut, so that rows are read whole where memory allows.
		if piece.Offset > unread.Start || end <= unread.Start ||
			len(next.reads) > 0 && end < min(piece.GetEnd(), unread.End) {
			break
		}
		next.reads = append(next.reads, &pieceRead{Piece: piece, start: unread.Start - piece.Offset, end: end - piece.Offset})
		unread.Start = end
		if end == piece.GetEnd() {
			stream.pieces = stream.pieces[1:]
		}
	}
	if len(next.reads) == 0 {
		next.releaseWindow()
		return nil, errkind.Corrupt.Errorf("key %q has no extent at offset %d", stream.address.Key, unread.Start)
	}
	return next, nil
}

func (stream *Stream) fetchWindow(purpose windowPurpose) (*window, error) {
	next, err := stream.planWindow(purpose)
	if next == nil {
		return nil, err
	}
	return stream.readWindow(next)
}

// Close releases the buffers and the pin.
func (stream *Stream) Close() error {
	stream.cancel()
	stream.current.releaseWindow()
	stream.pinning.Wait()
	if stream.unpin != nil {
		stream.unpin()
	}
	stream.current, stream.unpin = nil, nil
	return nil
}
