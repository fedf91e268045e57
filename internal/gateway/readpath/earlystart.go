package readpath

import (
	"context"
	"io"
	"time"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/tabletcall"
)

const (
	// A window of up to minEarlyStartBytes arrives about as soon as its first chunk and a pin would.
	minEarlyStartBytes = 4 << 20
	// earlyStartDelay spares a download its pin, which costs two commits, where the link delivers the whole window that
	// soon.
	earlyStartDelay = 20 * time.Millisecond
)

// windowTail is the fetch of a window's reads after the first.
type windowTail struct {
	// done is closed when the fetch has ended. err and the buffers of those reads may be used only after that.
	done chan struct{}
	err  error
}

// mayStartEarly is false on a gateway that is busy with downloads. Every window is slow there, and their pins would add
// a fifth to its work.
func (stream *Stream) mayStartEarly(next *window) bool {
	memory := stream.shared.memory.full
	return next.grant.Pool == memory && next.grant.ByteCount > minEarlyStartBytes && memory.IsHalfFree()
}

// splitFirstChunk makes the first read that of one chunk. A packed extent is verified as a whole, and is not split.
func (loaded *window) splitFirstChunk(dataSlots int) {
	first := *loaded.reads[0]
	chunkSize := first.Extent.GetShape(dataSlots).GetChunkSize()
	chunkEnd := first.start + chunkSize - (first.Extent.Offset+first.start)%chunkSize
	if first.Position != nil {
		// This ends with the last segment that lies wholly in a chunk, so that no segment is fetched twice.
		chunkEnd, _ = datakey.AlignRange(datakey.GetPlaintextLength(chunkEnd), 0, 0)
	}
	if first.start < chunkEnd && chunkEnd < first.end && !first.Extent.IsPacked() {
		first.end, loaded.reads[0].start = chunkEnd, chunkEnd
		loaded.reads = append([]*pieceRead{&first}, loaded.reads...)
	}
}

// startEarly reads a full window that ends the range. It returns once it has the first chunk, and either the others or
// a pin: only a content that cannot be freed may be sent before all of it has arrived. The first chunk goes ahead, so
// that it has the link to itself.
func (stream *Stream) startEarly(next *window) error {
	stream.current = next
	next.splitFirstChunk(stream.shared.cluster.GetMap().Settings.Code.DataSlots)
	if err := stream.readPiece(stream.ctx, next.reads[0]); err != nil {
		return err
	}
	next.appendParts(next.reads[:1])
	tail := &windowTail{done: make(chan struct{})}
	next.tail = tail
	go func() {
		defer close(tail.done)
		tail.err = stream.readConcurrently(next.reads[1:])
	}()
	pinned := make(chan struct{})
	stream.pinning.Go(func() {
		select {
		case <-tail.done:
		case <-time.After(earlyStartDelay):
			if stream.pinContent() == nil {
				close(pinned)
			}
		}
	})
	select {
	case <-tail.done:
		return tail.err
	case <-pinned:
		return nil
	case <-stream.ctx.Done():
		return tabletcall.ClassifyError(context.Cause(stream.ctx))
	}
}

// writeParts sends the bytes that have arrived, and then those of the tail.
func (loaded *window) writeParts(writer io.Writer) (int64, error) {
	headBytes, err := loaded.parts.WriteTo(writer)
	if err != nil || loaded.tail == nil {
		return headBytes, err
	}
	<-loaded.tail.done
	if loaded.tail.err != nil {
		return headBytes, loaded.tail.err
	}
	loaded.appendParts(loaded.reads[1:])
	tailBytes, err := loaded.parts.WriteTo(writer)
	return headBytes + tailBytes, err
}
