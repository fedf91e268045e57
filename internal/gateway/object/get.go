package object

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// maxOpenAttempts bounds the attempts to read one content.
const maxOpenAttempts = 8

// GetObject opens a version of a key. The first bytes have been read when it returns.
func (store *Store) GetObject(ctx context.Context, request GetRequest) (*Download, error) {
	return withBucket(ctx, store, request.Bucket, func(bucket metadata.Bucket) (*Download, error) {
		lookup := metadata.GetRequest{
			ObjectAddress: metadata.ObjectAddress{Bucket: bucket.ID, Key: request.Key}, VersionID: request.VersionID,
			IncludePieces: true, Range: request.Range, Parts: request.Parts,
		}
		var lastErr error
		var lastContent metadata.ContentID
		for attemptCount := 0; attemptCount < maxOpenAttempts; attemptCount++ {
			response, err := store.lookUpObject(ctx, bucket, lookup)
			if err != nil {
				return nil, err
			}
			if response.Object.Content != lastContent {
				lastContent, attemptCount = response.Object.Content, 0
			}
			download, err := newDownload(request, response)
			if err != nil {
				return nil, err
			}
			// A failure may mean that the version was freed in between. A pinned read rules that out.
			home := response.Object.GetHome(bucket.SelectTablet(request.Key))
			reader, isRetry := store.newReader(ctx, home, lookup.ObjectAddress, download, response.Pieces), lastErr != nil
			if lastErr = reader.openContent(isRetry); lastErr == nil {
				return download, nil
			}
			_ = reader.Close()
			if isRetry && !errors.Is(lastErr, errkind.Conflict) {
				return nil, lastErr
			}
		}
		return nil, errkind.Unavailable.Errorf("%w", lastErr)
	})
}

func newDownload(request GetRequest, response metadata.GetResponse) (*Download, error) {
	object := response.Object
	byteRange, err := request.SelectBytes(object, response.Parts)
	if err != nil {
		return nil, err
	}
	offset, length, isSatisfiable := byteRange.ResolveRange(object.Size)
	if !isSatisfiable {
		return nil, ErrInvalidRange.Errorf("the range selects none of the object's %d bytes", object.Size)
	}
	dataKey, err := request.openDataKey(object)
	return &Download{Object: object, Offset: offset, Length: length, dataKey: dataKey}, err
}

// reader streams a range of one content. It fetches one window of pieces at a time.
type reader struct {
	*Store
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

func (store *Store) newReader(ctx context.Context, id tablet.ID, address metadata.ObjectAddress, download *Download, pieces []metadata.Piece) *reader {
	object := download.Object
	if len(pieces) > 0 && (download.Offset < pieces[0].Offset || download.Offset >= pieces[0].GetEnd()) {
		// SelectRange has chosen other bytes than the lookup has located.
		pieces = nil
	}
	stream := &reader{
		Store: store, tabletID: id, address: metadata.ContentAddress{ObjectAddress: address, Content: object.Content}, pieces: pieces, maxRevocableBytes: smallWindowBytes,
		isMultipart: object.PartCount > 0, dataKey: download.dataKey,
		unread: object.NewPieceRequest(download.Offset, download.Offset+download.Length),
	}
	stream.ctx, stream.cancel = context.WithCancel(ctx)
	download.Body = stream
	return stream
}

// openContent fetches the first window. A read that has all of its bytes before it sends any can start again
// if its version is freed, and needs no pin. With isPinnedFirst, a failure other than errkind.Conflict is final.
func (stream *reader) openContent(isPinnedFirst bool) error {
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

func (stream *reader) pinContent() (err error) {
	stream.unpin, err = stream.acquirePin(stream.ctx, stream.tabletID, stream.address)
	return err
}

// planWindow takes memory for the next bytes and locates them. It returns nil at the end of the range.
func (stream *reader) planWindow(purpose windowPurpose) (_ *window, err error) {
	unread := &stream.unread
	if unread.Start == unread.End {
		return nil, nil
	}
	isStale := stream.hasStalePieces.Swap(false)
	if len(stream.pieces) == 0 || isStale {
		if stream.pieces, err = callTablet(stream.ctx, stream.Store, metadata.ListPieces, stream.tabletID, *unread); err != nil {
			return nil, err
		}
	}
	if err := stream.cacheVolumesOfPieces(stream.ctx, stream.pieces); err != nil {
		return nil, err
	}
	next := &window{start: unread.Start, pieces: stream.pieces}
	if next.grant, err = stream.readMemory.acquireWindow(stream.ctx, unread.End-unread.Start, stream.maxRevocableBytes, purpose); err != nil {
		return nil, err
	}
	for windowEnd := unread.Start + next.grant.ByteCount; len(stream.pieces) > 0; {
		piece := stream.pieces[0]
		end := min(piece.GetEnd(), windowEnd)
		// Only the first piece of a window is cut, so that rows are read whole where memory allows.
		if piece.Offset > unread.Start || end <= unread.Start || len(next.reads) > 0 && end < min(piece.GetEnd(), unread.End) {
			break
		}
		next.reads = append(next.reads, &pieceRead{Piece: piece, start: unread.Start - piece.Offset, end: end - piece.Offset})
		if unread.Start = end; end == piece.GetEnd() {
			stream.pieces = stream.pieces[1:]
		}
	}
	if len(next.reads) == 0 {
		next.releaseWindow()
		return nil, errkind.Corrupt.Errorf("key %q has no extent at offset %d", stream.address.Key, unread.Start)
	}
	return next, nil
}

func (stream *reader) fetchWindow(purpose windowPurpose) (*window, error) {
	next, err := stream.planWindow(purpose)
	if next == nil {
		return nil, err
	}
	return stream.readWindow(next)
}

// Close releases the buffers and the pin.
func (stream *reader) Close() error {
	stream.cancel()
	stream.current.releaseWindow()
	stream.pinning.Wait()
	if stream.unpin != nil {
		stream.unpin()
	}
	stream.current, stream.unpin = nil, nil
	return nil
}
