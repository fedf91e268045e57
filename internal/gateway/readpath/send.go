package readpath

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
)

// windowRevocationDelay is how long a download may hold a revocable window that another request needs.
const windowRevocationDelay = 250 * time.Millisecond

// WriteTo sends the range.
func (stream *Stream) WriteTo(writer io.Writer) (total int64, err error) {
	for stream.current != nil && err == nil {
		sending, send := stream.current, stream.sendRevocableWindow
		stream.current = nil
		if sending.grant.Pool == stream.shared.memory.full {
			send = stream.sendFullWindow
		}
		var byteCount int64
		byteCount, err = send(writer, sending)
		total += byteCount
	}
	return total, err
}

// sendFullWindow fetches the next window while it sends this one, or afterwards if memory is short.
func (stream *Stream) sendFullWindow(writer io.Writer, sending *window) (int64, error) {
	var prefetch sync.WaitGroup
	var fetchErr error
	if stream.unread.Start < stream.unread.End {
		prefetch.Go(func() { stream.current, fetchErr = stream.fetchWindow(prefetchedWindow) })
	}
	byteCount, err := sending.writeParts(writer)
	if err != nil {
		stream.cancel()
	}
	sending.releaseWindow()
	prefetch.Wait()
	if err == nil && errors.Is(fetchErr, errNoFullWindow) {
		stream.current, fetchErr = stream.fetchWindow(nextWindow)
	}
	return byteCount, cmp.Or(err, fetchErr)
}

// sendRevocableWindow sends a window until it ends or is revoked, and then fetches the bytes that follow
// those sent. The size of the windows follows the speed of the client, so that few bytes are fetched twice.
func (stream *Stream) sendRevocableWindow(writer io.Writer, sending *window) (int64, error) {
	revocable := &revocableWindow{window: sending}
	stopRevocation := clock.StartRepeating(stream.ctx, windowRevocationDelay, func(context.Context) bool {
		return stream.attemptRevocation(revocable)
	})
	staging := pool.Get(int(min(sendBufferBytes, sending.grant.ByteCount)))
	defer pool.Put(staging)
	// The anonymous struct hides any ReadFrom method, which would bypass staging.
	byteCount, err := io.CopyBuffer(struct{ io.Writer }{writer}, revocable, staging)
	stopRevocation()
	revocable.releaseWindow()
	if err != nil {
		return byteCount, err
	}
	if sentEnd := sending.start + byteCount; sentEnd < stream.unread.Start {
		stream.unread.Start, stream.pieces, stream.maxRevocableBytes = sentEnd, sending.pieces, max(
			byteCount, sendBufferBytes)
		for stream.pieces[0].GetEnd() <= sentEnd {
			stream.pieces = stream.pieces[1:]
		}
	} else {
		stream.maxRevocableBytes = min(2*stream.maxRevocableBytes, smallWindowBytes)
	}
	stream.current, err = stream.fetchWindow(nextWindow)
	return byteCount, err
}

// attemptRevocation releases a window if another request waits for its memory, and reports whether to try
// again. It pins the content in any case, because only a pinned content can be fetched a second time.
func (stream *Stream) attemptRevocation(revocable *revocableWindow) (more bool) {
	memory := revocable.getPool()
	if memory == nil {
		return false
	}
	if stream.unpin == nil {
		if err := stream.pinContent(); err != nil {
			return !errors.Is(err, errkind.Conflict)
		}
	}
	if memory.HasWaiters() {
		revocable.releaseWindow()
	}
	return true
}

// revocableWindow is a window that one goroutine reads and another may release. Read copies, so a write that
// blocks holds none of the window's buffers.
type revocableWindow struct {
	mutex sync.Mutex
	// window is nil once it has been released.
	window *window
}

// Read releases the window together with its last bytes.
func (revocable *revocableWindow) Read(buffer []byte) (int, error) {
	revocable.mutex.Lock()
	defer revocable.mutex.Unlock()
	if revocable.window == nil {
		return 0, io.EOF
	}
	byteCount, err := revocable.window.parts.Read(buffer)
	if len(revocable.window.parts) == 0 {
		revocable.window.releaseWindow()
		revocable.window = nil
	}
	return byteCount, err
}

// getPool returns nil once the window has been released.
func (revocable *revocableWindow) getPool() *budget.Pool {
	revocable.mutex.Lock()
	defer revocable.mutex.Unlock()
	if revocable.window == nil {
		return nil
	}
	return revocable.window.grant.Pool
}

func (revocable *revocableWindow) releaseWindow() {
	revocable.mutex.Lock()
	defer revocable.mutex.Unlock()
	revocable.window.releaseWindow()
	revocable.window = nil
}
